package pendingchange

import (
	"bytes"
	"fmt"
	"slices"

	"korvel.example/korvel/mls"
)

const (
	// NonceBytes is the length of MembershipEdit.nonce.
	NonceBytes = 16
	// MaxEditUsers bounds the users of one MembershipEdit. The author of a larger one commits it.
	MaxEditUsers = 64
	// MaxEditAge is the number of epochs after which a MembershipEdit is void.
	MaxEditAge = 256
)

// CheckEditShape is the part of VerifyEdit that needs no epoch.
func (c Change) CheckEditShape() error {
	edit := c.GetEdit()
	switch userCount := len(edit.GetKeyPackageRefs()) + len(edit.GetRemovedUsers()); {
	case userCount == 0 || userCount > MaxEditUsers:
		return fmt.Errorf("%w: the edit has %d users, expected 1 to %d", ErrInvalid, userCount, MaxEditUsers)
	case len(edit.Nonce) != NonceBytes:
		return fmt.Errorf("%w: nonce has %d bytes, expected %d", ErrInvalid, len(edit.Nonce), NonceBytes)
	case slices.Contains(edit.RemovedUsers, c.Author):
		return fmt.Errorf("%w: the edit removes its author %q", ErrInvalid, c.Author)
	}
	return nil
}

// VerifyEdit checks that c is a MembershipEdit which its author has signed for the epoch public, or a recent one.
// Whether a membership has changed since then is for the committer's [History].
func (c Change) VerifyEdit(public *mls.PublicGroup, incarnation uint64) error {
	switch edit, err := c.GetEdit(), c.CheckEditShape(); {
	case err != nil:
		return err
	case !bytes.Equal(edit.GroupId, public.Context().GroupID) || edit.Incarnation != incarnation:
		return fmt.Errorf("%w: the edit is for group %.32x in incarnation %d, expected %x in %d",
			ErrInvalid, edit.GroupId, edit.Incarnation, public.Context().GroupID, incarnation)
	case edit.BaseEpoch > public.Epoch() || public.Epoch()-edit.BaseEpoch >= MaxEditAge:
		return fmt.Errorf("%w: base_epoch is %d in epoch %d", ErrInvalid, edit.BaseEpoch, public.Epoch())
	}
	return c.verifyAuthor(public)
}

// IsSameEdit reports whether c and other differ at most in their base epochs.
func (c Change) IsSameEdit(other Change) bool {
	a, b := c.GetEdit(), other.GetEdit()
	return a != nil && b != nil && c.Author == other.Author && bytes.Equal(a.Nonce, b.Nonce) &&
		slices.Equal(a.RemovedUsers, b.RemovedUsers) && slices.EqualFunc(a.KeyPackageRefs, b.KeyPackageRefs, bytes.Equal)
}
