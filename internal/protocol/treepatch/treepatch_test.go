package treepatch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A leaf has leafBytes, of which a replacement changes the first keyBytes and the last signatureBytes.
const leafBytes, keyBytes, signatureBytes = 400, 32, 92

// generateTrees returns incompressible leaves, and a copy in which each replacementInterval-th is replaced.
func generateTrees(leafCount, replacementInterval int) (base, next []byte) {
	random := rand.NewChaCha8([32]byte{1})
	base = make([]byte, leafCount*leafBytes)
	_, _ = random.Read(base) // It cannot fail.
	next = bytes.Clone(base)
	for start := 0; start < len(next); start += replacementInterval * leafBytes {
		_, _ = random.Read(next[start:][:keyBytes])
		_, _ = random.Read(next[start+leafBytes-signatureBytes:][:signatureBytes])
	}
	return base, append([]byte("a parent node"), next...)
}

func TestPatchHoldsLittleMoreThanTheChangedBytes(t *testing.T) {
	for _, leafCount := range []int{MinMemberCount, 60, 240, 980, 5000, korvelv1.MaxGroupMembers} {
		for _, interval := range []int{1, leafCount} {
			base, next := generateTrees(leafCount, interval)
			patch, err := Encode(next, base)
			maxBytes := 100 + leafCount + leafCount/interval*(keyBytes+signatureBytes+10)
			if err != nil || len(patch) > maxBytes {
				t.Errorf("%d leaves, interval %d: %d bytes and error %v, expected at most %d bytes",
					leafCount, interval, len(patch), err, maxBytes)
			}
			if decoded, err := Decode(patch, base); err != nil || !bytes.Equal(decoded, next) {
				t.Errorf("%d leaves, interval %d: Decode returned other bytes and error %v", leafCount, interval, err)
			}
		}
	}
}

func TestDecodeRefusesAnotherDictionaryAndAnOversizedTree(t *testing.T) {
	base, next := generateTrees(20, 20)
	for name, tree := range map[string][]byte{"dictionary": next, "size": make([]byte, korvelv1.MaxFrameBytes+1)} {
		patch, err := Encode(tree, base)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Decode(patch, make([]byte, len(base))); err == nil {
			t.Errorf("Decode accepted a wrong %s", name)
		}
	}
}

func BenchmarkPatch(b *testing.B) {
	for _, leafCount := range []int{MinMemberCount, 60, 500, 2000, 5000} {
		base, next := generateTrees(leafCount, leafCount)
		patch, err := Encode(next, base)
		for name, run := range map[string]func() ([]byte, error){
			"encode": func() ([]byte, error) { return Encode(next, base) },
			"decode": func() ([]byte, error) { return Decode(patch, base) },
		} {
			b.Run(fmt.Sprintf("%s/leaves=%d", name, leafCount), func(b *testing.B) {
				for b.Loop() {
					if _, err = run(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
