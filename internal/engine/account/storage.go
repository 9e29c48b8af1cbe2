package account

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/virtualclient"
)

// ReadStored returns nil if source holds no device.
func ReadStored(source store.Store) (*storepb.Account, error) {
	if source == nil {
		return nil, nil
	}
	stored := &storepb.Account{}
	value, err := readAccountRow(source)
	switch err = cmp.Or(err, stored.UnmarshalVT(value)); {
	case err != nil:
		return nil, fmt.Errorf("%w: reading key %q: %w", failure.ErrStorage, persist.AccountKey, err)
	case value == nil: // On a full disk, a lockout replaces the device.
		return nil, session.CheckLockout(source)
	case stored.FormatVersion == 0 || stored.FormatVersion > persist.StoreFormatVersion:
		return nil, fmt.Errorf("%w: format version is %d, expected 1 to %d",
			failure.ErrStorage, stored.FormatVersion, persist.StoreFormatVersion)
	case len(stored.DeviceKeySeed) != ed25519.SeedSize:
		return nil, fmt.Errorf("%w: device key seed has %d bytes, expected %d",
			failure.ErrStorage, len(stored.DeviceKeySeed), ed25519.SeedSize)
	}
	stored.NeedsEscrowKey = stored.NeedsEscrowKey || stored.FormatVersion < firstEscrowKeyFormatVersion && len(stored.InnerGroup) > 0
	upgradeReplacedLeaves(stored)
	stored.FormatVersion = persist.StoreFormatVersion
	return stored, nil
}

// readAccountRow returns the account's row or, if that is damaged, its copy. The next save replaces both.
func readAccountRow(source store.Store) ([]byte, error) {
	value, err := source.Get(persist.AccountKey)
	if errors.Is(err, store.ErrCorrupt) {
		if copied, copyErr := source.Get(persist.AccountCopyKey); copyErr == nil && copied != nil {
			return copied, nil
		}
	}
	return value, err
}

// Load decodes the stored account, and reads its keyring from source.
func (a *Account) Load(source store.Store) (err error) {
	if a.inner, err = virtualclient.ParseInnerGroup(a.stored.InnerGroup); err != nil {
		return err
	}
	if a.credential, err = credential.Parse(a.stored.Credential); err != nil {
		return err
	}
	a.keyring.SetIdentitySeeds(a.stored.RetiredSigningSeeds)
	loadEpoch := func(_ string, value []byte) error { return a.keyring.Load(value) }
	return cmp.Or(a.trustIssuers(), source.Scan(persist.KeyringPrefix, loadEpoch), source.Scan(persist.PendingPrefix, a.loadPending))
}

// FinishLoad follows load and DiscardDamagedRows, and marks the device as enrolled.
func (a *Account) FinishLoad() {
	a.stored.NeedsEscrowKey = a.stored.NeedsEscrowKey && a.lacksEscrowKey()
	a.markEnrolled()
}

// DiscardDamagedRows deletes the rows with keys, and arranges to obtain again what the account had in them.
func (a *Account) DiscardDamagedRows(keys []string) {
	var deletions []store.Change
	for _, key := range keys {
		switch {
		case strings.HasPrefix(key, persist.MembershipPrefix): // The next sync reads the whole index.
			a.stored.MembershipVersion = 0
		case strings.HasPrefix(key, persist.KeyringPrefix): // The resync starts a derivation epoch, and siblings send the others.
			a.stored.InnerIsLost = true
		}
		deletions = append(deletions, store.Change{Key: key})
	}
	a.save(deletions)
}

// EncodeCheckpoint returns the rows of the account and its keyring, for a closed device without a store.
func (a *Account) EncodeCheckpoint() (entries []store.Change, err error) {
	if a.stored.InnerGroup, err = a.inner.Marshal(); err != nil {
		return nil, err
	}
	entries = []store.Change{persist.EncodeChange(persist.AccountKey, a.stored)}
	err = a.keyring.Clone().SaveChanges(func(records []virtualclient.Record) error {
		for _, record := range records {
			entries = append(entries, store.Change{Key: persist.KeyringPrefix + hex.EncodeToString(record.Key), Value: record.Value})
		}
		return nil
	})
	return entries, err
}

// ExportSecrets returns the inner group and a copy of the keyring, as they are after the record at sequence.
func (a *Account) ExportSecrets() (_ *virtualclient.InnerGroup, _ *virtualclient.Keyring, sequence uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.inner, a.keyring.Clone(), a.stored.Sequence
}

// ReadKeyring returns the derivation epochs of the device in source.
func ReadKeyring(source store.Store) (*virtualclient.Keyring, error) {
	keyring := virtualclient.NewKeyring(nil)
	return keyring, source.Scan(persist.KeyringPrefix, func(_ string, value []byte) error { return keyring.Load(value) })
}
