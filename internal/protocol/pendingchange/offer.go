package pendingchange

import (
	"bytes"
	"fmt"
	"slices"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ExtensionCarriedChanges repeats a commit's authenticated data in the GroupInfo of its Welcome, so that a new member
// learns who added it. The value is from the range for private use.
const ExtensionCarriedChanges mls.ExtensionType = 0xf4b2

// Batch is the part of a commit that carries other devices' edits. The service offers them, so the committer verifies
// each as if it might be forged, replayed or held back.
type Batch struct {
	State       *mls.Group
	Config      *mls.Config
	Incarnation uint64
	History     History
	// Users are those whom the commit affects so far. The caller starts it with the committer and its own targets.
	Users []string

	// Proposals and Changes are the result.
	Proposals []*mls.Proposal
	Changes   []*korvelv1.PendingChange
}

// AddEdit adds offered, or returns the reason why the commit must leave it out. The edits of a batch have the effect of
// consecutive commits, so two members cannot remove each other.
func (b *Batch) AddEdit(offered *korvelv1.OfferedChange) error {
	change, err := Parse(offered.GetChange())
	if err == nil {
		err = change.VerifyEdit(b.State.Public(), b.Incarnation)
	}
	if err != nil {
		return err
	}
	edit := change.GetEdit()
	proposals, users, err := b.buildProposals(edit, offered.KeyPackages)
	if err != nil {
		return err
	} else if !b.History.IsUnchanged(append(slices.Clip(users), change.Author), edit.BaseEpoch, b.State.Epoch()) {
		return fmt.Errorf("%w: a membership may have changed since base_epoch %d", ErrInvalid, edit.BaseEpoch)
	} else if slices.Index(b.Users, change.Author) > 0 {
		return fmt.Errorf("%w: the commit removes the author %q", ErrInvalid, change.Author)
	}
	for index, user := range users {
		if slices.Contains(b.Users, user) || slices.Contains(users[:index], user) {
			return fmt.Errorf("%w: the commit is by user %q or already affects that user", ErrInvalid, user)
		}
	}
	b.Users, b.Proposals, b.Changes = append(b.Users, users...), append(b.Proposals, proposals...), append(b.Changes, change.Signed)
	return nil
}

func (b *Batch) buildProposals(
	edit *korvelv1.MembershipEdit, keyPackages [][]byte,
) (proposals []*mls.Proposal, users []string, _ error) {
	if len(keyPackages) != len(edit.KeyPackageRefs) {
		return nil, nil, fmt.Errorf("%w: %d KeyPackages, expected %d", ErrInvalid, len(keyPackages), len(edit.KeyPackageRefs))
	}
	for _, user := range edit.RemovedUsers {
		index, leaf, err := b.State.Tree().FindLeaf([]byte(user))
		if err != nil {
			return nil, nil, err
		} else if leaf == nil {
			return nil, nil, fmt.Errorf("%w: user %q has no leaf", ErrInvalid, user)
		}
		proposals, users = append(proposals, mls.NewRemoveProposal(index)), append(users, user)
	}
	for index, encoded := range keyPackages {
		keyPackage, err := mls.ParseKeyPackage(encoded)
		if err == nil {
			err = mls.VerifyKeyPackage(b.Config, keyPackage)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("%w: KeyPackage %d: %w", ErrInvalid, index, err)
		}
		user := ReadUser(keyPackage.Leaf)
		if _, leaf, err := b.State.Tree().FindLeaf([]byte(user)); err != nil {
			return nil, nil, err
		} else if leaf != nil || !bytes.Equal(keyPackage.Ref(), edit.KeyPackageRefs[index]) {
			return nil, nil, fmt.Errorf("%w: KeyPackage %d is not the signed one, or user %q has a leaf", ErrInvalid, index, user)
		}
		proposals, users = append(proposals, mls.NewAddProposal(keyPackage)), append(users, user)
	}
	return proposals, users, nil
}

// HasRemoval reports whether a commit of offered needs an update path.
func HasRemoval(offered *korvelv1.OfferedChange) bool {
	change, err := Parse(offered.GetChange())
	return err == nil && len(change.GetEdit().GetRemovedUsers()) > 0
}

// FindInviter returns the author of the Add with keyPackageRef, or "" if that is the committer's. extensions and
// public are those of the Welcome.
func FindInviter(public *mls.PublicGroup, incarnation uint64, extensions mls.Extensions, keyPackageRef []byte) string {
	carried, _ := extensions.Find(ExtensionCarriedChanges)
	for _, signed := range ParseCarried(carried) {
		change, err := Parse(signed)
		if err != nil || !slices.ContainsFunc(change.GetEdit().GetKeyPackageRefs(), func(reference []byte) bool {
			return bytes.Equal(reference, keyPackageRef)
		}) {
			continue
		} else if change.VerifyEdit(public, incarnation) == nil {
			return change.Author
		}
		break
	}
	return ""
}
