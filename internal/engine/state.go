package engine

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

// GroupState is the device's current view of a group.
type GroupState struct {
	ID api.GroupID
	// Sequence is the last record that the device has applied.
	Sequence, Epoch uint64
	// EpochAuthenticator is equal for all members at Epoch.
	EpochAuthenticator []byte
	MemberCount        int
	// RevocationCount is that of the credential in the user's leaf.
	RevocationCount uint64
	// NeedsResync reports that the device has no secrets of the group yet, or has lost them.
	// EpochAuthenticator and MemberCount are then not set.
	NeedsResync bool
}

// ListGroups returns the user's groups, sorted, as far as the device knows them.
func (d *Device) ListGroups() (ids []api.GroupID) {
	for _, g := range d.getGroups() {
		if g.GetView().IsMember() {
			ids = append(ids, g.ID)
		}
	}
	slices.SortFunc(ids, func(a, b api.GroupID) int { return bytes.Compare(a[:], b[:]) })
	return ids
}

// readGroup calls read with the state of a group of the user.
func (d *Device) readGroup(id api.GroupID, read func(*replica.Transaction) error) error {
	g := d.findGroup(id)
	if g == nil || !g.GetView().IsMember() {
		return &api.MissingLeafError{User: d.User(), Group: id}
	}
	return g.Update(read)
}

// GetGroup returns the local state of a group, with no request.
func (d *Device) GetGroup(id api.GroupID) (state GroupState, err error) {
	err = d.readGroup(id, func(t *replica.Transaction) error {
		state = GroupState{
			ID: id, Sequence: t.Sequence, Epoch: t.Epoch, RevocationCount: t.RevocationCount, NeedsResync: t.MLS() == nil,
		}
		if t.MLS() != nil {
			state.EpochAuthenticator, state.MemberCount = slices.Clone(t.MLS().EpochAuthenticator()), t.MLS().Tree().MemberCount()
		}
		return nil
	})
	return state, err
}

// ListMembers returns the group's users in leaf order, or none while GroupState.NeedsResync is set.
func (d *Device) ListMembers(id api.GroupID) (users []string, err error) {
	err = d.readGroup(id, func(t *replica.Transaction) error {
		if t.MLS() == nil {
			return nil
		}
		return t.MLS().Tree().VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error {
			users = append(users, trust.ReadCredential(leaf.Credential).User)
			return nil
		})
	})
	return users, err
}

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
	Groups          map[api.GroupID]GroupSecrets
}

// GroupSecrets is a group's state after the record at Sequence.
type GroupSecrets struct {
	Group    *mls.Group
	Sequence uint64
}

// ExportSecrets returns a copy of the device's secrets that its later operations do not affect.
func (d *Device) ExportSecrets() (*Secrets, error) {
	secrets := &Secrets{User: d.User(), DeviceKey: d.PrivateKey(), Config: d.mlsConfig, Groups: map[api.GroupID]GroupSecrets{}}
	secrets.Inner, secrets.Keyring, secrets.AccountSequence = d.account.ExportSecrets()
	for _, g := range d.getGroups() {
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
