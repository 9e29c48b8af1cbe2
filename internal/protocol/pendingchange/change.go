// Package pendingchange signs, encodes and verifies the changes that one member commits for another. The service, the
// committer and the other members all use it. It performs no I/O.
//
// A commit is valid whatever its authenticated data says, as it is for other MLS implementations. The list of carried
// changes only decides who is named as the author of each proposal. See journal/pending-changes.md.
//
// The author signs the group, the incarnation, a base epoch and the affected users or KeyPackages. These rules cover
// the risks:
//
//   - The service forges a change: the committer verifies its signature and KeyPackages. Every member verifies the
//     signature again.
//   - The service replays or delays a change: the committer omits it if the membership of its author or of an affected
//     user has changed since the base epoch, or if that is 256 epochs old.
//   - Two members remove each other: one commit's changes have the effect of consecutive commits, so the second is
//     omitted.
//   - One author's change is refused: the commit is built again without it, and that author gets a commit lease and the
//     error.
package pendingchange

import (
	"bytes"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	carriedLabel = "korvel carried changes"
	// MaxContentBytes bounds PendingChange.content.
	MaxContentBytes = MaxEditUsers*(korvelv1.MaxNameBytes+3) + 1<<10
)

// ErrInvalid is wrapped by each error that says that a change must not be committed.
var ErrInvalid = errors.New("invalid pending change")

// Change is a parsed PendingChange.
type Change struct {
	*korvelv1.ChangeContent
	Signed *korvelv1.PendingChange
}

// Sign signs content with the key of the own leaf in state.
func Sign(state *mls.Group, content *korvelv1.ChangeContent) (*korvelv1.PendingChange, error) {
	encoded, err := content.MarshalVT()
	if err != nil {
		return nil, err
	}
	signature, err := state.SignData(encoded)
	return &korvelv1.PendingChange{Content: encoded, Signature: signature}, err
}

// Parse checks no signature.
func Parse(signed *korvelv1.PendingChange) (Change, error) {
	change := Change{&korvelv1.ChangeContent{}, signed}
	if size := len(signed.GetContent()); size > MaxContentBytes {
		return change, fmt.Errorf("%w: content has %d bytes, the limit is %d", ErrInvalid, size, MaxContentBytes)
	} else if err := change.UnmarshalVT(signed.GetContent()); err != nil {
		return change, fmt.Errorf("%w: content: %w", ErrInvalid, err)
	}
	return change, nil
}

// EncodeCarried returns the authenticated data of a commit that carries changes, or nil if there are none.
func EncodeCarried(changes []*korvelv1.PendingChange) []byte {
	if len(changes) == 0 {
		return nil
	}
	encoded, _ := (&korvelv1.CarriedChanges{Changes: changes}).MarshalVT() // Its fields cannot fail to encode.
	return append([]byte(carriedLabel), encoded...)
}

// ParseCarried reverses EncodeCarried. It returns nil for any other authenticatedData.
func ParseCarried(authenticatedData []byte) []*korvelv1.PendingChange {
	encoded, found := bytes.CutPrefix(authenticatedData, []byte(carriedLabel))
	var carried korvelv1.CarriedChanges
	if !found || wirefield.CheckListElements(encoded, &carried) != nil || carried.UnmarshalVT(encoded) != nil {
		return nil
	}
	return carried.Changes
}

// verifyAuthor checks the signature against the author's leaf in public.
func (c Change) verifyAuthor(public *mls.PublicGroup) error {
	_, leaf, err := public.Tree().FindLeaf([]byte(c.Author))
	if err != nil {
		return err
	} else if leaf == nil {
		return fmt.Errorf("%w: author %q has no leaf in epoch %d", ErrInvalid, c.Author, public.Epoch())
	} else if err := public.VerifyData(leaf, c.Signed.Content, c.Signed.Signature); err != nil {
		return fmt.Errorf("%w: author %q: %w", ErrInvalid, c.Author, err)
	}
	return nil
}
