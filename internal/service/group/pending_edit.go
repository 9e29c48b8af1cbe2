package group

import (
	"slices"

	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// maxOfferedKeyPackageBytes keeps an offer within one frame.
const maxOfferedKeyPackageBytes = maxProposalBytes

// PendingEdit is a device's signed Adds and Removes, which wait in the leader for any member's commit. Its signature
// and KeyPackages are verified by that member, and by the service with that commit.
type PendingEdit struct {
	pendingchange.Change
	// Key is that of its operation in the scheduler.
	Key       string
	DeviceKey []byte
	// Users are those whom it adds or removes.
	Users []string
	// Offered is what another member needs to commit the edit.
	Offered *korvelv1.OfferedChange
}

// BuildOperationKey identifies a call in the scheduler. A device has one call at a time without a nonce.
func BuildOperationKey(user string, deviceKey, nonce []byte) string {
	return string(hashAttempt(user, deviceKey, nonce))
}

// ParsePendingEdit returns the pending change of the commit h, or nil if it has none.
func ParsePendingEdit(h *Handshake, deviceKey []byte) (*PendingEdit, error) {
	if h.request.PendingChange == nil {
		return nil, nil
	}
	change, err := pendingchange.Parse(h.request.PendingChange)
	if err == nil {
		err = change.CheckEditShape()
	}
	if err != nil {
		return nil, convertValidationError("pending_change", err)
	} else if change.Author != h.User {
		return nil, korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
			"the author of pending_change is user %q, but the session is of user %q", change.Author, h.User)
	}
	edit := &PendingEdit{
		Change: change, Key: BuildOperationKey(h.User, deviceKey, change.GetEdit().Nonce), DeviceKey: slices.Clone(deviceKey),
		Users: slices.Clone(change.GetEdit().RemovedUsers), Offered: &korvelv1.OfferedChange{Change: change.Signed},
	}
	// The sender's own proposals come first.
	references, entries := change.GetEdit().KeyPackageRefs, h.message.Public.Commit.Proposals
	for _, entry := range entries {
		if len(references) == 0 || entry.Proposal == nil || entry.Proposal.Type != mls.ProposalAdd {
			continue
		}
		keyPackage := entry.Proposal.KeyPackage
		if virtualclient.IsReplacement(keyPackage) { // Each commit that carried it would get a conflict.
			return nil, newInvalidError("pending_change adds a Replacement")
		}
		if encoded := keyPackage.Marshal(); len(encoded) <= maxOfferedKeyPackageBytes && slices.Equal(keyPackage.Ref(), references[0]) {
			edit.Users = append(edit.Users, pendingchange.ReadUser(keyPackage.Leaf))
			edit.Offered.KeyPackages, references = append(edit.Offered.KeyPackages, encoded), references[1:]
			continue
		}
		break
	}
	if len(references) > 0 {
		return nil, newInvalidError("the first Adds of commit lack KeyPackage %.32x of pending_change", references[0])
	}
	return edit, nil
}

// ListCarriedEdits returns the unverified edits that the commit h lists.
func (h *Handshake) ListCarriedEdits() (changes []pendingchange.Change) {
	for _, signed := range pendingchange.ParseCarried(h.message.Public.AuthenticatedData) {
		if change, err := pendingchange.Parse(signed); err == nil && change.GetEdit() != nil {
			changes = append(changes, change)
		}
	}
	return changes
}

// AttributeEdits names the authors of edits, which the commit lists, in the command. It returns
// those whose signatures or proposals are invalid.
func (a *Admission) AttributeEdits(previous *Epoch, edits []*PendingEdit, unixMs int64) (invalid []*PendingEdit, _ error) {
	if len(edits) == 0 {
		return nil, nil
	}
	incarnation := korvelv1.GetIncarnation(previous.Row.Sequence)
	carried, err := pendingchange.VerifyCarried(previous.Public, incarnation, a.summary)
	for _, edit := range edits {
		if !slices.ContainsFunc(carried, func(c pendingchange.Carried) bool { return c.Err == nil && c.IsSameEdit(edit.Change) }) {
			invalid = append(invalid, edit)
		}
		actor := &servicepb.Actor{User: edit.Author, DeviceKey: edit.DeviceKey, UnixMs: unixMs}
		a.Command.CarriedEdits = append(a.Command.CarriedEdits, &grouppb.CarriedEdit{Actor: actor, Users: edit.Users})
	}
	return invalid, err
}

// ListJoins returns the joins of edit, or with a nil edit those of the committer.
func (a *Admission) ListJoins(edit *PendingEdit) []*servicepb.PrepareJoin {
	return slices.DeleteFunc(slices.Clone(a.Joins), func(join *servicepb.PrepareJoin) bool {
		if edit != nil {
			return !slices.Contains(edit.Users, join.Attempt.User)
		}
		return findCarriedEdit(a.Command, join.Attempt.User) >= 0
	})
}

// findCarriedEdit returns the index of the edit that adds or removes user, or -1 if the committer does.
func findCarriedEdit(commit *grouppb.Commit, user string) int {
	return slices.IndexFunc(commit.CarriedEdits, func(edit *grouppb.CarriedEdit) bool { return slices.Contains(edit.Users, user) })
}
