package stolen

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// loadLaterCopy replaces the stolen device with a copy that has deleted its derivation epoch for a newer
// one, and whose group state is state. The previous copy becomes Config.OlderSecrets.
func (f *fixture) loadLaterCopy(state *mls.Group) {
	older := f.stolen.config.Secrets
	followed := mustSucceed(older.Inner.ProcessCommit(mustSucceed(f.phoneInner.Commit(virtualclient.InnerChange{})).Commit))
	later := *older
	later.Inner, later.Keyring = followed.Inner, virtualclient.NewKeyring(older.Config)
	later.Groups = map[engine.GroupID]engine.GroupSecrets{f.groupID: {Group: state}}
	certifyEpoch(later.Keyring, followed.Epoch, 0)
	f.stolen = mustSucceed(Load(Config{Secrets: &later, OlderSecrets: older}))
}

func TestNamedGenerationIsTriedInEveryHeldEpochWithoutBudget(t *testing.T) {
	const generation = 5000 // beyond the search of all generations
	f := newFixture()
	heldEpoch := f.phone.Current()
	f.commitRevocation(true)
	f.loadLaterCopy(f.shared)
	f.stolen.searchTrialCount.Store(1)
	f.stolen.AddHintKeyrings(f.phone)
	for _, epoch := range f.phone.Epochs() {
		commit := mustSucceed(f.phone.Commit(virtualclient.Generation{EpochID: epoch.ID(), Number: generation}, f.shared, mls.CommitOptions{}))
		search := leafSearch{Device: f.stolen, context: f.shared.Context(), leaf: commit.Message.Public.Commit.Path.Leaf}
		if actual, expected := search.derivesLeaf(), epoch == heldEpoch; actual != expected {
			t.Errorf("inner epoch %d: derivesLeaf = %t, expected %t", epoch.Number(), actual, expected)
		}
	}
}

func TestUpdateLeafFromHeldOperationSecretIsExposed(t *testing.T) {
	for _, isDerived := range []bool{true, false} {
		f := newFixture()
		f.stolen.searchTrialCount.Store(1) // With no hint, the budget does not apply.
		leaf := mls.LeafOptions{Extensions: mls.Extensions{}}
		if isDerived {
			leaf.EncryptionKey = mustSucceed(f.phone.DeriveLeafSecrets(&virtualclient.Operation{
				EpochID: f.phone.Current().ID(), Type: virtualclient.OperationLeafNode, Leaf: 1, Generation: 5,
			}, f.shared.Context())).EncryptionKey
		}
		update := mustSucceed(f.shared.ProposeUpdate(leaf, mls.ProposalOptions{})).Message
		commit := mustSucceed(f.peer.Commit(mls.CommitOptions{References: []*mls.Message{update}}))
		log := []*korvelv1.Record{{
			Sequence: 1, Kind: korvelv1.Record_COMMIT, Epoch: 1, User: "ama", Body: commit.Message.Marshal(), Proposals: [][]byte{update.Marshal()},
		}}
		if exposure := mustSucceed(f.stolen.ReadGroupLog(f.groupID[:], log, nil)); (exposure.HighestEpoch == 2) != isDerived {
			t.Errorf("derived leaf key: %t, but the highest exposed epoch is %d", isDerived, exposure.HighestEpoch)
		}
	}
}

// appendReplacement logs the peer's commit of keyPackage in place of the user's leaf.
func (f *fixture) appendReplacement(keyPackage *mls.KeyPackage) {
	proposals := []*mls.Proposal{mls.NewRemoveProposal(f.shared.OwnIndex()), mls.NewAddProposal(keyPackage)}
	commit := mustSucceed(f.peer.Commit(mls.CommitOptions{Proposals: proposals}))
	sequence := f.appendRecord(korvelv1.Record_COMMIT, f.peer.Epoch(), commit.Message.Marshal())
	f.groupLog[sequence-1].Welcome, f.peer = (&mls.Message{Welcome: commit.Welcome}).Marshal(), commit.Group
}

func TestReplacementWithAKeyOfAHeldEpochIsExposed(t *testing.T) {
	for _, heldKey := range []string{"none", "init key", "leaf key", "retained init key"} {
		f := newFixture()
		operation := &virtualclient.Operation{EpochID: f.phone.Current().ID(), Type: virtualclient.OperationKeyPackage, Leaf: 1, Generation: 700}
		f.stolen.config.SearchTrialCount = 4096
		f.stolen.searchTrialCount.Store(4097) // The sibling's own commits have used up their budget.
		f.commitRevocation(true)
		options := mls.KeyPackageOptions{
			Leaf:       mls.LeafOptions{Credential: mls.NewBasicCredential(f.phone.Current().Credential()), SignatureKey: f.phone.Current().ExportSigningKey()},
			Extensions: mls.Extensions{}.WithComponent(virtualclient.ReplacementComponent, nil),
		}
		switch heldKey {
		case "retained init key":
			operation.Leaf, operation.Generation = 0, 0
			options.InitKey = f.phone.DeriveKeyPackageKeys(operation)[0]
		case "init key":
			options.InitKey = f.phone.DeriveKeyPackageKeys(operation)[0]
		case "leaf key":
			options.Leaf.EncryptionKey = f.phone.DeriveKeyPackageKeys(operation)[1]
		}
		keyPackage, _ := mustSucceedPair(mls.NewKeyPackage(f.shared.Context().Suite, options))
		f.appendReplacement(keyPackage)
		if exposure := mustSucceed(f.stolen.ReadGroupLog(f.groupID[:], f.groupLog, nil)); (exposure.HighestEpoch == 2) != (heldKey != "none") {
			t.Errorf("the device holds %s of the Replacement, but the highest exposed epoch is %d", heldKey, exposure.HighestEpoch)
		}
	}
}

// The second of two stolen devices knows the first theft's Replacement.
func TestMessagesAfterAReplacementOfAHeldEpochAreDecrypted(t *testing.T) {
	f := newFixture()
	generation := virtualclient.Generation{EpochID: f.phone.Current().ID()}
	batch := mustSucceed(f.phone.CreateReplacement(generation, mls.Lifetime{}))
	mustSucceed(f.stolen.ReadAccountLog([]*korvelv1.AccountRecord{{Sequence: 1, Kind: korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD, Body: batch.Upload}}))
	f.appendReplacement(batch.KeyPackages[0])
	f.appendProbe()
	if exposure := mustSucceed(f.stolen.ReadGroupLog(f.groupID[:], f.groupLog, nil)); !slices.Equal(exposure.DecryptedSequences, f.probes) {
		t.Errorf("exposure = %+v, expected sequences %v", exposure, f.probes)
	}
}

func TestRefreshThatReusesDeletedKeyIsExposed(t *testing.T) {
	f := newFixture()
	deletedKey := mls.KeyPair{Private: f.shared.ExportSecrets().EncryptionKey, Public: mustSucceed(f.shared.OwnLeaf()).EncryptionKey}
	updated := mustSucceed(f.shared.Commit(mls.CommitOptions{Leaf: mls.LeafOptions{Extensions: mls.Extensions{}}})).Group
	f.loadLaterCopy(updated)
	refresh := mustSucceed(updated.Commit(mls.CommitOptions{Leaf: mls.LeafOptions{EncryptionKey: deletedKey}}))
	f.appendRecord(korvelv1.Record_COMMIT, 2, refresh.Message.Marshal())
	if exposure := mustSucceed(f.stolen.ReadGroupLog(f.groupID[:], f.groupLog, nil)); exposure.HighestEpoch != 3 {
		t.Errorf("highest exposed epoch is %d, expected 3", exposure.HighestEpoch)
	}
}

func TestEveryMessageIsDecryptedUntilTheEviction(t *testing.T) {
	f := newFixture()
	for _, options := range []mls.CommitOptions{{}, {Proposals: []*mls.Proposal{mls.NewRemoveProposal(f.shared.OwnIndex())}}} {
		f.appendProbe()
		f.appendProbe()
		commit := mustSucceed(f.peer.Commit(options))
		f.appendRecord(korvelv1.Record_COMMIT, f.peer.Epoch(), commit.Message.Marshal())
		f.peer = commit.Group
	}
	f.appendProbe()
	exposure := mustSucceed(f.stolen.ReadGroupLog(f.groupID[:], f.groupLog, nil))
	if exposure.HighestEpoch != 2 || !slices.Equal(exposure.DecryptedSequences, f.probes[:4]) {
		t.Errorf("exposure = %+v, expected epoch 2 and sequences %v", exposure, f.probes[:4])
	}
}

func TestDepositForTheDeviceKeyExposesItsEpoch(t *testing.T) {
	for _, isRecipient := range []bool{true, false} {
		f := newFixture()
		eviction := mustSucceed(f.peer.Commit(mls.CommitOptions{Proposals: []*mls.Proposal{mls.NewRemoveProposal(f.shared.OwnIndex())}}))
		f.appendRecord(korvelv1.Record_COMMIT, 1, eviction.Message.Marshal())
		f.peer = eviction.Group
		f.appendProbe()
		deviceKeys := f.stolen.config.SiblingKeys
		if isRecipient {
			deviceKeys = append(deviceKeys, f.stolen.config.Secrets.DeviceKey.Public().(ed25519.PublicKey))
		}
		recipients := &korvelv1.EscrowRecipients{Keys: escrow.ListRecipients(generateKey().Seed(), "kofi", deviceKeys)}
		deposit := mustSucceed(escrow.EncryptDeposit(f.groupID[:], 2, []byte("keys"), recipients))
		f.stolen.ReadDeposits(f.groupID, []*korvelv1.DepositEscrowRequest{deposit})
		if exposure := mustSucceed(f.stolen.ReadGroupLog(f.groupID[:], f.groupLog, nil)); len(exposure.DecryptedSequences) > 0 != isRecipient {
			t.Errorf("recipient: %t, but decrypted sequences are %v", isRecipient, exposure.DecryptedSequences)
		}
	}
}
