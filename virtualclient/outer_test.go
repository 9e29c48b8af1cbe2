package virtualclient

import (
	"bytes"
	"testing"

	"korvel.example/korvel/mls"
)

func TestSiblingJoinsWithUploadedKeyPackage(t *testing.T) {
	laptop, phone, _ := createSiblings(t)
	batch := mustSucceed(laptop.keyring.CreateKeyPackages(laptop.reserveGeneration(), KeyPackageOptions{Count: 1, LastResort: true}))
	singleUse, lastResort := batch.KeyPackages[0], batch.KeyPackages[1]
	requireError(t, phone.keyring.ProcessKeyPackageUpload(batch.Upload), nil)
	// An upload that claims the same references must not replace their seeds.
	conflicting := mustSucceed(decode("upload", batch.Upload, readKeyPackageUpload))
	conflicting.operation.Generation++
	requireError(t, phone.keyring.ProcessKeyPackageUpload(conflicting.marshal()), nil)
	for _, keyPackage := range []*mls.KeyPackage{singleUse, lastResort, lastResort} {
		phone.saveAndReload(t)
		invitation := inviteToPeerGroup(keyPackage)
		requireSameEpoch(t, invitation.Group, phone.acceptWelcome(invitation.Welcome).Group)
	}
	// A replayed upload must not restore the consumed seed.
	requireError(t, phone.keyring.ProcessKeyPackageUpload(batch.Upload), nil)
	_, err := phone.keyring.OpenWelcome(inviteToPeerGroup(singleUse).Welcome)
	requireError(t, err, ErrUnknownKeyPackage)
	phone.keyring.DropKeyPackages(phone.keyring.Current().ID())
	_, err = phone.keyring.OpenWelcome(inviteToPeerGroup(lastResort).Welcome)
	requireError(t, err, ErrUnknownKeyPackage)

	duplicate := mustSucceed(decode("upload", batch.Upload, readKeyPackageUpload))
	duplicate.materials[1].index = 0
	requireError(t, phone.keyring.ProcessKeyPackageUpload(duplicate.marshal()), ErrMalformed)
}

func TestSiblingDerivesCreatedGroup(t *testing.T) {
	laptop, phone, _ := createSiblings(t)
	created := mustSucceed(laptop.keyring.CreateGroup(laptop.reserveGeneration(), []byte("group"), nil))
	derived := mustSucceed(phone.keyring.JoinCreatedGroup(publishGroup(testConfig, created.Group)))
	commit := phone.commitOuter(derived.Group)
	requireSameEpoch(t, commit.Group, mustSucceed(laptop.keyring.ProcessCommit(created.Group, commit.Message, nil)).Group)
}

func TestOwnCommitIsReproducibleUntilConsumed(t *testing.T) {
	_, phone, _ := createSiblings(t)
	_, shared := phone.joinPeerGroup()
	phone.saveAndReload(t)
	commit := phone.commitOuter(shared)
	phone.saveAndReload(t)
	processed := mustSucceed(phone.keyring.ProcessCommit(shared, commit.Message, nil))
	if !bytes.Equal(processed.Group.MarshalState(), commit.Group.MarshalState()) {
		t.Fatal("state after processing the own commit differs from the state after creating it")
	}
	clone := phone.keyring.Clone()
	phone.keyring.Consume(processed.Operation)
	requireSameEpoch(t, commit.Group, mustSucceed(clone.ProcessCommit(shared, commit.Message, nil)).Group)
	phone.saveAndReload(t)
	_, err := phone.keyring.ProcessCommit(shared, commit.Message, nil)
	requireError(t, err, ErrGenerationConsumed)
	_, err = phone.keyring.Commit(Generation{commit.Operation.EpochID, commit.Operation.Generation}, shared, mls.CommitOptions{})
	requireError(t, err, ErrGenerationConsumed)
}

func TestSiblingsFollowCommittedUpdateProposal(t *testing.T) {
	laptop, phone, tablet := createSiblings(t)
	peer, shared := phone.joinPeerGroup()
	phone.commitInner(t, InnerChange{}, laptop, tablet)
	proposals := []*mls.Message{mustSucceed(phone.keyring.ProposeUpdate(phone.reserveGeneration(), shared)).Message}
	commit := mustSucceed(peer.Commit(mls.CommitOptions{References: proposals}))
	for _, device := range []*testDevice{phone, tablet} {
		next := device.commitOuter(mustSucceed(device.keyring.ProcessCommit(shared, commit.Message, proposals)).Group)
		requireSameEpoch(t, next.Group, processAsPeer(t, commit.Group, next.Message))
	}
}

func TestExternalJoinThenResyncLeavesOneLeaf(t *testing.T) {
	_, phone, tablet := createSiblings(t)
	peer := mustSucceed(mls.CreateGroup(testConfig, mls.CreateOptions{
		Suite: outerSuite, GroupID: []byte("group"), Leaf: newPeerLeaf("ama"),
	}))
	public := publishGroup(testConfig, peer)
	join := mustSucceed(phone.keyring.CommitExternally(phone.reserveGeneration(), public))
	peer = processAsPeer(t, peer, join.Message)
	requireSameEpoch(t, peer, join.Group, mustSucceed(tablet.keyring.JoinFromExternalCommit(public, join.Message)).Group)

	resync := mustSucceed(tablet.keyring.CommitExternally(tablet.reserveGeneration(), publishGroup(testConfig, peer)))
	peer = processAsPeer(t, peer, resync.Message)
	requireSameEpoch(t, peer, resync.Group, mustSucceed(phone.keyring.ProcessCommit(join.Group, resync.Message, nil)).Group)
	if count := peer.Tree().MemberCount(); count != 2 {
		t.Fatalf("group has %d members, expected 2", count)
	}
}

func TestUnderivableLeafIsReportedAndReplaced(t *testing.T) {
	laptop, phone, _ := createSiblings(t)
	peer, shared := phone.joinPeerGroup()
	for _, test := range []struct {
		name     string
		modify   func(info *derivationInfo, leaf *mls.LeafOptions, pathSecret []byte)
		expected error
	}{
		{"no DerivationInfo", func(_ *derivationInfo, l *mls.LeafOptions, _ []byte) { l.Extensions = outerLeafExtensions }, ErrForeignLeaf},
		{"other signing key", func(_ *derivationInfo, l *mls.LeafOptions, _ []byte) {
			l.SignatureKey = outerSuite.GenerateSigningKey()
		}, ErrForeignLeaf},
		{"other leaf key", func(_ *derivationInfo, l *mls.LeafOptions, _ []byte) { l.EncryptionKey = outerSuite.GenerateKeyPair() }, mls.ErrKeyMismatch},
		{"other path secret", func(_ *derivationInfo, _ *mls.LeafOptions, secret []byte) { secret[0]++ }, mls.ErrKeyMismatch},
		{"generation at the limit", func(i *derivationInfo, _ *mls.LeafOptions, _ []byte) { i.operation.Generation = MaxGenerations }, ErrGenerationLimit},
		{"inner leaf out of range", func(i *derivationInfo, _ *mls.LeafOptions, _ []byte) { i.operation.Leaf = 4 }, ErrForeignLeaf},
		{"unexpected init secret", func(i *derivationInfo, _ *mls.LeafOptions, _ []byte) { i.initSecret = []byte{1} }, ErrForeignLeaf},
	} {
		t.Run(test.name, func(t *testing.T) {
			info, secrets, err := laptop.keyring.beginLeafOperation(laptop.reserveGeneration(), shared.Context(), mls.LeafSourceCommit)
			requireError(t, err, nil)
			leaf := info.epoch.buildLeafIdentity(secrets.EncryptionKey)
			test.modify(&info, &leaf, secrets.PathSecret)
			if leaf.Extensions == nil {
				leaf.Extensions = mustSucceed(info.buildExtensions(leaf.EncryptionKey.Public))
			}
			commit := mustSucceed(shared.Commit(mls.CommitOptions{Leaf: leaf, PathSecret: secrets.PathSecret}))
			_, err = phone.keyring.ProcessCommit(shared, commit.Message, nil)
			requireError(t, err, test.expected)

			advanced := processAsPeer(t, peer, commit.Message)
			resync := mustSucceed(phone.keyring.CommitExternally(phone.reserveGeneration(), publishGroup(testConfig, advanced)))
			requireSameEpoch(t, resync.Group, processAsPeer(t, advanced, resync.Message))
		})
	}
}

func TestCollidingMessagesHaveDistinctGuardsAndEqualGenerationIDs(t *testing.T) {
	laptop, phone, tablet := createSiblings(t)
	peer, shared := phone.joinPeerGroup()
	afterSending, first, err := tablet.keyring.Encrypt(shared, []byte("tablet"), nil)
	requireError(t, err, nil)
	guards := map[[4]byte]bool{}
	for _, sender := range []*testDevice{laptop, phone, tablet} {
		_, message, err := sender.keyring.Encrypt(shared, []byte("text"), nil)
		requireError(t, err, nil)
		_, _, err = peer.Decrypt(message.Message)
		requireError(t, err, nil)
		_, decrypted, err := afterSending.Decrypt(message.Message)
		requireError(t, err, nil)
		if actual, expected := mustSucceed(tablet.keyring.IdentifySender(decrypted)), sender.keyring.Current().OwnIndex(); actual != expected {
			t.Errorf("sender is inner leaf %d, expected %d", actual, expected)
		}
		if guards[decrypted.ReuseGuard] || !bytes.Equal(message.GenerationID, first.GenerationID) {
			t.Errorf("reuse guard %x is repeated or generation ID %x differs", decrypted.ReuseGuard, message.GenerationID)
		}
		guards[decrypted.ReuseGuard] = true
	}
	afterReceiving, _, err := shared.Decrypt(first.Message)
	requireError(t, err, nil)
	if _, next, err := phone.keyring.Encrypt(afterReceiving, nil, nil); err != nil || bytes.Equal(next.GenerationID, first.GenerationID) {
		t.Fatalf("receiving a sibling's message did not advance the sending ratchet; error %v", err)
	}
}

// BenchmarkJoin uses a last-resort KeyPackage, and a cache that has the tree.
func BenchmarkJoin(b *testing.B) {
	laptop, _, _ := createSiblings(b)
	laptop.keyring.config = &mls.Config{Identity: testConfig.Identity, Cache: mls.NewCache(64)}
	batch := mustSucceed(laptop.keyring.CreateKeyPackages(laptop.reserveGeneration(), KeyPackageOptions{LastResort: true}))
	welcome := inviteToPeerGroup(batch.KeyPackages[0]).Welcome
	for b.Loop() {
		laptop.acceptWelcome(welcome)
	}
}
