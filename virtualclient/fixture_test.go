package virtualclient

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
)

var testConfig = &mls.Config{Identity: func(c mls.Credential) []byte {
	if issued, err := credential.Parse(c.Identity); err == nil {
		return []byte(issued.User)
	}
	return c.Identity
}}

// mustSucceed unwraps the result of a step that the test requires to succeed.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error %v, expected %v", actual, expected)
	}
}

func requireSameEpoch(t testing.TB, groups ...*mls.Group) {
	t.Helper()
	for index, group := range groups {
		if !bytes.Equal(group.EpochAuthenticator(), groups[0].EpochAuthenticator()) {
			t.Fatalf("epoch authenticator of group %d differs from that of group 0", index)
		}
	}
}

// testDevice is a sibling with a minimal store.
type testDevice struct {
	key             ed25519.PrivateKey
	inner           *InnerGroup
	keyring         *Keyring
	records         map[string][]byte
	generationCount atomic.Uint32
}

func newTestDevice() *testDevice {
	return &testDevice{
		key: ed25519.NewKeyFromSeed(innerSuite.RandomSecret()), keyring: NewKeyring(testConfig), records: map[string][]byte{},
	}
}

func (d *testDevice) getPublicKey() ed25519.PublicKey {
	return ed25519.PublicKey(d.key[ed25519.SeedSize:])
}

// applyTransition adopts the stored form of transition, as after a restart.
func (d *testDevice) applyTransition(t testing.TB, transition *Transition) *Transition {
	transition = mustSucceed(ParseTransition(mustSucceed(transition.Marshal())))
	d.inner = transition.Inner
	d.keyring.AddEpoch(transition.Epoch)
	requireError(t, d.keyring.SetCredential(transition.Epoch.ID(), []byte("kofi")), nil)
	return transition
}

func (d *testDevice) reserveGeneration() Generation {
	return Generation{d.keyring.Current().ID(), d.generationCount.Add(1) - 1}
}

func (d *testDevice) saveRecords(records []Record) error {
	for _, record := range records {
		if d.records[string(record.Key)] = record.Value; record.Value == nil {
			delete(d.records, string(record.Key))
		}
	}
	return nil
}

func (d *testDevice) saveAndReload(t testing.TB) {
	requireError(t, d.keyring.SaveChanges(d.saveRecords), nil)
	d.keyring = NewKeyring(testConfig)
	for _, value := range d.records {
		requireError(t, d.keyring.Load(value), nil)
	}
}

func (d *testDevice) commitInner(t testing.TB, change InnerChange, followers ...*testDevice) *Transition {
	transition := d.applyTransition(t, mustSucceed(d.inner.Commit(change)))
	for _, follower := range followers {
		follower.applyTransition(t, mustSucceed(follower.inner.ProcessCommit(transition.Commit)))
	}
	return transition
}

func (d *testDevice) linkDevice(t testing.TB, transfer *Transfer, followers ...*testDevice) (*testDevice, *Transfer) {
	joiner := newTestDevice()
	request := mustSucceed(ParseJoinRequest(mustSucceed(CreateJoinRequest(joiner.key)).Marshal()))
	published := d.commitInner(t, InnerChange{Add: request.KeyPackage, Transfer: transfer}, followers...)
	if _, found := published.GroupInfo.Extensions.FindComponent(ComponentID); found {
		t.Fatal("published GroupInfo contains NewEmulatorClientState")
	}
	transition, received, err := request.Join(published.Welcome)
	requireError(t, err, nil)
	joiner.applyTransition(t, transition)
	joiner.keyring.ApplyTransfer(received)
	return joiner, received
}

func createSiblings(t testing.TB) (laptop, phone, tablet *testDevice) {
	laptop = newTestDevice()
	laptop.applyTransition(t, mustSucceed(CreateInnerGroup([]byte("inner"), laptop.key)))
	phone, _ = laptop.linkDevice(t, laptop.keyring.BeginTransfer())
	tablet, _ = phone.linkDevice(t, phone.keyring.BeginTransfer(), laptop)
	return laptop, phone, tablet
}

func newPeerLeaf(name string) mls.LeafOptions {
	return mls.LeafOptions{Credential: mls.NewBasicCredential([]byte(name)), SignatureKey: outerSuite.GenerateSigningKey()}
}

// inviteToPeerGroup returns the commit with which an ordinary MLS client adds keyPackage to a new group.
func inviteToPeerGroup(keyPackage *mls.KeyPackage) *mls.CommitResult {
	group := mustSucceed(mls.CreateGroup(testConfig, mls.CreateOptions{
		Suite: outerSuite, GroupID: outerSuite.RandomSecret(), Leaf: newPeerLeaf("ama"),
	}))
	return mustSucceed(group.Commit(mls.CommitOptions{
		Proposals: []*mls.Proposal{mls.NewAddProposal(keyPackage)}, Welcome: mls.GroupInfoOptions{IncludeTree: true},
	}))
}

func (d *testDevice) acceptWelcome(welcome *mls.Welcome) *Joined {
	joined := mustSucceed(mustSucceed(d.keyring.OpenWelcome(welcome)).Join(nil))
	d.keyring.Consume(joined.Operation)
	return joined
}

// joinPeerGroup returns the states of an ordinary client and of the virtual
// client in a new group. States are immutable, so siblings can share the second.
func (d *testDevice) joinPeerGroup() (peer, shared *mls.Group) {
	invitation := inviteToPeerGroup(mustSucceed(d.keyring.CreateKeyPackages(d.reserveGeneration(), KeyPackageOptions{Count: 1})).KeyPackages[0])
	return invitation.Group, d.acceptWelcome(invitation.Welcome).Group
}

func (d *testDevice) commitOuter(group *mls.Group) *Committed {
	return mustSucceed(d.keyring.Commit(d.reserveGeneration(), group, mls.CommitOptions{}))
}

func processAsPeer(t testing.TB, peer *mls.Group, commit *mls.Message) *mls.Group {
	t.Helper()
	next, _, err := peer.ProcessCommit(mustSucceed(mls.ParseMessage(commit.Marshal())), mls.ProcessOptions{})
	requireError(t, err, nil)
	return next
}

func publishGroup(config *mls.Config, group *mls.Group) *mls.PublicGroup {
	return mustSucceed(mls.NewPublicGroup(config, mustSucceed(group.SignGroupInfo(mls.GroupInfoOptions{IncludeTree: true})), nil))
}
