package servicepb

import "testing"

func TestTheftTimeIsTheEarliestOfSinceAndTheIDs(t *testing.T) {
	digest := make([]byte, changeDigestBytes)
	ids := [][]byte{BuildChangeID(digest, 300), BuildChangeID(digest, 0), BuildChangeID(digest, 200)}
	for sinceUnixMs, expected := range map[int64]int64{100: 100, 400: 200} {
		if actual, err := ResolveTheftTime(sinceUnixMs, ids); actual != expected || err != nil {
			t.Errorf("sinceUnixMs=%d: got %d and error %v, expected %d", sinceUnixMs, actual, err, expected)
		}
	}
}
