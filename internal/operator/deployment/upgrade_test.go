package deployment

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/service/node"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listBlocks(path string) (blocks []*pem.Block) {
	for block, rest := pem.Decode(requireValue(os.ReadFile(path))); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	return blocks
}

// checkRoles expects data nodes 1 and 2, and gateway 3.
func checkRoles(t *testing.T, directory Directory) {
	t.Helper()
	const list, storage = "KORVEL V1 ISSUER LIST", "KORVEL V1 STORAGE KEY"
	for name, expected := range map[string]struct {
		holder     string
		blockTypes []string
	}{
		"node-2":   {"data node 2", []string{"KORVEL V1 ISSUER PRIVATE KEY", "KORVEL V1 SENDER PRIVATE KEY", storage, list}},
		"node-3":   {"gateway 3", []string{list}},
		"operator": {"operator", []string{storage, list}},
	} {
		var blockTypes []string
		for _, block := range listBlocks(directory.joinPath(name, pki.ServiceKeysFile)) {
			blockTypes = append(blockTypes, block.Type)
		}
		holder := requireValue(pki.LoadIdentity(directory.joinPath(name))).Principal.String()
		if holder != expected.holder || !slices.Equal(blockTypes, expected.blockTypes) {
			t.Errorf("%s has the certificate of %s and the blocks %q, expected %q", name, holder, blockTypes, expected)
		}
	}
	client, keys := requireValue(profile.Read(directory.GetProfilePath())), requireValue(directory.GetSecrets().LoadServiceKeys())
	if !keys.List.RootKey.Equal(client.RootKey) || client.CAFile != pki.TrustFile {
		t.Errorf("the profile is %+v, expected root key %x and ca_file %q", client, keys.List.RootKey, pki.TrustFile)
	}
}

func TestEachRoleGetsOnlyItsKeys(t *testing.T) {
	directory := createDirectory(t)
	requireValue(directory.AddNode(Host{Name: "c.example.com", Port: DefaultPort}, true))
	checkRoles(t, directory)
	if err := directory.RenewSecrets(pki.Directory.RotateIssuer); err != nil {
		t.Fatal(err)
	}
	checkRoles(t, directory)
}

// Release 0.3.0 wrote testdata/release-0.3.0 with "cluster create", "add-node --gateway-only" and "rotate-issuer-key".
func TestUpgradeKeepsTheDeploymentAndSeparatesTheKeys(t *testing.T) {
	directory := Directory(filepath.Join(t.TempDir(), "cluster"))
	if err := os.CopyFS(string(directory), os.DirFS("testdata/release-0.3.0")); err != nil {
		t.Fatal(err)
	}
	blocks := listBlocks(directory.joinPath("node-3", pki.ServiceKeysFile))
	getPublicKey := func(index int) ed25519.PublicKey {
		return ed25519.NewKeyFromSeed(blocks[index].Bytes).Public().(ed25519.PublicKey)
	}
	retiredKey, issuerKey, nextKey, senderKey := blocks[0].Bytes, getPublicKey(1), getPublicKey(2), getPublicKey(3)
	_, identityErr := pki.LoadIdentity(directory.joinPath("node-3"))
	_, keysErr := directory.GetSecrets().LoadServiceKeys()
	if !errors.Is(identityErr, pki.ErrNeedsUpgrade) || !errors.Is(keysErr, pki.ErrNeedsUpgrade) {
		t.Errorf("loading the old files returned %v and %v, expected %v", identityErr, keysErr, pki.ErrNeedsUpgrade)
	}
	if err := directory.Upgrade(nil, testTemplate.Archive); err == nil || !strings.Contains(err.Error(), "required_acr") {
		t.Errorf("without a level, Upgrade returned %v", err)
	}
	var signedLists [][]byte
	for range 2 {
		if err := directory.Upgrade([]string{"mfa"}, testTemplate.Archive); err != nil {
			t.Fatal(err)
		}
		checkRoles(t, directory)
		signedLists = append(signedLists, loadNodeSecrets(t, directory, 3).keys.SignedList)
	}
	if !bytes.Equal(signedLists[0], signedLists[1]) {
		t.Error("the second upgrade replaced the keys")
	}
	nodeLevels := requireValue(node.ReadConfig(directory.GetConfigPath(3))).SignIn.RequiredACR
	profileLevels := requireValue(profile.Read(directory.GetProfilePath())).RequiredACR
	if expected := []string{"mfa"}; !slices.Equal(nodeLevels, expected) || !slices.Equal(profileLevels, expected) {
		t.Errorf("required_acr is %q on a node and %q in the profile, expected %q", nodeLevels, profileLevels, expected)
	}
	list := loadNodeSecrets(t, directory, 1).keys.List
	usedKeys := list.ListKeys(credential.KeyRetired, credential.KeyActive)
	if len(usedKeys) != 2 || !bytes.Equal(usedKeys[0], retiredKey) || !usedKeys[1].Equal(issuerKey) || !list.SenderKey.Equal(senderKey) {
		t.Errorf("the list is %x, expected issuer keys %x and %x, and sender key %x", list, retiredKey, issuerKey, senderKey)
	}
	if bytes.Contains(signedLists[0], nextKey) {
		t.Error("the next issuer key that the gateway held is still listed")
	}
}
