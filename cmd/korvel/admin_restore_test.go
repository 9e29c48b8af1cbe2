package main

import (
	"strings"
	"sync"
	"testing"

	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
)

// callbackWriter calls itself for each write, and discards the data.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

// restoreDuringRevocation returns the result of an operator's revocation whose cluster is restored while it waits.
func restoreDuringRevocation(t *testing.T, usesFile bool) (string, error) {
	running, err := fixture.Start(t.Context(), localcluster.Options{NodeCount: 1})
	h := adminHarness{t, running, t.Context()}
	h.requireNoError(err)
	defer func() { h.requireNoError(running.Close()) }()
	phone, backupDirectory := h.createUser("kofi"), t.TempDir()
	_, err = phone.CreateGroup(h.ctx)
	h.requireNoError(err)
	h.requireNoError(phone.Sync(h.ctx))
	phone.Disconnect()
	h.requireNoError(h.Cluster.CreateBackup(h.ctx, backupDirectory))
	arguments := []string{"kofi", "laptop"}
	if usesFile {
		arguments = []string{"--file", writeRevocationFile(t, "kofi,laptop\n")}
	}

	var output strings.Builder
	root := newRootCommand()
	root.SetOut(&output)
	// The command writes its first progress line after the revocation and before its first poll.
	root.SetErr(callbackWriter(sync.OnceFunc(func() { h.requireNoError(h.Cluster.RestoreBackup(h.ctx, backupDirectory)) })))
	root.SetArgs(append([]string{"admin", "revoke", "--watch", "--timeout", "1m", "--operator-config", h.Cluster.Nodes()[0].ConfigPath}, arguments...))
	err = root.ExecuteContext(h.ctx)
	return output.String(), err
}

func TestOperatorsRevocationReportsARestoreDuringItsWait(t *testing.T) {
	for name, usesFile := range map[string]bool{"device": false, "job": true} {
		t.Run(name, func(t *testing.T) {
			text, err := restoreDuringRevocation(t, usesFile)
			// A client that connects before the restored node has a cluster ID is served by it, so that setup lacks the trigger.
			for attempt := 1; attempt < 4 && err != nil && strings.Contains(err.Error(), "is fenced"); attempt++ {
				text, err = restoreDuringRevocation(t, usesFile)
			}
			if getAdminExitCode(err) != adminExitIncomplete || !strings.Contains(err.Error(), "a restore has replaced the cluster") ||
				strings.Contains(err.Error(), "continues") {
				t.Errorf("exit code is %d with error %v, expected %d and an error that names the restore", getAdminExitCode(err), err, adminExitIncomplete)
			}
			if strings.Contains(text, "locked out") || strings.Contains(text, "recorded") {
				t.Errorf("the output has a state from before the restore:\n%s", text)
			}
		})
	}
}
