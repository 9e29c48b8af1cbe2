package compatibility

import (
	"errors"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
)

// TestVersion1DataOpens uses the archive that testdata/generate.go describes. Kofi's revocation is
// done. Ama's revocation, the third group and the last messages are only in the Raft log.
func TestVersion1DataOpens(t *testing.T) {
	tier.SkipIfShort(t)
	verifyStoredData(t, startArchive(t, "testdata/version1.zip", 0))
}

func TestVersion1RecordsMoveToSegments(t *testing.T) {
	tier.SkipIfShort(t)
	a := startArchive(t, "testdata/version1.zip", time.Second)
	for a.cluster.CountSegments() < 2 {
		a.requireNoError(a.ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	verifyStoredData(t, a)
}

func TestVersion1DataIsRestoredAfterTheUpgrade(t *testing.T) {
	tier.SkipIfShort(t)
	a, directory := startArchive(t, "testdata/version1.zip", 0), t.TempDir()
	a.requireNoError(a.cluster.CreateBackup(a.ctx, directory))
	phone := a.openDevice("ama-phone")
	_, err := phone.WatchRevocation(a.ctx, a.getDeviceID("ama-laptop"), nil)
	a.requireNoError(errors.Join(err, a.cluster.RestoreBackup(a.ctx, directory)))
	_, err = a.cluster.ResumeShards(a.ctx, restore.Options{Policy: restore.TrustNewestCopy})
	a.requireNoError(err)
	status, err := phone.WatchRevocation(a.ctx, a.getDeviceID("ama-laptop"), nil)
	a.requireNoError(err)
	a.requireDone(status, 3)
	a.requireDone(a.fetchRevocation("ama-laptop"), 3)
	a.requireDone(a.fetchRevocation("kofi-laptop"), 2)
}

// Ama's phone has not connected since the upgrade, and a sender evicts her.
func TestVersion1DeviceReadsTheMessagesOfItsEviction(t *testing.T) {
	tier.SkipIfShort(t)
	a := startArchive(t, "testdata/version1.zip", 0)
	yaw := a.openDevice("yaw-desktop")
	for !a.fetchRevocation("ama-laptop").Sealed {
		time.Sleep(10 * time.Millisecond)
	}
	for _, group := range a.listGroups() {
		_, err := yaw.Send(a.ctx, group, []byte("evicted"))
		a.requireNoError(err)
		a.Messages[group.String()] = append(a.Messages[group.String()], "evicted")
	}
	for a.fetchRevocation("ama-laptop").EvictedCount != 3 {
		time.Sleep(10 * time.Millisecond)
	}
	a.requireMessages(a.openDevice("ama-phone"), a.Messages)
}

func TestUpgradedDeviceReplacesItsShortLivedLastResortKeyPackage(t *testing.T) {
	a := startArchive(t, "testdata/version1.zip", 0)
	config := a.buildConfig("yaw-desktop")
	config.KeyPackageCount = -1 // A replenished pool could outlast the claims.
	yaw := a.requireDevice(device.Open(config))
	for minExpiry := uint64(time.Now().AddDate(0, 0, 300).Unix()); ; time.Sleep(10 * time.Millisecond) {
		claimed, err := yaw.ClaimKeyPackage(a.ctx, yaw.User())
		if errors.Is(err, device.ErrNoKeyPackage) { // The archive's packages expire 83 days after its creation.
			continue
		}
		a.requireNoError(err)
		parsed, err := mls.ParseKeyPackage(claimed.Data)
		a.requireNoError(err)
		if claimed.LastResort && parsed.Leaf.Lifetime.NotAfter > minExpiry {
			return
		}
	}
}
