package replica

import (
	"bytes"
	"errors"
	"slices"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Anybody can sign with a distrusted issuer key. So a leaf with such a credential enters the device's state only in a
// tree that the service has accepted, and for which a trusted key vouches. That includes the device's own commits,
// whose acceptance a gateway can fake. See journal/issuer-distrust.md.

var (
	// ErrVoucherPending asks for SetVouchedTree before the next record is applied.
	ErrVoucherPending = errors.New("device: a voucher must precede the commit")
	ErrUnvouchedTree  = errors.New("device: the tree has a leaf of a distrusted issuer key, and is not the service's")
)

// vouchedTree is the service's tree after the commit at sequence. hash is nil if it has none for this user.
type vouchedTree struct {
	sequence uint64
	hash     []byte
}

// verifyNewLeaves precedes the adoption of processed. An Update needs no voucher, because the old leaf has signed it.
func (t *Transaction) verifyNewLeaves(record *korvelv1.Record, processed virtualclient.Processed) error {
	isDistrusted := func(change mls.LeafChange) bool {
		return change.Index != processed.Group.OwnIndex() && t.replica.pool.trust.IsDistrusted(change.New.Credential.Identity)
	}
	summary := processed.Summary
	if !slices.ContainsFunc(summary.Added, isDistrusted) && (!summary.External || !slices.ContainsFunc(summary.Updated, isDistrusted)) {
		return nil
	}
	vouched := t.replica.vouchedTree.Load()
	if vouched == nil || vouched.sequence != record.Sequence {
		return ErrVoucherPending
	} else if !bytes.Equal(vouched.hash, processed.Group.Context().TreeHash) {
		return ErrUnvouchedTree
	}
	return nil
}

// SetVouchedTree answers ErrVoucherPending for the commit at sequence. hash is nil if the service has no tree for this user.
func (r *Replica) SetVouchedTree(sequence uint64, hash []byte) {
	r.vouchedTree.Store(&vouchedTree{sequence, hash})
}
