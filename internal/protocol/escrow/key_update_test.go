package escrow

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/mls"
)

func TestKeyUpdateNeedsTheServicesSignatureAndAnEviction(t *testing.T) {
	serviceSeed, memberSeed := bytes.Repeat([]byte{1}, ed25519.SeedSize), bytes.Repeat([]byte{2}, ed25519.SeedSize)
	sender := mls.ExternalSender{SignatureKey: suite.DeriveSigningKey(serviceSeed).Public, Credential: mls.NewBasicCredential(nil)}
	group := &mls.GroupContext{GroupID: []byte("group"), Extensions: mls.Extensions{mls.NewExternalSendersExtension(sender)}}
	for name, test := range map[string]struct {
		seed               []byte
		groupID, user      string
		expectedKey        string
		expectedFirstEpoch uint64
	}{
		"valid":              {serviceSeed, "group", "kofi", "new", 9},
		"signed by a member": {memberSeed, "group", "kofi", "old", 3},
		"another group":      {serviceSeed, "other", "kofi", "old", 3},
		"no eviction":        {serviceSeed, "group", "mallory", "old", 3},
	} {
		keys := []*escrowpb.UserKey{{User: test.user, EscrowKey: []byte("new")}}
		data, err := SignKeyUpdate(&escrowpb.KeyUpdate{GroupId: []byte(test.groupID), Keys: keys}, test.seed)
		if err != nil {
			t.Fatal(err)
		}
		evictions := Evictions{"kofi": {User: "kofi", FallbackKey: []byte("old"), FirstEpoch: 3}}
		evictions.ApplyCommit(group, &mls.CommitSummary{AuthenticatedData: data}, 9)
		if kofi := evictions["kofi"]; len(evictions) != 1 || string(kofi.FallbackKey) != test.expectedKey || kofi.FirstEpoch != test.expectedFirstEpoch {
			t.Errorf("%s: the evictions are %v, expected one with key %q from epoch %d", name, evictions, test.expectedKey, test.expectedFirstEpoch)
		}
	}
}
