package pki

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"time"

	"korvel.example/korvel/credential"
)

const (
	// upcomingKeyCount is the number of rotations by which a node's or a device's list may be behind.
	upcomingKeyCount = 4
	// minListedDuration is how long a key is listed before it may sign. It covers the installation of the files, and
	// the renewal of the devices' connections.
	minListedDuration = time.Hour
)

// RotateIssuer starts signing with the first upcoming key, and lists one more.
func (k *ServiceKeys) RotateIssuer(now time.Time) error { return k.rotateIssuer(now, false) }

// DistrustIssuers is RotateIssuer, but distrusts every key that a node has held. It also replaces the secret of receipts.
func (k *ServiceKeys) DistrustIssuers(now time.Time) error { return k.rotateIssuer(now, true) }

func (k *ServiceKeys) rotateIssuer(now time.Time, hasLeaked bool) error {
	if len(k.rotationTimes) >= upcomingKeyCount {
		if earliest := k.rotationTimes[0].Add(minListedDuration); now.Before(earliest) {
			return fmt.Errorf("connected devices may not trust the next issuer key yet, after %d rotations within %v: repeat this after %s",
				upcomingKeyCount, minListedDuration, earliest.Format(time.RFC3339))
		}
		k.rotationTimes = k.rotationTimes[1:]
	}
	k.rotationTimes = append(k.rotationTimes, now)
	formerKeys := k.List.ListKeys(credential.KeyDistrusted, credential.KeyRetired, credential.KeyActive)
	distrustedCount := len(k.List.ListKeys(credential.KeyDistrusted))
	if hasLeaked {
		distrustedCount = len(formerKeys)
		k.receiptKey = deriveSecret(k.root.Seed(), fmt.Sprint("Korvel receipt key ", distrustedCount))
	}
	k.Issuer = k.deriveIssuer(len(formerKeys))
	return k.signList(k.List.Version+1, formerKeys, distrustedCount)
}

// deriveIssuer returns the key at index in the list. A directory that is restored from an old copy therefore repeats
// its rotations with the same keys.
func (k *ServiceKeys) deriveIssuer(index int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(deriveSecret(k.root.Seed(), fmt.Sprint("Korvel issuer key ", index)))
}

// signList distrusts the first distrustedCount of formerKeys, and retires the others.
func (k *ServiceKeys) signList(version uint64, formerKeys []ed25519.PublicKey, distrustedCount int) (err error) {
	k.List = &credential.IssuerList{Version: version, RootKey: getPublicKey(k.root), SenderKey: getPublicKey(k.Sender)}
	appendKey := func(key ed25519.PublicKey, state credential.KeyState) {
		k.List.Keys = append(k.List.Keys, credential.ListedKey{Key: key, State: state})
	}
	for _, key := range formerKeys[:distrustedCount] {
		appendKey(key, credential.KeyDistrusted)
	}
	for _, key := range formerKeys[distrustedCount:] {
		appendKey(key, credential.KeyRetired)
	}
	appendKey(getPublicKey(k.Issuer), credential.KeyActive)
	for range upcomingKeyCount {
		appendKey(getPublicKey(k.deriveIssuer(len(k.List.Keys))), credential.KeyUpcoming)
	}
	k.SignedList, err = k.List.Sign(k.root)
	return err
}

func getPublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

func formatTimes(times []time.Time) string {
	var fields []string
	for _, value := range times {
		fields = append(fields, value.UTC().Format(time.RFC3339))
	}
	return strings.Join(fields, " ")
}

func parseTimes(text string) (times []time.Time, _ error) {
	for field := range strings.FieldsSeq(text) {
		value, err := time.Parse(time.RFC3339, field)
		if err != nil {
			return nil, fmt.Errorf("block %q: %w", blockRotationTimes, err)
		}
		times = append(times, value)
	}
	return times, nil
}
