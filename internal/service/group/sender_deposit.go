package group

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
)

// Nobody but its recipients can check a deposit, so a device's messages need that device's own (P7). The first one of an
// epoch is the epoch's row, and its depositor's row is empty. See journal/bugs/wrong-deposit-hid-an-epoch.md.

// Depositor identifies a device as the records of its messages do.
type Depositor struct {
	user         string
	deviceDigest uint64
}

// NewDepositor returns the Depositor of a device of user.
func NewDepositor(user string, deviceKey []byte) Depositor {
	return Depositor{user, computeDeviceDigest(deviceKey)}
}

// GetDeviceDigest distinguishes the devices of one user.
func (d Depositor) GetDeviceDigest() uint64 { return d.deviceDigest }

func computeUserDigest(user string) []byte { return new(sha256.Sum256([]byte(user)))[:] }

// Encode returns DepositEscrow.depositor.
func (d Depositor) Encode() []byte {
	return binary.BigEndian.AppendUint64(computeUserDigest(d.user), d.deviceDigest)
}

// buildSenderDepositKey sorts next to the key of the epoch's deposit, so that both expire together.
func buildSenderDepositKey(id ID, epoch uint64, depositor []byte) []byte {
	return slices.Concat(escrowTable.buildNumberKey(id, epoch), []byte{1}, depositor)
}

// needsSenderDeposit is needsDeposit for the messages of an encoded Depositor.
func (v *View) needsSenderDeposit(group *groupState, epoch uint64, depositor []byte) bool {
	if group.EscrowUserCount == 0 {
		return false
	}
	_, found := v.reader.Get(buildSenderDepositKey(group.id, epoch, depositor))
	return !found
}

// findSenderDeposit returns the deposit at index among those by sender that were not the first of epoch, or nil.
func (v *View) findSenderDeposit(id ID, epoch uint64, sender string, index uint32) (row *grouppb.Escrow) {
	prefix := buildSenderDepositKey(id, epoch, computeUserDigest(sender))
	v.reader.Scan(prefix, shard.ComputePrefixEnd(prefix), func(_, value []byte) bool {
		if len(value) > 0 && index == 0 {
			row = decodeRow[grouppb.Escrow](v, value)
		} else if len(value) > 0 {
			index--
		}
		return row == nil
	})
	return row
}
