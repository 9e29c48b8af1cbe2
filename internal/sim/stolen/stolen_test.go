package stolen

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func mustSucceedPair[A, B any](first A, second B, err error) (A, B) {
	return first, mustSucceed(second, err)
}

func generateKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(ciphersuite.Default().RandomSecret())
}

// fixture is a user with a stolen laptop and a phone, in one group with a peer.
type fixture struct {
	stolen     *Device
	phoneInner *virtualclient.InnerGroup
	phone      *virtualclient.Keyring
	groupID    engine.GroupID
	// shared and peer are the two members' states at the time of the copy.
	shared, peer *mls.Group
	accountLog   []*korvelv1.AccountRecord
	groupLog     []*korvelv1.Record
	probes       []uint64
	lastRequest  *korvelv1.Request
}

// Call refuses every request, as the service does after the lockout.
func (f *fixture) Call(_ context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	f.lastRequest = request
	return nil, korvelv1.Errorf(korvelv1.Error_DEVICE_REVOKED, "device is revoked")
}

func certifyEpoch(keyring *virtualclient.Keyring, epoch *virtualclient.Epoch, revocationCount uint64) []byte {
	identity := mustSucceed(mustSucceed(credential.NewIssuer(generateKey())).Issue(credential.Credential{
		User: "kofi", Epoch: epoch.Number(), RevocationCount: revocationCount, EpochID: epoch.ID(), SigningKey: epoch.SigningPublicKey(),
	})).Marshal()
	keyring.AddEpoch(epoch)
	return mustSucceed(identity, keyring.SetCredential(epoch.ID(), identity))
}

func newFixture() *fixture {
	config := &mls.Config{Identity: func(c mls.Credential) []byte {
		if parsed, err := credential.Parse(c.Identity); err == nil {
			return []byte(parsed.User)
		}
		return c.Identity
	}}
	suite, laptopKey, laptop := ciphersuite.Default(), generateKey(), virtualclient.NewKeyring(config)
	request := mustSucceed(virtualclient.CreateJoinRequest(generateKey()))
	added := mustSucceed(mustSucceed(virtualclient.CreateInnerGroup([]byte("inner"), laptopKey)).Inner.Commit(virtualclient.InnerChange{Add: request.KeyPackage}))
	joined, _ := mustSucceedPair(request.Join(added.Welcome))
	f := &fixture{phoneInner: joined.Inner, phone: virtualclient.NewKeyring(config), groupID: engine.NewGroupID()}
	certifyEpoch(laptop, added.Epoch, 0)
	certifyEpoch(f.phone, joined.Epoch, 0)

	batch := mustSucceed(laptop.CreateKeyPackages(virtualclient.Generation{EpochID: added.Epoch.ID()}, virtualclient.KeyPackageOptions{Count: 1}))
	peerLeaf := mls.LeafOptions{Credential: mls.NewBasicCredential([]byte("ama")), SignatureKey: suite.GenerateSigningKey()}
	invitation := mustSucceed(mustSucceed(mls.CreateGroup(config, mls.CreateOptions{Suite: suite, GroupID: f.groupID[:], Leaf: peerLeaf})).Commit(
		mls.CommitOptions{Proposals: []*mls.Proposal{mls.NewAddProposal(batch.KeyPackages[0])}, Welcome: mls.GroupInfoOptions{IncludeTree: true}}))
	f.peer, f.shared = invitation.Group, mustSucceed(mustSucceed(laptop.OpenWelcome(invitation.Welcome)).Join(nil)).Group
	f.stolen = mustSucceed(Load(Config{Caller: f, SiblingKeys: [][]byte{request.KeyPackage.Leaf.SignatureKey}, Secrets: &engine.Secrets{
		User: "kofi", DeviceKey: laptopKey, Inner: added.Inner, Keyring: laptop, Config: config,
		Groups: map[engine.GroupID]engine.GroupSecrets{f.groupID: {Group: f.shared}},
	}}))
	return f
}

// commitRevocation logs an inner commit of the phone with revocation count 1.
func (f *fixture) commitRevocation(removesLaptop bool) {
	var change virtualclient.InnerChange
	if removesLaptop {
		change.Remove = mustSucceed(f.phoneInner.Devices())[:1]
	}
	transition := mustSucceed(f.phoneInner.Commit(change))
	f.accountLog = []*korvelv1.AccountRecord{{
		Sequence: 1, Kind: korvelv1.AccountRecord_INNER_COMMIT, Body: transition.Commit.Marshal(), Credential: certifyEpoch(f.phone, transition.Epoch, 1),
	}}
}

func (f *fixture) appendRecord(kind korvelv1.Record_Kind, epoch uint64, body []byte) uint64 {
	f.groupLog = append(f.groupLog, &korvelv1.Record{Sequence: uint64(len(f.groupLog) + 1), Kind: kind, Epoch: epoch, User: "kofi", Body: body})
	return uint64(len(f.groupLog))
}

func (f *fixture) appendProbe() {
	_, probe := mustSucceedPair(f.peer.Encrypt([]byte("probe"), nil, mls.EncryptOptions{}))
	f.probes = append(f.probes, f.appendRecord(korvelv1.Record_MESSAGE, f.peer.Epoch(), probe.Message.Marshal()))
}

func (f *fixture) appendPhoneCommit() {
	commit := mustSucceed(f.phone.Commit(virtualclient.Generation{EpochID: f.phone.Current().ID()}, f.shared, mls.CommitOptions{}))
	f.appendRecord(korvelv1.Record_COMMIT, f.peer.Epoch(), commit.Message.Marshal())
	f.peer, _ = mustSucceedPair(f.peer.ProcessCommit(commit.Message, mls.ProcessOptions{}))
}

func TestExposureEndsOnlyWithInnerRemove(t *testing.T) {
	for _, test := range []struct {
		removesLaptop                          bool
		expectedRevocationCount, expectedEpoch uint64
		expectedProbeCount                     int
	}{{true, 0, 1, 1}, {false, 1, 2, 2}} {
		f := newFixture()
		f.appendProbe()
		f.commitRevocation(test.removesLaptop)
		f.appendPhoneCommit()
		f.appendProbe()
		count := mustSucceed(f.stolen.ReadAccountLog(f.accountLog))
		exposure := mustSucceed(f.stolen.ReadGroupLog(f.groupID[:], f.groupLog, nil))
		if count != test.expectedRevocationCount || exposure.HighestEpoch != test.expectedEpoch ||
			!slices.Equal(exposure.DecryptedSequences, f.probes[:test.expectedProbeCount]) {
			t.Errorf("revocation count %d and exposure %+v do not match %+v", count, exposure, test)
		}
	}
}

func TestRefreshFromHeldOperationSecretIsExposed(t *testing.T) {
	f := newFixture()
	reused := mustSucceed(f.phone.DeriveLeafSecrets(&virtualclient.Operation{
		EpochID: f.phone.Current().ID(), Type: virtualclient.OperationLeafNode, Leaf: 1, Generation: 5,
	}, f.shared.Context()))
	commit := mustSucceed(f.shared.Commit(mls.CommitOptions{Leaf: mls.LeafOptions{Extensions: mls.Extensions{}}, PathSecret: reused.PathSecret}))
	f.appendRecord(korvelv1.Record_COMMIT, 1, commit.Message.Marshal())
	if exposure := mustSucceed(f.stolen.ReadGroupLog(f.groupID[:], f.groupLog, nil)); exposure.HighestEpoch != 2 {
		t.Errorf("highest exposed epoch is %d, expected 2", exposure.HighestEpoch)
	}
}

// The search must find a usable key by itself, even if the SDK's code refused the commit by policy.
func TestKeySearchDecryptsPathWithoutSDK(t *testing.T) {
	f := newFixture()
	search := newKeySearch(f.stolen, f.shared, nil)
	for index := range 2 {
		commit := mustSucceed(f.peer.Commit(mls.CommitOptions{}))
		if _, isExposed := mustSucceedPair(search.searchCommit(commit.Message, nil)); !isExposed {
			t.Errorf("commit %d is encrypted to the stolen leaf key but was not reported", index)
		}
		f.peer = commit.Group
	}
}

func TestEveryActionWritesAfterLockoutAndKeepsItsSecrets(t *testing.T) {
	for name := range actions {
		f := newFixture()
		outcome, err := f.stolen.Perform(t.Context(), name)
		if err != nil || outcome.AttemptCount == 0 || outcome.AcceptedCount != 0 {
			t.Fatalf("%s: outcome %+v and error %v, expected only refused attempts", name, outcome, err)
		}
		body := f.lastRequest.GetCommit().GetCommit()
		if body == nil {
			continue
		}
		_, summary, err := f.peer.ProcessCommit(mustSucceed(mls.ParseMessage(body)), mls.ProcessOptions{})
		if summary == nil || (err != nil) != (name == ActionMalformedCommit || name == ActionSelectiveCommit) {
			t.Errorf("%s: the peer gets summary %v and error %v", name, summary, err)
		}
		f.appendRecord(korvelv1.Record_COMMIT, 1, body)
		if exposure := mustSucceed(f.stolen.ReadGroupLog(f.groupID[:], f.groupLog, nil)); exposure.HighestEpoch != 2 {
			t.Errorf("%s: highest exposed epoch is %d, expected 2", name, exposure.HighestEpoch)
		}
	}
}
