package engine

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

// ComputeStateDigest returns a hash of the revocation count and of every group's epoch
// authenticator. Siblings that have converged have equal digests.
func (d *Device) ComputeStateDigest() ([]byte, error) {
	digest := sha256.New()
	digest.Write(binary.BigEndian.AppendUint64(nil, d.account.GetRevocationCount()))
	for _, id := range d.ListGroups() {
		if state, err := d.GetGroup(id); err == nil {
			digest.Write(slices.Concat(id[:], state.EpochAuthenticator))
		} else if !errors.Is(err, failure.ErrNotMember) {
			return nil, err
		}
	}
	return digest.Sum(nil), nil
}

// Secrets is a copy of everything that a device holds, for verifying what a revocation denies it.
type Secrets struct {
	User            string
	DeviceKey       ed25519.PrivateKey
	Inner           *virtualclient.InnerGroup
	Keyring         *virtualclient.Keyring
	Config          *mls.Config
	AccountSequence uint64
	Groups          map[GroupID]GroupSecrets
}

// GroupSecrets is a group's state after the record at Sequence.
type GroupSecrets struct {
	Group    *mls.Group
	Sequence uint64
}

// ExportSecrets returns a copy of the device's secrets that its later operations do not affect.
func (d *Device) ExportSecrets() (*Secrets, error) {
	secrets := &Secrets{User: d.User(), DeviceKey: d.PrivateKey(), Config: d.mlsConfig, Groups: map[GroupID]GroupSecrets{}}
	secrets.Inner, secrets.Keyring, secrets.AccountSequence = d.account.ExportSecrets()
	for _, g := range d.groups.List() {
		state, sequence, err := g.ExportSecrets()
		if err == nil {
			secrets.Groups[g.ID] = GroupSecrets{state, sequence}
		} else if !errors.Is(err, replica.ErrNotActive) {
			return nil, err
		}
	}
	return secrets, nil
}

// ReadSecrets is ExportSecrets for the device in source, with no connection.
func ReadSecrets(source store.Store) (*Secrets, error) {
	d, err := loadDevice(Config{Store: source, Shared: NewShared(0), MaxLoadedGroups: 1, Logger: slog.New(slog.DiscardHandler)}, source)
	if err != nil {
		return nil, err
	}
	return d.ExportSecrets()
}
