package account

import (
	"fmt"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// commitWithSealedEpochs makes an inner commit of committer that has a sealed epoch for each of leaves.
func (f *fixture) commitWithSealedEpochs(committer string, isResync bool, leaves ...string) {
	transition := f.buildTransition(f.getAccount().RevocationCount, leaves...)
	transition.IsResync = isResync
	for _, leaf := range leaves {
		transition.SealedEpochs = append(transition.SealedEpochs, &korvelv1.SealedEpoch{DeviceKey: []byte(leaf)})
	}
	f.requireSuccess(f.commitInner(committer, transition))
}

func (f *fixture) countMissedSecrets(device string, kind korvelv1.GetMissedSecretsRequest_Kind) (count int) {
	for request := (&korvelv1.GetMissedSecretsRequest{Kind: kind, FirstSequence: 1}); request.FirstSequence != 0; {
		page, err := ReadMissedSecrets(f.store, testUser, []byte(device), request, 1<<20)
		if err != nil {
			f.Fatal(err)
		}
		count, request.FirstSequence = count+len(page.SealedEpochs)+len(page.Uploads), page.NextSequence
	}
	return count
}

func (f *fixture) expireLog() {
	for index := range maxLogRecords {
		body := &accountpb.Command_InnerMessage{InnerMessage: &korvelv1.InnerMessageRequest{Message: fmt.Append(nil, index)}}
		f.requireSuccess(f.applyCommand("phone", &accountpb.Command{Body: body}))
	}
}

func TestMissedSecretsOutliveTheLogUntilTheirRetentionEnds(t *testing.T) {
	const epochs, uploads = korvelv1.GetMissedSecretsRequest_SEALED_EPOCHS, korvelv1.GetMissedSecretsRequest_UPLOADS
	f := newFixture(t)
	f.commitWithSealedEpochs("laptop", false, "phone", "laptop", "tablet")
	earlierCount := f.countMissedSecrets("phone", uploads)
	f.requireSuccess(f.uploadKeyPackages(0, "reference"))
	f.expireLog()
	requireEqual(t, "epochs before the resync", f.countMissedSecrets("phone", epochs), 0)
	f.commitWithSealedEpochs("phone", true, "phone", "laptop", "tablet")
	requireEqual(t, "epochs", f.countMissedSecrets("phone", epochs), 1)
	requireEqual(t, "epochs of the other device", f.countMissedSecrets("laptop", epochs), 0)
	requireEqual(t, "uploads", f.countMissedSecrets("phone", uploads), earlierCount+1)

	f.unixMs += missedSecretRetention.Milliseconds() + 1
	f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: &accountpb.Command_ExpireRows{ExpireRows: &accountpb.ExpireRows{}}}))
	requireEqual(t, "sealed epoch rows", f.countRows(tableSealedEpoch), 0)
	requireEqual(t, "record rows", f.countRows(tableRecord), maxLogRecords)
}

func TestVersion3EntryDeletesAnExpiredUpload(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.uploadKeyPackages(0, "reference"))
	f.store.CommandVersion = shard.Version3
	f.expireLog()
	requireEqual(t, "record rows", f.countRows(tableRecord), maxLogRecords)
}

func TestSealedEpochsAreBoundedByCommitterAndEndWithARevocation(t *testing.T) {
	f := newFixture(t)
	for range maxSealedCommits + 5 {
		f.commitWithSealedEpochs("laptop", false, "phone", "laptop", "tablet")
	}
	f.commitWithSealedEpochs("phone", false, "phone", "laptop", "tablet")
	f.commitWithSealedEpochs("phone", true, "phone", "laptop", "tablet")
	requireEqual(t, "epochs", f.countMissedSecrets("phone", korvelv1.GetMissedSecretsRequest_SEALED_EPOCHS), maxSealedCommits+1)
	f.revokeDevice("laptop")
	requireEqual(t, "sealed epoch rows", f.countRows(tableSealedEpoch), 2*(maxSealedCommits+2))
	requireEqual(t, "catch-up rows", f.countRows(tableCatchUp), 1)
}

func TestCatchUpKeyIndexOnlyRises(t *testing.T) {
	f := newFixture(t)
	for _, index := range []uint32{1, 3, 2} {
		key := &korvelv1.CatchUpKey{DeviceKey: []byte("phone"), Index: index, PublicKey: []byte{byte(index)}}
		f.requireSuccess(f.applyCommand("phone", &accountpb.Command{Body: &accountpb.Command_AnnounceCatchUpKey{AnnounceCatchUpKey: key}}))
	}
	keys := BuildUpdate(f.store, testUser, nil, 1<<20, 0).CatchUpKeys
	requireEqual(t, "keys", len(keys), 1)
	requireEqual(t, "index", keys[0].Index, 3)
}

func TestCommitMustBeSealedToTheLatestKeys(t *testing.T) {
	f := newFixture(t)
	backup := f.store.Clone()
	for _, device := range []string{"laptop", "tablet"} {
		key := &korvelv1.CatchUpKey{DeviceKey: []byte(device), Index: 2, PublicKey: []byte(device)}
		f.requireSuccess(f.applyCommand(device, &accountpb.Command{Body: &accountpb.Command_AnnounceCatchUpKey{AnnounceCatchUpKey: key}}))
	}
	buildRemove := func(tabletIndex uint32) *accountpb.InnerTransition {
		transition := f.buildTransition(1, "phone", "tablet")
		transition.SealedEpochs = []*korvelv1.SealedEpoch{{DeviceKey: []byte("tablet"), KeyIndex: tabletIndex}}
		return transition
	}
	expectedEpoch := f.getAccount().CredentialEpoch
	f.requireSuccess(f.applyRevoke("phone", &accountpb.Revoke{DeviceKey: []byte("laptop"), InnerCommit: buildRemove(1)}))
	requireEqual(t, "credential epoch", f.getAccount().CredentialEpoch, expectedEpoch)
	f.requireCode(f.commitInner("phone", buildRemove(1)), korvelv1.Error_WRONG_EPOCH)
	accepted := buildRemove(2)
	accepted.EpochId, accepted.Body = []byte("accepted"), []byte("accepted")
	f.requireSuccess(f.commitInner("phone", accepted))

	f.restoreBackup(backup, 0)
	requireEqual(t, "epoch_id after the ledger's replay", string(f.getAccount().EpochId), "accepted")
}
