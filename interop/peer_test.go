//go:build interop

// Package interop tests Korvel against other MLS implementations. Run it with ./run.
package interop

import (
	"encoding/json"
	"os"
	"os/exec"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
)

var suite = ciphersuite.Default()

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	os.Exit(m.Run())
}

// requireValue returns value, and fails the test by a panic if err is not nil.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// payload holds the arguments or results of an operation. Message and Welcome are
// MLSMessages. The operations, with arguments and results, are:
//
//	create_key_package  ()                                 Message; Data = KeyPackageUpload
//	process_upload      (Data = KeyPackageUpload)
//	create_group        (Data = group ID, GroupExtensions)
//	join_group          (Message = Welcome or GroupInfo, Tree)
//	join_externally     (Message = GroupInfo, Tree)        Message
//	create_commit       (Message = KeyPackage, Data = AAD) Message, Welcome
//	process_message     (Message)                          Data = plaintext
//	encrypt_message     (Data = plaintext)                 Message; Data = generation ID
//	export_group_info   ()                                 Message, Tree
//	describe_group      ()                                 Data = epoch authenticator, Members
//	register_epoch      ()                                 Data = epoch ID, SigningSeed
//
// create_commit covers all received proposals and merges the commit at once. Its
// AAD is the SafeAAD item of the virtual_clients component. It removes the
// member whose signature key is RemovedKey.
type payload struct {
	Message, Welcome, Tree, Data, GroupExtensions, RemovedKey []byte `json:",omitempty"`
}

type response struct {
	payload
	Error string
	// Elapsed is the time of the operation alone, without JSON and I/O.
	Elapsed     time.Duration
	SigningSeed []byte
	// Members holds the identity of each leaf's basic credential.
	Members [][]byte
}

// peer is one identity of a peer process. Its exported fields accompany each request.
type peer struct {
	// Group is a name that selects one of the process's groups.
	Group                                     string
	SigningSeed, SigningPublicKey, Credential []byte `json:",omitempty"`
	// DerivationEpoch makes the peer act as a sibling of a virtual client.
	DerivationEpoch, LeafExtensions []byte `json:",omitempty"`

	t              testing.TB
	implementation string
	requests       *json.Encoder
	responses      *json.Decoder
}

// startPeer starts "openmls", "mls-rs" or "ts-mls". Its credential is its public key.
func startPeer(t testing.TB, implementation string) *peer {
	command := exec.CommandContext(t.Context(), os.Getenv("KORVEL_RUST_PEER"), implementation)
	if implementation == "ts-mls" {
		command = exec.CommandContext(t.Context(), "node", "--no-warnings", "typescript/peer.js")
	}
	command.Stderr = os.Stderr
	key := suite.GenerateSigningKey()
	p := &peer{
		SigningSeed: key.Private, SigningPublicKey: key.Public, Credential: key.Public, t: t, implementation: implementation,
		requests: json.NewEncoder(requireValue(command.StdinPipe())), responses: json.NewDecoder(requireValue(command.StdoutPipe())),
	}
	if err := command.Start(); err != nil {
		t.Fatalf("starting %s (interop/run builds the peers): %v", implementation, err)
	}
	// The cancellation of t.Context has killed the process, which is the error of Wait.
	t.Cleanup(func() { _ = command.Wait() })
	return p
}

func (p *peer) tryOperation(operation string, arguments payload) (result response) {
	p.t.Helper()
	requireNoError(p.t, p.requests.Encode(struct {
		Operation string
		peer
		payload
	}{operation, *p, arguments}))
	requireNoError(p.t, p.responses.Decode(&result))
	return result
}

func (p *peer) runOperation(operation string, arguments payload) response {
	p.t.Helper()
	result := p.tryOperation(operation, arguments)
	if result.Error != "" {
		p.t.Fatalf("%s: %s: %s", p.implementation, operation, result.Error)
	}
	return result
}

func (p payload) parseMessage() *mls.Message { return requireValue(mls.ParseMessage(p.Message)) }

func buildWelcomePayload(welcome *mls.Welcome, tree *mls.Tree) payload {
	return payload{Message: (&mls.Message{Welcome: welcome}).Marshal(), Tree: requireValue(tree.Marshal())}
}
