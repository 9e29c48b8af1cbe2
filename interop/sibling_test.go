//go:build interop

package interop

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"

	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	"korvel.example/korvel/virtualclient"
)

// siblingPair is a virtual client with one Korvel device and one OpenMLS device.
type siblingPair struct {
	t *testing.T
	// innerPeer and outerPeer are one OpenMLS process.
	innerPeer, outerPeer *peer
	inner                *virtualclient.InnerGroup
	keyring              *virtualclient.Keyring
	outer                *mls.Group
	generationCount      uint32
}

func startSiblingPair(t *testing.T) *siblingPair {
	s := &siblingPair{t: t, innerPeer: startPeer(t, "openmls"), keyring: virtualclient.NewKeyring(nil)}
	s.outerPeer = new(*s.innerPeer)
	s.outerPeer.Group, s.outerPeer.Credential = "outer", []byte("kofi")
	s.outerPeer.LeafExtensions = mls.Extensions{}.WithListedComponent(mls.ComponentAppComponents, virtualclient.ComponentID).Marshal()

	creation := requireValue(virtualclient.CreateInnerGroup([]byte("inner"), ed25519.NewKeyFromSeed(suite.RandomSecret())))
	s.innerPeer.LeafExtensions = creation.Inner.Group().Context().Extensions.Marshal()
	keyPackage := s.innerPeer.runOperation("create_key_package", payload{}).parseMessage().KeyPackage
	addition := requireValue(creation.Inner.Commit(virtualclient.InnerChange{Add: keyPackage}))
	s.innerPeer.runOperation("join_group", buildWelcomePayload(addition.Welcome, addition.Inner.Group().Tree()))
	s.adoptEpoch(addition)
	return s
}

// adoptEpoch registers a derivation epoch on both devices. Each derives its signing key.
func (s *siblingPair) adoptEpoch(transition *virtualclient.Transition) {
	s.inner = transition.Inner
	s.keyring.AddEpoch(transition.Epoch)
	requireNoError(s.t, s.keyring.SetCredential(transition.Epoch.ID(), s.outerPeer.Credential))
	epoch := s.innerPeer.runOperation("register_epoch", payload{})
	key := suite.DeriveSigningKey(epoch.SigningSeed)
	s.requireEqual("epoch ID", epoch.Data, transition.Epoch.ID())
	s.requireEqual("signing key", key.Public, transition.Epoch.SigningPublicKey())
	s.outerPeer.DerivationEpoch, s.outerPeer.SigningSeed, s.outerPeer.SigningPublicKey = epoch.Data, key.Private, key.Public
}

func (s *siblingPair) requireEqual(name string, openMLS, korvel []byte) {
	s.t.Helper()
	if len(korvel) == 0 || !bytes.Equal(openMLS, korvel) {
		s.t.Fatalf("%s: OpenMLS has %x, Korvel has %x", name, openMLS, korvel)
	}
}

func (s *siblingPair) takeGeneration() virtualclient.Generation {
	s.generationCount++
	return virtualclient.Generation{EpochID: s.keyring.Current().ID(), Number: s.generationCount - 1}
}

func (s *siblingPair) exportGroupInfo() payload {
	info := requireValue(s.outer.SignGroupInfo(mls.GroupInfoOptions{}))
	return payload{Message: (&mls.Message{GroupInfo: info}).Marshal(), Tree: requireValue(s.outer.Tree().Marshal())}
}

func (s *siblingPair) checkAgreement() {
	s.t.Helper()
	s.requireEqual("epoch authenticator", s.outerPeer.runOperation("describe_group", payload{}).Data, s.outer.EpochAuthenticator())
}

func (s *siblingPair) deliverKorvelCommit(commit *virtualclient.Committed) {
	s.t.Helper()
	s.outer = commit.Group
	s.outerPeer.runOperation("process_message", payload{Message: commit.Message.Marshal()})
	s.checkAgreement()
}

func (s *siblingPair) deliverCommitToKorvel(commit *mls.Message) {
	s.t.Helper()
	s.outer = requireValue(s.keyring.ProcessCommit(s.outer, commit, nil)).Group
	s.checkAgreement()
}

// exchangeCommits has each device derive the leaf and path keys of the other's commit.
func (s *siblingPair) exchangeCommits() {
	s.t.Helper()
	s.deliverKorvelCommit(requireValue(s.keyring.Commit(s.takeGeneration(), s.outer, mls.CommitOptions{})))
	s.deliverCommitToKorvel(s.outerPeer.runOperation("create_commit", payload{}).parseMessage())
}

// joinWithKeyPackage has another user add the virtual client. Both devices open the Welcome.
func (s *siblingPair) joinWithKeyPackage(keyPackage *mls.KeyPackage) {
	inviter := requireValue(mls.CreateGroup(nil, mls.CreateOptions{Suite: suite, GroupID: []byte("outer"), Leaf: newLeafOptions()}))
	addition := requireValue(inviter.Commit(mls.CommitOptions{Proposals: []*mls.Proposal{mls.NewAddProposal(keyPackage)}}))
	s.outer = requireValue(requireValue(s.keyring.OpenWelcome(addition.Welcome)).Join(addition.Group.Tree())).Group
	s.outerPeer.runOperation("join_group", buildWelcomePayload(addition.Welcome, addition.Group.Tree()))
	s.checkAgreement()
}

func (s *siblingPair) joinWithKorvelKeyPackage() {
	batch := requireValue(s.keyring.CreateKeyPackages(s.takeGeneration(), virtualclient.KeyPackageOptions{Count: 1}))
	s.outerPeer.runOperation("process_upload", payload{Data: s.convertUpload(batch.Upload, func(info []byte) []byte { return info[:len(info)-1] })})
	s.joinWithKeyPackage(batch.KeyPackages[0])
}

// convertUpload rewrites the only KeyPackageInfo of a KeyPackageUpload. OpenMLS
// lacks its last field, the extension list, which is one zero byte here.
func (s *siblingPair) convertUpload(upload []byte, convertInfo func([]byte) []byte) []byte {
	const leafAndGenerationSize = 8
	var epochID, position, info []byte
	input := cryptobyte.String(upload)
	if !wire.ReadVector(&input, &epochID) || !input.ReadBytes(&position, leafAndGenerationSize) || !wire.ReadVector(&input, &info) {
		s.t.Fatalf("malformed KeyPackageUpload %x", upload)
	}
	return wire.AppendVector(append(wire.AppendVector(nil, epochID), position...), convertInfo(info))
}

func TestSiblingDerivesKeyPackageOfKorvel(t *testing.T) {
	s := startSiblingPair(t)
	s.joinWithKorvelKeyPackage()
	s.exchangeCommits()
}

func TestSiblingDerivesKeyPackageOfOpenMLS(t *testing.T) {
	s := startSiblingPair(t)
	created := s.outerPeer.runOperation("create_key_package", payload{})
	if err := s.keyring.ProcessKeyPackageUpload(created.Data); !errors.Is(err, virtualclient.ErrMalformed) {
		t.Fatalf("unconverted upload: error is %v, expected ErrMalformed", err)
	}
	requireNoError(t, s.keyring.ProcessKeyPackageUpload(s.convertUpload(created.Data, func(info []byte) []byte { return append(info, 0) })))
	s.joinWithKeyPackage(created.parseMessage().KeyPackage)
	s.exchangeCommits()
}

func TestSiblingDerivesGroupCreatedByKorvel(t *testing.T) {
	s := startSiblingPair(t)
	s.outer = requireValue(s.keyring.CreateGroup(s.takeGeneration(), []byte("outer"), nil)).Group
	s.outerPeer.runOperation("join_group", s.exportGroupInfo())
	s.exchangeCommits()
}

func TestSiblingDerivesGroupCreatedByOpenMLS(t *testing.T) {
	s := startSiblingPair(t)
	s.outerPeer.runOperation("create_group", payload{Data: []byte("outer")})
	exported := s.outerPeer.runOperation("export_group_info", payload{})
	info := exported.parseMessage().GroupInfo
	public := requireValue(mls.NewPublicGroup(nil, info, requireValue(mls.ParseTree(nil, &info.Context, exported.Tree))))
	s.outer = requireValue(s.keyring.JoinCreatedGroup(public)).Group
	s.exchangeCommits()
}

func TestSiblingFollowsResync(t *testing.T) {
	s := startSiblingPair(t)
	s.joinWithKorvelKeyPackage()
	public := requireValue(mls.NewPublicGroup(nil, s.exportGroupInfo().parseMessage().GroupInfo, s.outer.Tree()))
	s.deliverKorvelCommit(requireValue(s.keyring.Resync(s.takeGeneration(), public, s.outer.OwnIndex())))
	s.deliverCommitToKorvel(s.outerPeer.runOperation("join_externally", s.exportGroupInfo()).parseMessage())
	s.exchangeCommits()
}

func TestSiblingFollowsNewDerivationEpochs(t *testing.T) {
	s := startSiblingPair(t)
	s.joinWithKorvelKeyPackage()
	transition := requireValue(s.inner.Commit(virtualclient.InnerChange{}))
	s.innerPeer.runOperation("process_message", payload{Message: transition.Commit.Marshal()})
	s.adoptEpoch(transition)
	s.exchangeCommits()

	newEpochAction, _ := requireValue(mls.ParseComponents(transition.Commit.Public.AuthenticatedData)).Find(virtualclient.ComponentID)
	commit := s.innerPeer.runOperation("create_commit", payload{Data: newEpochAction})
	s.adoptEpoch(requireValue(s.inner.ProcessCommit(commit.parseMessage())))
	s.exchangeCommits()
}

func TestSiblingsDetectAndReadCollidingMessages(t *testing.T) {
	s := startSiblingPair(t)
	s.joinWithKorvelKeyPackage()
	s.exchangeCommits()
	fromOpenMLS := s.outerPeer.runOperation("encrypt_message", payload{Data: []byte("from OpenMLS")})
	group, fromKorvel, err := s.keyring.Encrypt(s.outer, []byte("from Korvel"), nil)
	requireNoError(t, err)
	s.requireEqual("generation ID", fromOpenMLS.Data, fromKorvel.GenerationID)
	s.requireEqual("plaintext", s.outerPeer.runOperation("process_message", payload{Message: fromKorvel.Message.Marshal()}).Data, []byte("from Korvel"))
	_, decrypted, err := group.Decrypt(fromOpenMLS.parseMessage())
	requireNoError(t, err)
	s.requireEqual("plaintext", []byte("from OpenMLS"), decrypted.Plaintext)
}
