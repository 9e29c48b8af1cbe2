package pki

import (
	"bytes"
	"encoding/pem"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestNoIssuerKeySignsSoonAfterItIsListed(t *testing.T) {
	path := Directory(t.TempDir()).joinPath(ServiceKeysFile)
	keys, now := requireValue(GenerateServiceKeys()), time.Now()
	firstList := keys.List
	for index := range upcomingKeyCount {
		if err := keys.RotateIssuer(now); err != nil || keys.Save(path) != nil {
			t.Fatalf("rotation %d returned %v", index+1, err)
		}
		keys = requireValue(LoadServiceKeys(path))
		if !getPublicKey(keys.Issuer).Equal(firstList.ListVerifyingKeys()[index+1]) {
			t.Errorf("the first list lacks the key of rotation %d", index+1)
		}
	}
	if err := keys.RotateIssuer(now.Add(minListedDuration - time.Minute)); err == nil {
		t.Error("a key that was listed less than minListedDuration ago became active")
	}
	if err := keys.RotateIssuer(now.Add(minListedDuration)); err != nil || keys.List.Version != upcomingKeyCount+2 {
		t.Errorf("the later rotation returned %v and version %d", err, keys.List.Version)
	}
}

func TestRestoredDirectoryRepeatsARotationWithTheSameKeys(t *testing.T) {
	keys := requireValue(GenerateServiceKeys())
	restored := *keys
	if keys.RotateIssuer(time.Now()) != nil || restored.RotateIssuer(time.Now().Add(time.Hour)) != nil ||
		!bytes.Equal(keys.SignedList, restored.SignedList) {
		t.Error("two copies of the keys rotate to different lists")
	}
}

func TestNodeFileWithoutARetiredKeyOrABlockIsRefused(t *testing.T) {
	path, keys := Directory(t.TempDir()).joinPath(ServiceKeysFile), requireValue(GenerateServiceKeys())
	firstList := keys.SignedList
	if keys.RotateIssuer(time.Now()) != nil || keys.SelectForRole(RoleDataNode).Save(path) != nil {
		t.Fatal("rotating or saving failed")
	}
	var blocks []*pem.Block
	for block, rest := pem.Decode(requireValue(os.ReadFile(path))); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	checkBlocks := func(blocks ...*pem.Block) error {
		var data []byte
		for _, block := range blocks {
			data = append(data, pem.EncodeToMemory(block)...)
		}
		if err := WriteSecretFile(path, data); err != nil {
			t.Fatal(err)
		}
		loaded, err := LoadServiceKeys(path)
		if err != nil {
			return err
		}
		return loaded.CheckRole(RoleDataNode)
	}
	if err := checkBlocks(blocks...); err != nil {
		t.Fatal(err)
	}
	for index, block := range blocks {
		if err := checkBlocks(slices.Delete(slices.Clone(blocks), index, index+1)...); err == nil || !strings.Contains(err.Error(), block.Type) {
			t.Errorf("without block %q, the error is %v", block.Type, err)
		}
	}
	for name, list := range map[string][]byte{
		"without the retired key":  bytes.Replace(keys.SignedList, keys.List.Keys[0].Key, keys.List.Keys[1].Key, 1),
		"from before the rotation": firstList,
	} {
		if checkBlocks(append(slices.Clone(blocks[:len(blocks)-1]), &pem.Block{Type: blockIssuerList, Bytes: list})...) == nil {
			t.Errorf("a list %s is accepted", name)
		}
	}
}

func TestOldCopyOfTheDirectoryCannotUndoADistrust(t *testing.T) {
	keys, err := GenerateServiceKeys()
	if err != nil {
		t.Fatal(err)
	}
	oldCopy, node := *keys, keys.SelectForRole(RoleDataNode)
	if err := keys.DistrustIssuers(time.Now()); err != nil {
		t.Fatal(err)
	}
	updated, err := node.ApplyIssuerUpdate(keys.EncodeIssuerUpdate())
	if err != nil || !updated.Issuer.Equal(keys.Issuer) || bytes.Equal(updated.GetReceiptSecret(), node.GetReceiptSecret()) {
		t.Fatalf("the update returned %v, or has kept the issuer key or the secret of receipts", err)
	}
	for range 2 { // The first list has the node's version, and the second a higher one.
		if err := oldCopy.RotateIssuer(time.Now()); err != nil {
			t.Fatal(err)
		}
		if _, err := updated.ApplyIssuerUpdate(oldCopy.EncodeIssuerUpdate()); err == nil {
			t.Errorf("the node accepts list %d, which trusts the leaked key", oldCopy.List.Version)
		}
	}
}
