package handshake

import (
	"errors"
	"slices"

	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ErrStateChanged reports that the group has changed since the attempt was planned.
var ErrStateChanged = errors.New("device: the attempt must be planned again")

// Plan is the content of a commit. The zero value updates the own leaf.
type Plan struct {
	Add       []*mls.KeyPackage
	Remove    []string
	Replace   []Replacement
	NeedsPath bool
	// AuthenticatedData requires NeedsPath.
	AuthenticatedData []byte
	// IsObsolete, if set, cancels the commit when another one has had its effect.
	IsObsolete func(groupstate.State) bool
	// IsLeafUpdate marks the plan that concurrent calls of UpdateLeaf share.
	IsLeafUpdate bool
	// edit, if not nil, lets another member commit the Adds and Removes.
	Edit *Edit
	// cancellation, if not nil, allows removed users who have no leaf.
	Cancellation *Cancellation
	// OnlyEndsEpoch marks a plan that any member's commit makes obsolete. A message waits for it, unless IsMaintenance
	// is set.
	OnlyEndsEpoch, IsMaintenance bool
	// FinishesRebuild marks the last commit of a rebuild.
	FinishesRebuild bool
	// RecoveryKeys, if not nil, get recovery entries. The commit then fails if any leaf of replace has changed.
	RecoveryKeys *korvelv1.RecoveryKeys
	// evictions are verified proposals of the service that are not in the log.
	evictions [][]byte
}

// PlanEpochEnd returns a plan that any member's commit in epoch makes obsolete.
func PlanEpochEnd(epoch uint64) Plan {
	return Plan{OnlyEndsEpoch: true, IsObsolete: func(view groupstate.State) bool { return view.Epoch > epoch }}
}

// CanPropose reports that an Update proposal in another member's commit has the effect of p.
func (p Plan) CanPropose() bool {
	return len(p.Add)+len(p.Remove)+len(p.Replace) == 0 && !p.NeedsPath && p.RecoveryKeys == nil
}

// IsEdit reports that another member's commit can have the effect of p, a plan of Device.Commit.
func (p Plan) IsEdit() bool {
	return !p.NeedsPath && len(p.Add)+len(p.Remove) <= pendingchange.MaxEditUsers && !slices.ContainsFunc(p.Remove, p.AddsUser)
}

// AddsUser reports whether p has a KeyPackage of user.
func (p Plan) AddsUser(user string) bool {
	return slices.ContainsFunc(p.Add, func(keyPackage *mls.KeyPackage) bool { return pendingchange.ReadUser(keyPackage.Leaf) == user })
}

// canCarryEdits is false for a repair, and for a commit that needs its authenticated data.
func (p Plan) canCarryEdits() bool {
	return len(p.Replace) == 0 && p.AuthenticatedData == nil && p.Cancellation == nil
}
