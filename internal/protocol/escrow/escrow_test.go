package escrow

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"testing"

	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var testGroupID, testSecret, testKeys = []byte("group"), bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 600)

func TestOnlyAListedDeviceDecryptsADeposit(t *testing.T) {
	publicKey, phone, _ := ed25519.GenerateKey(nil)
	_, laptop, _ := ed25519.GenerateKey(nil)
	lowOrderKey := append([]byte{1}, make([]byte, 31)...)
	recipients := &korvelv1.EscrowRecipients{Keys: ListRecipients(testSecret, "kofi", [][]byte{publicKey, lowOrderKey})}
	request, err := EncryptDeposit(testGroupID, 7, testKeys, recipients)
	if err != nil {
		t.Fatal(err)
	}
	for index, wrappedKey := range request.WrappedKeys {
		deposit := &korvelv1.GetEscrowResponse{MessageKeys: request.MessageKeys, WrappedKey: wrappedKey}
		if keys, err := DecryptDeposit(testGroupID, 7, phone, deposit); bytes.Equal(keys, testKeys) != (index == 0) {
			t.Errorf("wrapped key %d: the phone got error %v, expected success only for index 0", index, err)
		}
		if _, err := DecryptDeposit(testGroupID, 7, laptop, deposit); err == nil {
			t.Errorf("wrapped key %d: an unlisted device decrypted it", index)
		}
		if _, err := DecryptDeposit(testGroupID, 8, phone, deposit); err == nil {
			t.Errorf("wrapped key %d: it was accepted for another epoch", index)
		}
	}
}

func TestOnlyAVerifiedSigningKeyDecryptsTheInnerLayer(t *testing.T) {
	evicted, other := suite.GenerateSigningKey(), suite.GenerateSigningKey()
	lowOrderKey := append([]byte{1}, make([]byte, 31)...)
	ciphertext, userKeys, err := EncryptForUsers(testGroupID, 7, testKeys, [][]byte{nil, lowOrderKey, evicted.Public})
	if err != nil {
		t.Fatal(err)
	}
	for index, userKey := range userKeys {
		keys, err := DecryptForUser(testGroupID, 7, []ciphersuite.KeyPair{other, evicted}, userKey, ciphertext)
		isZero := bytes.Equal(userKey, make([]byte, UserKeyBytes))
		if bytes.Equal(keys, testKeys) != (index == 2) || isZero == (index == 2) {
			t.Errorf("user key %d is %x and gave error %v, expected zeros except for index 2", index, userKey, err)
		}
		other.Public = evicted.Public
		if _, err := DecryptForUser(testGroupID, 7, []ciphersuite.KeyPair{other}, userKey, ciphertext); err == nil {
			t.Errorf("user key %d: another private key decrypted it", index)
		}
	}
}

func TestPaddingIsStableAndHidesTheDeviceCount(t *testing.T) {
	var deviceKeys [][]byte
	for range paddingMultiple {
		publicKey, _, _ := ed25519.GenerateKey(nil)
		deviceKeys = append(deviceKeys, publicKey)
		recipients := ListRecipients(testSecret, "kofi", deviceKeys)
		isStable := slices.EqualFunc(recipients, ListRecipients(testSecret, "kofi", deviceKeys), bytes.Equal)
		slices.SortFunc(recipients, bytes.Compare)
		if count := len(slices.CompactFunc(recipients, bytes.Equal)); count != paddingMultiple || !isStable {
			t.Fatalf("%d devices have %d distinct recipients (stable: %t), expected %d",
				len(deviceKeys), count, isStable, paddingMultiple)
		}
	}
}

func BenchmarkDeposit(b *testing.B) {
	publicKey, _, _ := ed25519.GenerateKey(nil)
	for _, userCount := range []int{1, 400} {
		recipients := &korvelv1.EscrowRecipients{}
		b.Run(fmt.Sprint("service/users=", userCount), func(b *testing.B) {
			for b.Loop() {
				recipients.Keys, recipients.Users = nil, nil
				for user := range userCount {
					name := fmt.Sprintf("user%04d@example.com", user)
					keys := ListRecipients(testSecret, name, [][]byte{publicKey, publicKey})
					recipients.Keys = append(recipients.Keys, keys...)
					recipients.Users = append(recipients.Users,
						&korvelv1.EvictedUser{User: name, EvictionSequence: 1000, KeyCount: uint32(len(keys))})
				}
			}
			b.ReportMetric(float64(recipients.SizeVT()), "bytes")
		})
		b.Run(fmt.Sprint("sender/users=", userCount), func(b *testing.B) {
			signingKeys := slices.Repeat([][]byte{publicKey}, userCount)
			for b.Loop() {
				innerLayer, userKeys, innerErr := EncryptForUsers(testGroupID, 7, testKeys, signingKeys)
				request, err := EncryptDeposit(testGroupID, 7, innerLayer, recipients)
				if err := errors.Join(innerErr, err); err != nil {
					b.Fatal(err)
				}
				request.UserKeys = userKeys
				b.ReportMetric(float64(request.SizeVT()), "bytes")
			}
		})
	}
}
