package mls

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// requireValue returns value, and fails the test by a panic if err is not nil.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testReporter is the part of testing.TB that rapid.T also has.
type testReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t testReporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireError(t testReporter, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func requireEqualBytes(t testReporter, name string, actual, expected []byte) {
	t.Helper()
	if !bytes.Equal(actual, expected) {
		t.Fatalf("%s is %.80x, expected %.80x", name, actual, expected)
	}
}

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode([]byte{}, text)
	return err
}

// vectorCase is a JSON object of a test vector file.
type vectorCase map[string]json.RawMessage

func decodeField[T any](v vectorCase, name string) (value T) {
	if err := json.Unmarshal(v[name], &value); err != nil {
		panic("test vector field " + name + ": " + err.Error())
	}
	return value
}

func (v vectorCase) getBytes(name string) []byte      { return decodeField[hexBytes](v, name) }
func (v vectorCase) getUint32(name string) uint32     { return decodeField[uint32](v, name) }
func (v vectorCase) getList(name string) []vectorCase { return decodeField[[]vectorCase](v, name) }
func (v vectorCase) getMessage(name string) *Message {
	return requireValue(ParseMessage(v.getBytes(name)))
}

func (v vectorCase) getSuite() *ciphersuite.Suite {
	return requireValue(ciphersuite.Lookup(decodeField[ciphersuite.ID](v, "cipher_suite")))
}

func (v vectorCase) getTree(name string) *Tree {
	return requireValue(decodeTree(&defaultConfig, v.getSuite(), v.getBytes(name)))
}

func (v vectorCase) requireField(t *testing.T, name string, actual []byte) {
	t.Helper()
	requireEqualBytes(t, name, actual, v.getBytes(name))
}

// runVectors runs checkCase on every case of one file of the MLS working group's vectors.
func runVectors(t *testing.T, fileName string, checkCase func(*testing.T, vectorCase)) {
	directory := os.Getenv("MLS_TEST_VECTORS")
	if directory == "" {
		t.Skip("set MLS_TEST_VECTORS to the test-vectors directory of github.com/mlswg/mls-implementations at commit 66e31c5")
	}
	t.Parallel()
	data, err := os.ReadFile(filepath.Join(directory, fileName))
	requireNoError(t, err)
	var cases []vectorCase
	requireNoError(t, json.Unmarshal(data, &cases))
	if len(cases) == 0 {
		t.Fatalf("%s has no cases", fileName)
	}
	for index, vector := range cases {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			t.Parallel()
			checkCase(t, vector)
		})
	}
}

func TestVectorsDeserialization(t *testing.T) {
	runVectors(t, "deserialization.json", func(t *testing.T, v vectorCase) {
		input, length := cryptobyte.String(v.getBytes("vlbytes_header")), 0
		if !wire.ReadVarint(&input, &length) || !input.Empty() || length != int(v.getUint32("length")) {
			t.Fatalf("length is %d, expected %d", length, v.getUint32("length"))
		}
	})
}

func TestVectorsMessages(t *testing.T) {
	runVectors(t, "messages.json", func(t *testing.T, v vectorCase) {
		for _, name := range []string{
			"mls_welcome", "mls_group_info", "mls_key_package", "private_message",
			"public_message_application", "public_message_proposal", "public_message_commit",
		} {
			v.requireField(t, name, v.getMessage(name).Marshal())
		}
		for index, name := range []string{"add", "update", "remove", "pre_shared_key", "re_init", "external_init", "group_context_extensions"} {
			encoded := append(wire.AppendUint16(nil, ProposalType(index+1)), v.getBytes(name+"_proposal")...)
			requireEqualBytes(t, name, requireValue(ParseProposal(encoded)).Marshal(), encoded)
		}
		v.requireField(t, "commit", requireValue(ParseCommit(v.getBytes("commit"))).Marshal())
		v.requireField(t, "group_secrets",
			requireValue(wire.Parse("GroupSecrets", v.getBytes("group_secrets"), readGroupSecrets)).marshal())
		tree := requireValue(decodeTree(&defaultConfig, ciphersuite.Default(), v.getBytes("ratchet_tree")))
		v.requireField(t, "ratchet_tree", requireValue(tree.Marshal()))
	})
}

func TestVectorsWelcome(t *testing.T) {
	runVectors(t, "welcome.json", func(t *testing.T, v vectorCase) {
		opened := requireValue(OpenWelcome(v.getMessage("welcome").Welcome, v.getMessage("key_package").KeyPackage.Ref(), KeyPair{Private: v.getBytes("init_priv")}, nil))
		info := opened.GroupInfo
		requireNoError(t, v.getSuite().VerifyWithLabel(v.getBytes("signer_pub"), "GroupInfoTBS", info.marshalTBS(), info.Signature))
		schedule := deriveKeySchedule(&info.Context, opened.memberSecret)
		requireNoError(t, schedule.verifyConfirmationTag(&info.Context, info.ConfirmationTag))
	})
}

func TestVectorsPassiveClient(t *testing.T) {
	for _, name := range []string{"welcome", "handling-commit", "random"} {
		t.Run(name, func(t *testing.T) { runVectors(t, "passive-client-"+name+".json", checkPassiveClient) })
	}
}

func checkPassiveClient(t *testing.T, v vectorCase) {
	externalPSKs, resumptionPSKs := map[string][]byte{}, map[uint64][]byte{}
	for _, psk := range v.getList("external_psks") {
		externalPSKs[string(psk.getBytes("psk_id"))] = psk.getBytes("psk")
	}
	lookup := func(id *PreSharedKeyID) []byte {
		if id.Type == PSKResumption {
			return resumptionPSKs[id.Epoch]
		}
		return externalPSKs[string(id.ID)]
	}
	keyPackage := v.getMessage("key_package").KeyPackage
	requireEqualBytes(t, "init_key", requireValue(v.getSuite().DerivePublicKey(v.getBytes("init_priv"))), keyPackage.InitKey)
	opened := requireValue(OpenWelcome(v.getMessage("welcome").Welcome, keyPackage.Ref(), KeyPair{Private: v.getBytes("init_priv")}, lookup))
	var tree *Tree
	if data := v.getBytes("ratchet_tree"); data != nil {
		tree = requireValue(ParseTree(nil, &opened.GroupInfo.Context, data))
	}
	group, err := opened.Join(nil, tree, KeyPair{Private: v.getBytes("encryption_priv")}, KeyPair{Private: v.getBytes("signature_priv")})
	requireNoError(t, err)
	requireEqualBytes(t, "own leaf", requireValue(group.OwnLeaf()).Marshal(), keyPackage.Leaf.Marshal())
	v.requireField(t, "initial_epoch_authenticator", group.EpochAuthenticator())
	for _, epoch := range v.getList("epochs") {
		resumptionPSKs[group.Epoch()] = group.ResumptionPSK()
		options := ProcessOptions{PSKs: lookup}
		for _, encoded := range decodeField[[]hexBytes](epoch, "proposals") {
			options.Proposals = append(options.Proposals, requireValue(ParseMessage(encoded)))
		}
		group, _, err = group.ProcessCommit(epoch.getMessage("commit"), options)
		requireNoError(t, err)
		epoch.requireField(t, "epoch_authenticator", group.EpochAuthenticator())
	}
}
