//go:build interop

package interop

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const testTimeout = 3 * time.Minute

// testService is a running cluster and the ID of the group under test.
type testService struct {
	t       *testing.T
	ctx     context.Context
	cluster *localcluster.Cluster
	client  *transport.Client
	groupID engine.GroupID
}

func startService(t *testing.T) *testService {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster := requireValue(localcluster.Start(ctx, localcluster.Options{}))
	t.Cleanup(func() { requireNoError(t, cluster.Close()) })
	client := transport.Dial(transport.Config{Addresses: cluster.ClientAddresses(), TLS: cluster.ClientTLSConfig()})
	t.Cleanup(client.Close)
	return &testService{t, ctx, cluster, client, engine.NewGroupID()}
}

// bridge carries the bytes of one of a peer's groups through the public API.
type bridge struct {
	*testService
	peer    *peer
	session *transport.Session
	// cursor is the sequence of the last record that the peer has processed.
	cursor       uint64
	ownSequences []uint64
}

func (s *testService) signInFor(
	user string, action korvelv1.SignIn_Action, deviceKey []byte, revocationCount uint64,
) *korvelv1.SignIn {
	signIn := &korvelv1.SignIn{Salt: suite.RandomSecret()[:16], RevocationCount: revocationCount}
	signIn.IdToken = requireValue(s.cluster.SignIn(user)(s.ctx, korvelv1.ComputeSignInNonce(action, deviceKey, revocationCount, signIn.Salt)))
	return signIn
}

// startBridge enrols the user whose name is implementation, with a credential that certifies the
// peer's signing key.
func (s *testService) startBridge(implementation string) *bridge {
	deviceKey := ed25519.NewKeyFromSeed(suite.RandomSecret())
	b := &bridge{
		testService: s, peer: startPeer(s.t, implementation),
		session: s.client.OpenSession(implementation, deviceKey, transport.Handler{}),
	}
	creation := requireValue(virtualclient.CreateInnerGroup(suite.RandomSecret()[:16], deviceKey))
	records := b.callService(&korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: &korvelv1.EnrolRequest{
		SignIn: s.signInFor(implementation, korvelv1.SignIn_ENROL, deviceKey[ed25519.SeedSize:], 0), DeviceName: "bridge",
		GroupInfo: creation.GroupInfo.Marshal(), Tree: requireValue(creation.Inner.Group().Tree().Marshal()),
		Credential: &korvelv1.CredentialRequest{EpochId: creation.Epoch.ID(), SigningKey: b.peer.SigningPublicKey},
	}}}).GetAccount().GetRecords()
	b.peer.Credential = records[len(records)-1].Credential
	b.session.Reauthenticate()
	return b
}

func (b *bridge) callService(request *korvelv1.Request) *korvelv1.Response {
	b.t.Helper()
	request.GroupId = b.groupID[:]
	result, err := b.session.Call(b.ctx, request)
	if err != nil || result.GetCommit().GetConflict() != nil {
		b.t.Fatalf("%s: %T: %v, %v", b.peer.implementation, request.Body, result, err)
	}
	b.ownSequences = append(b.ownSequences, max(result.GetCommit().GetSequence(), result.GetSend().GetSequence()))
	return result
}

func (b *bridge) uploadKeyPackage() {
	keyPackage := b.peer.runOperation("create_key_package", payload{}).parseMessage().KeyPackage
	b.callService(&korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{
		UploadKeyPackages: &korvelv1.UploadKeyPackagesRequest{KeyPackages: [][]byte{keyPackage.Marshal()}},
	}})
}

func (b *bridge) createGroup() {
	extensions := mls.Extensions{
		{Type: mls.ExtensionExternalSenders, Data: requireValue(b.session.WaitForHello(b.ctx)).ExternalSenders},
	}
	b.peer.runOperation("create_group", payload{Data: b.groupID[:], GroupExtensions: extensions.Marshal()})
	exported := b.peer.runOperation("export_group_info", payload{})
	b.callService(&korvelv1.Request{Body: &korvelv1.Request_CreateGroup{
		CreateGroup: &korvelv1.CreateGroupRequest{GroupInfo: exported.parseMessage().GroupInfo.Marshal(), Tree: exported.Tree},
	}})
	b.cursor = 1
}

func (b *bridge) joinGroup() {
	join := b.callService(&korvelv1.Request{Body: &korvelv1.Request_GetJoin{GetJoin: &korvelv1.GetJoinRequest{}}}).GetJoin()
	if join.Kind == korvelv1.GetJoinResponse_CREATION {
		join.Message = wrapGroupInfo(join.GroupInfo)
	}
	b.peer.runOperation("join_group", payload{Message: join.Message, Tree: join.Tree})
	b.cursor = join.Sequence
}

func wrapGroupInfo(groupInfo []byte) []byte {
	return (&mls.Message{GroupInfo: requireValue(mls.ParseGroupInfo(groupInfo))}).Marshal()
}

// resyncGroup replaces the user's leaf by an external commit, without reading the log.
func (b *bridge) resyncGroup() {
	current := b.callService(&korvelv1.Request{Body: &korvelv1.Request_GetGroupInfo{GetGroupInfo: &korvelv1.GetGroupInfoRequest{}}}).GetGroupInfo()
	b.cursor = current.HeadSequence
	b.publishCommit(b.peer.runOperation("join_externally", payload{Message: wrapGroupInfo(current.GroupInfo), Tree: current.Tree}))
}

// addMember claims a KeyPackage of user and has the peer commit it.
func (b *bridge) addMember(user string) {
	claim := b.callService(&korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{
		ClaimKeyPackage: &korvelv1.ClaimKeyPackageRequest{User: user, ClaimId: suite.RandomSecret()[:16]},
	}}).GetKeyPackage()
	b.submitCommit(payload{Message: (&mls.Message{KeyPackage: requireValue(mls.ParseKeyPackage(claim.KeyPackage))}).Marshal()})
}

func (b *bridge) submitCommit(arguments payload) {
	b.processLog()
	b.publishCommit(b.peer.runOperation("create_commit", arguments))
}

func (b *bridge) exportGroupInfo() []byte {
	return b.peer.runOperation("export_group_info", payload{}).parseMessage().GroupInfo.Marshal()
}

func (b *bridge) publishCommit(commit response) {
	b.callService(&korvelv1.Request{Body: &korvelv1.Request_Commit{
		Commit: &korvelv1.CommitRequest{Commit: commit.Message, Welcome: commit.Welcome, GroupInfo: b.exportGroupInfo(), AfterSequence: b.cursor},
	}})
}

func (b *bridge) buildSendRequest(text string) *korvelv1.Request {
	encrypted := b.peer.runOperation("encrypt_message", payload{Data: []byte(text)})
	send := &korvelv1.SendRequest{Message: encrypted.Message, GenerationId: encrypted.Data, AfterSequence: b.cursor}
	if b.peer.DerivationEpoch == nil {
		send.GenerationId = suite.RandomSecret() // The peer has no sibling with which it could collide.
	} else if len(send.GenerationId) == 0 {
		b.t.Fatal("OpenMLS has no generation ID: a sibling must commit after a Welcome")
	}
	return &korvelv1.Request{GroupId: b.groupID[:], Body: &korvelv1.Request_Send{Send: send}}
}

// sendMessage returns the number of times that the group was sealed.
func (b *bridge) sendMessage(text string) (refusalCount int) {
	for ; ; refusalCount++ {
		request := b.buildSendRequest(text)
		if _, err := b.session.Call(b.ctx, request); korvelv1.GetErrorCode(err) != korvelv1.Error_GROUP_SEALED {
			b.callService(request) // A retry has the same result.
			return refusalCount
		}
		b.awaitUnseal()
	}
}

// awaitUnseal waits for the refresh, or commits the eviction. It discards the messages that precede it.
func (b *bridge) awaitUnseal() {
	for {
		request := &korvelv1.AwaitUnsealRequest{AfterSequence: b.cursor}
		reply := b.callService(&korvelv1.Request{Body: &korvelv1.Request_AwaitUnseal{AwaitUnseal: request}}).GetUnseal()
		if reply.CommitRequired {
			b.submitCommit(payload{})
		} else if !reply.Sealed {
			b.processLog()
			return
		}
	}
}

func (b *bridge) fetchRecords() []*korvelv1.Record {
	return b.callService(&korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{AfterSequence: b.cursor}}}).GetFetch().Records
}

// replacesUser reports whether record is a commit with a Replacement of user.
func replacesUser(record *korvelv1.Record, user string) bool {
	return len(record.Welcome) > 0 && slices.ContainsFunc(requireValue(mls.ParseMessage(record.Body)).Public.Commit.Proposals,
		func(entry mls.ProposalOrRef) bool {
			return entry.Proposal != nil && entry.Proposal.Type == mls.ProposalAdd &&
				pendingchange.ReadUser(entry.Proposal.KeyPackage.Leaf) == user
		})
}

// processLog passes the new records of other devices to the peer and returns the plaintexts.
func (b *bridge) processLog() (plaintexts []string) {
	b.t.Helper()
	for _, record := range b.fetchRecords() {
		if b.cursor = record.Sequence; slices.Contains(b.ownSequences, record.Sequence) {
			continue
		} else if b.peer.DerivationEpoch != nil && replacesUser(record, "kofi") {
			request := &korvelv1.GetJoinRequest{MinSequence: record.Sequence}
			join := b.callService(&korvelv1.Request{Body: &korvelv1.Request_GetJoin{GetJoin: request}}).GetJoin()
			b.peer.runOperation("follow_replacement", payload{Message: join.Message, Tree: join.Tree})
			continue
		}
		for _, message := range slices.Concat(record.Proposals, [][]byte{record.Body}) {
			if plaintext := b.peer.runOperation("process_message", payload{Message: message}).Data; len(plaintext) > 0 {
				plaintexts = append(plaintexts, string(plaintext))
			}
		}
	}
	return plaintexts
}
