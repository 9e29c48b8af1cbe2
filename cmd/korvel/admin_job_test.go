package main

import (
	"context"
	"fmt"
	"regexp"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/operator/deployment"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

func TestJobRevokesAFileAndItsUsersRecover(t *testing.T) {
	tier.SkipIfShort(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	running, err := fixture.Start(ctx, localcluster.Options{NodeCount: 1, GatewayCount: 1})
	h := adminHarness{t, running, ctx}
	h.requireNoError(err)
	defer func() { h.requireNoError(h.Close()) }()
	colleague, ama, kofi := h.createUser("yaw"), h.createUser("ama"), h.createUser("kofi")
	group, err := colleague.CreateGroupWith(ctx, "ama", "kofi")
	h.requireNoError(err)
	h.requireNoError(ama.SyncGroup(ctx, group))
	h.requireNoError(kofi.SyncGroup(ctx, group))
	_, err = kofi.CreateGroup(ctx)
	h.requireNoError(err)

	path := writeRevocationFile(t, fmt.Sprintf("user,device\nAMA,Laptop\nkofi,laptop\nabsent,laptop\nkofi,%s\nkofi,laptop\n", kofi.ID()))
	h.runAdmin(adminExitNotFound, `(?s)AMA +Laptop .*absent +laptop +failed`, "revoke", "--file", path)
	h.runAdmin(adminExitNotFound, `"error":"user \\"absent\\" has no account"`, "revoke", "--file", path, "--json")
	jobID := regexp.MustCompile(`[0-9a-f]{16}`).FindString(h.runAdmin(0, `^ID .*\n\w+ +\S+ +admin +3 +2 +1\n$`, "job"))
	for isFinished := false; !isFinished; time.Sleep(adminPollInterval) {
		output := h.runAdmin(adminExitIncomplete, `(?s)3 acknowledged.*NOT revoked by this job: 1\n.*approve-recovery": 1\n`, "job", jobID)
		isFinished = regexp.MustCompile(`1 refreshed, 1 evicted, 1 pending\nPending leaves: 1 in 1 sealed groups with no member`).MatchString(output)
	}
	h.runAdmin(0, `revoked +laptop \w+ +administrator admin, job `+jobID, "audit", "ama")
	h.runAdmin(adminExitNotFound, "^$", "job", "0123456789abcdef")
	h.runAdmin(adminExitInvalid, "^$", "job", "latest")

	var codesPath string
	recoverAccount := fixture.RecoverWithApprover(func(user, code string) error {
		codesPath = writeRevocationFile(t, fmt.Sprintf("Code;User\r\n%s;%s\r\n%[1]s;ama\r\n", code, user))
		h.runAdmin(adminExitInvalid, `2 +kofi +approved\n3 +ama +failed`, "approve-recovery", "--file", codesPath)
		return nil
	})
	_, err = h.StartDevice(ctx, recoverAccount, h.BuildConfig("kofi", "new laptop"))
	h.requireNoError(err)
	h.runAdmin(adminExitInvalid, `kofi +recovered`, "approve-recovery", "--file", codesPath)
	h.runAdmin(0, `(?s)kofi +\w+ +done +0 +false.*3 done`, "job", jobID, "--watch", "--devices")

	_, err = h.StartDevice(ctx, engine.Enrol, h.BuildConfig("esi", "laptop"))
	h.requireNoError(err)
	directory := deployment.Directory(h.Cluster.Directory())
	h.requireNoError(directory.RenewSecrets(nil))
	operatorPath := directory.GetOperatorConfigPath()
	h.runAdmin(0, `Esi +laptop .* done`, "revoke", "--file", writeRevocationFile(t, "Esi,laptop"), "--watch", "--operator-config", operatorPath)
	h.runAdmin(0, `^ID .*\n\w+ +\S+ +operator \(certificate \w+\) +1 +1 +0\n$`, "job", "--operator-config", operatorPath)
}
