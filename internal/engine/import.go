package engine

import (
	"context"
	"crypto/ed25519"

	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// ImportedAccount is a device's share of an account that was built offline.
type ImportedAccount struct {
	DeviceKey  ed25519.PrivateKey
	Hello      *korvelv1.Hello
	Creation   *virtualclient.Transition
	Credential []byte
	// EscrowSeed is the private half of the escrow key of Credential, or nil if that is its signing key.
	EscrowSeed []byte
	// Uploads holds the bodies of the records that follow the creation in the account's log.
	Uploads           [][]byte
	UsedOperations    []*virtualclient.Operation
	MembershipVersion uint64
}

// Import returns a disconnected device of source. Before Connect, the caller passes ImportGroup each
// membership that the device is to follow.
func Import(config Config, source ImportedAccount) (*Device, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	d := newDevice(config, &storepb.Account{
		FormatVersion: persist.StoreFormatVersion, User: config.User, DeviceName: config.Name, DeviceKeySeed: source.DeviceKey.Seed(),
		Sequence: uint64(1 + len(source.Uploads)), MembershipVersion: source.MembershipVersion,
		RetiredSigningSeeds: source.EscrowSeed,
	})
	if err := d.account.ApplyHello(source.Hello); err != nil {
		return nil, err
	}
	return d, d.account.ImportCreation(source.Creation, source.Credential, source.Uploads, source.UsedOperations)
}

// ImportGroup adopts the state that buildState returns as that of membership, which must not change afterwards.
func (d *Device) ImportGroup(
	ctx context.Context, membership *korvelv1.Membership, buildState func(*mls.Config) *mls.Group,
) error {
	state := buildState(d.mlsConfig)
	ownLeaf, err := state.OwnLeaf()
	if err != nil {
		return err
	}
	d.account.ImportMembership(membership)
	err = d.groups.Find(GroupID(membership.GroupId)).AdoptBuiltState(membership.Sequence, state, ownLeaf)
	if err != nil {
		return err
	}
	return d.writer.WaitForCapacity(ctx)
}
