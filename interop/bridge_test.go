//go:build interop

package interop

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/localcluster"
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
	groupID device.GroupID
}

func startService(t *testing.T) *testService {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster := requireValue(localcluster.Start(ctx, localcluster.Options{}))
	t.Cleanup(func() { requireNoError(t, cluster.Close()) })
	client := transport.Dial(transport.Config{Addresses: cluster.ClientAddresses(), TLS: cluster.ClientTLSConfig()})
	t.Cleanup(client.Close)
	return &testService{t, ctx, cluster, client, device.NewGroupID()}
}

// bridge connects a peer to the public API. It enrols an account whose credential
// certifies the peer's signing key, and otherwise only carries the peer's bytes.
type bridge struct {
	*testService
	peer    *peer
	session *transport.Session
	// cursor is the sequence of the last record that the peer has processed.
	cursor uint64
}

// startBridge enrols the user whose name is implementation.
func (s *testService) startBridge(implementation string) *bridge {
	deviceKey := ed25519.NewKeyFromSeed(suite.RandomSecret())
	b := &bridge{testService: s, peer: startPeer(s.t, implementation), session: s.client.OpenSession(implementation, deviceKey, transport.Handler{})}
	creation := requireValue(virtualclient.CreateInnerGroup(suite.RandomSecret()[:16], deviceKey))
	signIn := &korvelv1.SignIn{Salt: suite.RandomSecret()[:16]}
	nonce := korvelv1.ComputeSignInNonce(korvelv1.SignIn_ENROL, deviceKey[ed25519.SeedSize:], 0, signIn.Salt)
	signIn.IdToken = requireValue(s.cluster.SignIn(implementation)(s.ctx, nonce))
	records := b.callService(&korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: &korvelv1.EnrolRequest{
		SignIn: signIn, DeviceName: "bridge", GroupInfo: creation.GroupInfo.Marshal(), Tree: requireValue(creation.Inner.Group().Tree().Marshal()),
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
	if err != nil {
		b.t.Fatalf("%s: %T: %v", b.peer.implementation, request.Body, err)
	}
	return result
}

func (b *bridge) uploadKeyPackage() {
	keyPackage := b.peer.runOperation("create_key_package", payload{}).parseMessage().KeyPackage
	b.callService(&korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{
		UploadKeyPackages: &korvelv1.UploadKeyPackagesRequest{KeyPackages: [][]byte{keyPackage.Marshal()}},
	}})
}

func (b *bridge) createGroup() {
	extensions := mls.Extensions{{Type: mls.ExtensionExternalSenders, Data: requireValue(b.session.WaitForHello(b.ctx)).ExternalSenders}}
	b.peer.runOperation("create_group", payload{Data: b.groupID[:], GroupExtensions: extensions.Marshal()})
	exported := b.peer.runOperation("export_group_info", payload{})
	b.callService(&korvelv1.Request{Body: &korvelv1.Request_CreateGroup{
		CreateGroup: &korvelv1.CreateGroupRequest{GroupInfo: exported.parseMessage().GroupInfo.Marshal(), Tree: exported.Tree},
	}})
	b.cursor = 1
}

func (b *bridge) joinGroup() {
	join := b.callService(&korvelv1.Request{Body: &korvelv1.Request_GetJoin{GetJoin: &korvelv1.GetJoinRequest{}}}).GetJoin()
	b.peer.runOperation("join_group", payload{Message: join.Message, Tree: join.Tree})
	b.cursor = join.Sequence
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
	commit := b.peer.runOperation("create_commit", arguments)
	info := b.peer.runOperation("export_group_info", payload{}).parseMessage().GroupInfo
	result := b.callService(&korvelv1.Request{Body: &korvelv1.Request_Commit{
		Commit: &korvelv1.CommitRequest{Commit: commit.Message, Welcome: commit.Welcome, GroupInfo: info.Marshal(), AfterSequence: b.cursor},
	}}).GetCommit()
	if result.Conflict != nil {
		b.t.Fatalf("%s: commit conflicts with epoch %d", b.peer.implementation, result.Conflict.Epoch)
	}
}

// sendMessage uses a random generation ID, because the peer has no siblings.
func (b *bridge) sendMessage(text string) {
	message := b.peer.runOperation("encrypt_message", payload{Data: []byte(text)}).Message
	b.callService(&korvelv1.Request{Body: &korvelv1.Request_Send{
		Send: &korvelv1.SendRequest{Message: message, GenerationId: suite.RandomSecret(), AfterSequence: b.cursor},
	}})
}

// processLog passes the other users' new records to the peer and returns the plaintexts.
func (b *bridge) processLog() (plaintexts []string) {
	b.t.Helper()
	log := b.callService(&korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{AfterSequence: b.cursor}}}).GetFetch()
	for _, record := range log.Records {
		if b.cursor = record.Sequence; record.User == b.peer.implementation {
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
