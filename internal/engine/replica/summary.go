package replica

import (
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
)

// maxSummaryMembers is enough to name a direct chat or a small group.
const maxSummaryMembers = 5

var errSummaryFull = errors.New("the summary has maxSummaryMembers")

// Summary describes a group for a list of conversations.
type Summary struct {
	ID              api.GroupID
	Sequence, Epoch uint64
	MemberCount     int
	// SomeMembers has up to five users with a leaf, possibly the own one.
	SomeMembers []string
	// NeedsResync means that MemberCount and SomeMembers are outdated or unset.
	NeedsResync bool
}

// GetSummary loads the group's state only if no transaction has stored its members yet.
func (r *Replica) GetSummary() (Summary, error) {
	view := r.GetView()
	if view.IsActive() && view.SomeMembers == "" {
		err := r.UpdateActive((*Transaction).computeSomeMembers)
		if err != nil && !errors.Is(err, ErrNotActive) {
			return Summary{}, err
		}
		view = r.GetView()
	}
	summary := Summary{ID: r.ID, Sequence: view.Sequence, Epoch: view.Epoch, MemberCount: int(view.MemberCount), NeedsResync: !view.IsActive()}
	var user cryptobyte.String
	for input := cryptobyte.String(view.SomeMembers); input.ReadUint8LengthPrefixed(&user); {
		summary.SomeMembers = append(summary.SomeMembers, string(user))
	}
	return summary, nil
}

// updateSomeMembers ends each transaction. A refresh changes no member, so it reads no leaf for this.
func (t *Transaction) updateSomeMembers(previous groupstate.Progress) {
	changesMembers := func(event inbox.Event) bool {
		return event.Kind == inbox.EventJoined || event.Kind == inbox.EventMembersChanged
	}
	if t.mls == nil || t.MemberCount == previous.MemberCount && !slices.ContainsFunc(t.events, changesMembers) {
		return
	}
	t.SomeMembers = ""
	if t.replica.pool.writer != nil { // Otherwise the tree stays in memory.
		_ = t.computeSomeMembers() // GetSummary repeats it, and reports the error.
	}
}

func (t *Transaction) computeSomeMembers() error {
	var encoded []byte
	memberCount := 0
	err := t.mls.Tree().VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error {
		user := trust.ReadCredential(leaf.Credential).User
		encoded = append(append(encoded, byte(len(user))), user...)
		if memberCount++; memberCount == maxSummaryMembers {
			return errSummaryFull
		}
		return nil
	})
	if err != nil && !errors.Is(err, errSummaryFull) {
		return err
	}
	t.SomeMembers = string(encoded)
	return nil
}
