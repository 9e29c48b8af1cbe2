package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/localcluster"
)

func TestResumeOnNewMachinesNeedsTheOperatorsDecision(t *testing.T) {
	local, err := localcluster.Start(t.Context(), localcluster.Options{NodeCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	directory := t.TempDir()
	runBackup := func(arguments ...string) string {
		command, output := newRootCommand(), &strings.Builder{}
		command.SetOut(output)
		command.SetArgs(append([]string{"backup", "--config", local.Nodes()[0].ConfigPath}, arguments...))
		fmt.Fprint(output, command.ExecuteContext(t.Context()))
		return output.String()
	}
	requireOutput := func(expected string, arguments ...string) {
		t.Helper()
		if output := runBackup(arguments...); !strings.Contains(output, expected) {
			t.Fatalf("%v printed %q, expected %q", arguments, output, expected)
		}
	}
	requireOutput("No shard is fenced\n<nil>", "resume")
	// A new cluster's first copies are written in the background.
	for deadline := time.Now().Add(time.Minute); !strings.Contains(runBackup("ledger", directory), "are current"); {
		if time.Now().After(deadline) {
			t.Fatal("timeout while waiting for a current copy of the ledgers")
		}
	}
	requireOutput("is complete", "create", directory)
	if err := local.RestoreBackup(t.Context(), directory, (*localcluster.Node).EraseLedger, (*localcluster.Node).EraseArchive); err != nil {
		t.Fatal(err)
	}
	requireOutput("group-15: the ledger may be incomplete: no copy was found\nNo shard was opened", "resume")
	requireOutput("open the ledgers in", "resume", "--ledger", t.TempDir())
	requireOutput("a majority of the copies on nodes [1] was not found", "resume", "--ledger", directory)
	requireOutput(" ledgers, last current at 2", "resume", "--ledger", directory)
	requireOutput("revoked after the newest copy GETS ITS ACCESS BACK", "resume", "--ledger", directory)
	requireOutput("All shards are serving\n<nil>", "resume", "--ledger", directory, "--trust-ledger")
}
