package escrow

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
)

func TestOnlyARebuildAcceptsTheKeyThatTheServiceNames(t *testing.T) {
	buildKey := func(value byte) []byte { return bytes.Repeat([]byte{value}, ed25519.PublicKeySize) }
	evicted, namedKey := &credential.Credential{SigningKey: buildKey(1), EscrowKey: buildKey(2)}, buildKey(3)
	for name, test := range map[string]struct {
		label              string
		namedKey, expected []byte
	}{
		"ordinary commit":          {"", namedKey, evicted.SigningKey},
		"rebuild":                  {RebuildLabel, namedKey, namedKey},
		"rebuild without a key":    {RebuildLabel, nil, evicted.SigningKey},
		"rebuild with the old key": {RebuildLabel, evicted.EscrowKey, evicted.SigningKey},
		"rebuild with a short key": {RebuildLabel, namedKey[1:], evicted.SigningKey},
	} {
		proposal := &mls.VerifiedProposal{AuthenticatedData: BuildProposalItems(test.namedKey).Marshal()}
		key := selectFallbackKey(evicted, proposal, &mls.CommitSummary{AuthenticatedData: []byte(test.label)})
		if !bytes.Equal(key, test.expected) {
			t.Errorf("%s: the fallback key is %x, expected %x", name, key, test.expected)
		}
	}
}
