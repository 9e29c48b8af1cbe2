package compatibility

import (
	"errors"
	"path/filepath"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/test/tier"
)

const version2Path = "testdata/version2.zip"

// The archive has records in segments and in the Raft log, and a ledger.
func TestVersion2DataOpens(t *testing.T) {
	verifyStoredData(t, startArchive(t, version2Path, 0))
}

func TestVersion2DepositsOpen(t *testing.T) { verifyDeposits(startArchive(t, version2Path, 0)) }

func verifyDeposits(a *archive) {
	if status := a.fetchRevocation("abena-laptop"); !status.Done || status.EvictedCount != 1 {
		a.t.Fatalf("status is %v, expected done with 1 evicted group", status)
	}
	a.requireMessages(a.openDevice("abena-phone"), a.EscrowedMessages)
}

func TestUserEvictedByVersion2ReadsMessagesSentAfterTheUpgrade(t *testing.T) {
	a := startArchive(t, version2Path, 0)
	yaw := a.openDevice("yaw-desktop")
	for text := range a.EscrowedMessages {
		group, err := device.ParseGroupID(text)
		a.requireNoError(err)
		_, err = yaw.Send(a.ctx, group, []byte("after the upgrade"))
		a.requireNoError(err)
		a.EscrowedMessages[text] = append(a.EscrowedMessages[text], "after the upgrade")
	}
	a.requireMessages(a.openDevice("abena-phone"), a.EscrowedMessages)
}

func TestVersion2BackupIsRestoredWithItsLedger(t *testing.T) {
	tier.SkipIfShort(t)
	verifyBackupAndLedger(startArchive(t, version2Path, 0))
}

// verifyBackupAndLedger restores the backup. Ama's laptop was revoked after it, so only the stored ledger has that.
func verifyBackupAndLedger(a *archive) {
	a.requireNoError(a.cluster.RestoreBackup(a.ctx, filepath.Join(a.directory, "backup")))
	_, err := a.cluster.ResumeShards(a.ctx, restore.Options{Policy: restore.TrustNewestCopy})
	a.requireNoError(err)
	if err := a.openDevice("ama-laptop").Sync(a.ctx); !errors.Is(err, device.ErrRevoked) {
		a.t.Fatalf("Sync returned %v, expected ErrRevoked", err)
	}
	status, err := a.openDevice("ama-phone").WatchRevocation(a.ctx, a.getDeviceID("ama-laptop"), nil)
	a.requireNoError(err)
	a.requireDone(status, 3)
	a.requireDone(a.fetchRevocation("kofi-laptop"), 2)
}
