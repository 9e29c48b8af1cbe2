package curve25519

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"
)

func listImplementations() []implementation {
	return slices.Compact([]implementation{portable{}, selected})
}

func decodeHex(text string) []byte {
	decoded, _ := hex.DecodeString(text)
	return decoded
}

// generateInput returns Size bytes, often with the long runs of equal bits that exercise carries.
func generateInput(random *rand.Rand) []byte {
	input, fill, randomBytePercent := make([]byte, Size), byte(-random.IntN(2)), []int{0, 5, 30, 100, 100}[random.IntN(5)]
	for i := range input {
		if input[i] = fill; random.IntN(100) < randomBytePercent {
			input[i] = byte(random.Uint32())
		}
	}
	return input
}

// listBoundaryEncodings returns the integers near 0 and near p, with and without bit 255.
func listBoundaryEncodings() (encodings [][]byte) {
	for offset := range 22 {
		for _, topBit := range []int{0, 0x80} {
			encodings = append(encodings,
				decodeHex(fmt.Sprintf("%02x%s%02x", offset, strings.Repeat("00", 30), topBit)),
				decodeHex(fmt.Sprintf("%02x%s%02x", 0xff-offset, strings.Repeat("ff", 30), 0x7f|topBit)))
		}
	}
	return encodings
}

func checkPublicKeyMatch(t *testing.T, candidate implementation, scalars, publicKeys [][]byte) {
	t.Helper()
	if !candidate.matchPublicKeys(scalars, publicKeys) {
		t.Fatalf("%T: scalars %x do not match their public keys", candidate, scalars)
	}
	if len(scalars) == 0 {
		return
	}
	index, bit := int(publicKeys[0][0])%len(scalars), publicKeys[0][1]%255
	modified := slices.Clone(publicKeys)
	modified[index] = bytes.Clone(modified[index])
	if modified[index][bit/8] ^= 1 << (bit % 8); candidate.matchPublicKeys(scalars, modified) {
		t.Fatalf("%T: scalars %x match after inverting bit %d of public key %d", candidate, scalars, bit, index)
	}
}

func checkX25519(t *testing.T, scalars, points [][]byte) {
	t.Helper()
	for _, candidate := range listImplementations() {
		publicKeys, secrets := allocateResults(len(scalars)), allocateResults(len(scalars))
		candidate.derivePublicKeys(publicKeys, scalars)
		candidate.computeSharedSecrets(secrets, scalars, points)
		checkPublicKeyMatch(t, candidate, scalars, publicKeys)
		for i := range scalars {
			private, _ := ecdh.X25519().NewPrivateKey(scalars[i])
			point, _ := ecdh.X25519().NewPublicKey(points[i])
			expected, err := private.ECDH(point)
			if err != nil {
				expected = make([]byte, Size)
			}
			if !bytes.Equal(publicKeys[i], private.PublicKey().Bytes()) || !bytes.Equal(secrets[i], expected) {
				t.Fatalf("%T, element %d of %d: scalar %x and point %x give public key %x and secret %x, expected %x and %x",
					candidate, i, len(scalars), scalars[i], points[i], publicKeys[i], secrets[i], private.PublicKey().Bytes(), expected)
			}
		}
	}
}

func TestX25519MatchesStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	points := listBoundaryEncodings()
	for range 2000 {
		points = append(points, generateInput(random))
	}
	random.Shuffle(len(points), func(i, j int) { points[i], points[j] = points[j], points[i] })
	for count := 0; len(points) > 0; count = (count + 1) % 20 {
		scalars := make([][]byte, min(count, len(points)))
		for i := range scalars {
			scalars[i] = generateInput(random)
		}
		checkX25519(t, scalars, points)
		points = points[len(scalars):]
	}
}

func checkVerification(t *testing.T, public, message, signature []byte) (isValid bool) {
	t.Helper()
	expected := ed25519.Verify(public, message, signature)
	if Verify(public, message, signature) != expected {
		t.Fatalf("Verify(%x, %x, %x) is not %t", public, message, signature, expected)
	}
	return expected
}

func checkEd25519(t *testing.T, seed, message []byte, flippedBit int) {
	t.Helper()
	private := ed25519.NewKeyFromSeed(seed)
	public, signature := private[Size:], ed25519.Sign(private, message)
	for _, candidate := range listImplementations() {
		if !bytes.Equal(candidate.deriveVerificationKey(seed), public) ||
			!bytes.Equal(candidate.sign(seed, public, message), signature) {
			t.Fatalf("%T: key or signature differs for seed %x and message %x", candidate, seed, message)
		}
	}
	checkVerification(t, public, message, signature)
	modified := slices.Concat(public, signature)
	modified[flippedBit/8%len(modified)] ^= 1 << (flippedBit % 8)
	checkVerification(t, modified[:Size], message, modified[Size:])
}

func TestEd25519MatchesStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for flippedBit := range 8 * 3 * Size {
		checkEd25519(t, generateInput(random), bytes.Repeat(generateInput(random), flippedBit%9), flippedBit)
	}
}

// Ed25519 implementations commonly disagree on points of low order and on
// non-canonical encodings. Here a disagreement would split a group.
func TestVerificationOfDegenerateSignaturesMatchesStandardLibrary(t *testing.T) {
	torsion, err := new(edwards25519.Point).SetBytes(decodeHex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))
	if err != nil {
		t.Fatal(err)
	}
	encodings := slices.DeleteFunc(listBoundaryEncodings(), func(encoding []byte) bool {
		return !slices.Contains([]byte{0, 1, 2, 0xec, 0xed, 0xee}, encoding[0])
	})
	for _, point := range []*edwards25519.Point{edwards25519.NewIdentityPoint(), edwards25519.NewGeneratorPoint()} {
		for range 8 {
			encodings = append(encodings, point.Add(point, torsion).Bytes())
		}
	}
	groupOrder := decodeHex("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	validCount := 0
	for _, public := range encodings {
		for _, commitment := range encodings {
			for _, response := range [][]byte{make([]byte, Size), append([]byte{1}, make([]byte, Size-1)...), groupOrder} {
				if checkVerification(t, public, nil, slices.Concat(commitment, response)) {
					validCount++
				}
			}
		}
	}
	if validCount == 0 {
		t.Fatal("no degenerate signature was valid, so only rejections were compared")
	}
}

func FuzzMatchesStandardLibrary(f *testing.F) {
	f.Add([]byte("scalar"), []byte{9}, uint16(3))
	f.Fuzz(func(t *testing.T, scalar, point []byte, selector uint16) {
		scalar, point = slices.Concat(scalar, make([]byte, Size))[:Size], slices.Concat(point, make([]byte, Size))[:Size]
		count := 1 + int(selector%5)
		checkX25519(t, [][]byte{scalar, point, scalar, point, scalar}[:count], [][]byte{point, scalar, scalar, point, point})
		checkEd25519(t, scalar, point, int(selector))
	})
}

func BenchmarkX25519(b *testing.B) {
	for _, candidate := range listImplementations() {
		for _, count := range []int{1, 2, 4, 8} {
			out, inputs := allocateResults(count), slices.Repeat([][]byte{bytes.Repeat([]byte{9}, Size)}, count)
			b.Run(fmt.Sprintf("%T/public/%d", candidate, count), func(b *testing.B) {
				for b.Loop() {
					candidate.derivePublicKeys(out, inputs)
				}
			})
			b.Run(fmt.Sprintf("%T/shared/%d", candidate, count), func(b *testing.B) {
				for b.Loop() {
					candidate.computeSharedSecrets(out, inputs, inputs)
				}
			})
		}
	}
}
