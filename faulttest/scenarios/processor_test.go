//go:build faulttest

package scenarios

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

var processorSettings = []string{"GODEBUG=", "GODEBUG=cpu.avx512f=off", "GODEBUG=cpu.avx2=off"}

// Nodes and devices with three implementations of the curves share one group through a revocation.
func TestHeldMixedProcessorsShareGroup(t *testing.T) {
	c := createCluster(t, clusterOptions{})
	selectProgram := func(index int) program {
		return program{path: c.korvel.path, environment: []string{processorSettings[index%len(processorSettings)]}}
	}
	for id := 1; id <= nodeCount; id++ {
		c.nodes = append(c.nodes, c.launchNode(selectProgram(id), id))
	}
	c.waitUntilHealthy(c.korvel)
	var users []string
	for index := range 12 {
		users = append(users, fmt.Sprint("user", index))
		phone := c.enrolUser(users[index], "phone")
		phone.linkDevice("laptop").closeDevice()
		phone.closeDevice()
	}
	group := c.requireDevice(selectProgram(0), "user0-phone", append([]string{"create"}, users[1:]...)...)
	for index, user := range users {
		c.requireDevice(selectProgram(index), user+"-phone", "revoke", "laptop")
		c.requireDevice(selectProgram(index), user+"-phone", "send", group, "greeting")
	}
	for index, user := range users {
		output := c.requireDevice(selectProgram(index), user+"-phone", "receive")
		if strings.Count(output, "greeting") != len(users)-1 || strings.Contains(output, "gap") {
			t.Errorf("%s received:\n%s", user, output)
		}
	}
}

// listTorsionEncodings returns canonical and non-canonical encodings of the points of small order.
func listTorsionEncodings() (encodings [][]byte) {
	minusOne := edwards25519.NewScalar()
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	minusOne.Negate(one)
	for len(encodings) < 8 {
		if point, err := new(edwards25519.Point).SetBytes(generateSecret()); err == nil {
			encoded := point.Add(point, new(edwards25519.Point).ScalarMult(minusOne, point)).Bytes()
			if !slices.ContainsFunc(encodings, func(known []byte) bool { return bytes.Equal(known, encoded) }) {
				encodings = append(encodings, encoded)
			}
		}
	}
	for _, lowByte := range []byte{0xed, 0xee} {
		encodings = append(encodings, slices.Concat([]byte{lowByte}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for _, encoded := range encodings {
		encodings = append(encodings, append(slices.Clone(encoded[:31]), encoded[31]^0x80))
	}
	return encodings
}

// Each implementation agrees with the standard library under concurrency, signals and garbage collection.
func TestHeldCurvesMatchStandardLibrary(t *testing.T) {
	if os.Getenv("CURVE_CHILD") == "" {
		for _, setting := range processorSettings {
			child := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), setting, "CURVE_CHILD=1")
			output, err := child.CombinedOutput()
			t.Logf("%s: %s", setting, output)
			harness.ExpectSuccess(t, setting, err)
		}
		return
	}
	suite, torsion, deadline := ciphersuite.Default(), listTorsionEncodings(), time.Now().Add(10*time.Second)
	var verifiedCount, acceptedCount, exchangeCount atomic.Int64
	var workers sync.WaitGroup
	workers.Go(func() {
		for index := 0; time.Now().Before(deadline); index++ {
			_ = syscall.Kill(os.Getpid(), syscall.SIGURG)
			if time.Sleep(50 * time.Microsecond); index%200 == 0 {
				runtime.GC()
			}
		}
	})
	for range 8 {
		workers.Go(func() {
			for round := 0; time.Now().Before(deadline) && !t.Failed(); round++ {
				seed, content := generateSecret(), generateSecret()
				key, message := suite.DeriveSigningKey(seed), wire.AppendVector(wire.AppendVector(nil, []byte("MLS 1.0 label")), content)
				signature, _ := suite.SignWithLabel(key, "label", content)
				if !bytes.Equal(signature, ed25519.Sign(ed25519.NewKeyFromSeed(seed), message)) {
					t.Errorf("signatures differ for seed %x", seed)
				}
				compareVerification := func(public, signature []byte) {
					isValid := ed25519.Verify(public, message, signature)
					if verifiedCount.Add(1); isValid {
						acceptedCount.Add(1)
					}
					if isValid != (suite.VerifyWithLabel(public, "label", content, signature) == nil) {
						t.Errorf("verification differs for key %x and signature %x", public, signature)
					}
				}
				compareVerification(key.Public, signature)
				for _, commitment := range torsion {
					compareVerification(torsion[round%len(torsion)], slices.Concat(commitment, make([]byte, 32)))
				}
				secrets := make([][]byte, 1+round%19)
				for index := range secrets {
					secrets[index] = generateSecret()
				}
				pairs := suite.DeriveKeyPairs(secrets)
				var recipients []ciphersuite.Recipient
				for _, pair := range pairs {
					if private, _ := ecdh.X25519().NewPrivateKey(pair.Private); !bytes.Equal(private.PublicKey().Bytes(), pair.Public) {
						t.Errorf("public keys differ for private key %x", pair.Private)
					}
					recipients = append(recipients, ciphersuite.Recipient{PublicKey: pair.Public, Plaintext: content})
				}
				ciphertexts, err := suite.EncryptBatchWithLabel("label", nil, recipients)
				harness.ExpectSuccess(t, "encrypt", err)
				for index, ciphertext := range ciphertexts {
					_, err := suite.DecryptWithLabel(pairs[index], "label", nil, ciphertext)
					harness.ExpectSuccess(t, "decrypt", err)
					exchangeCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d verifications (%d accepted), %d key pairs and HPKE round trips", verifiedCount.Load(), acceptedCount.Load(), exchangeCount.Load())
}
