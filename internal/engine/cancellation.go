package engine

import (
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/username"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxCancellationBytes is the service's limit for the authenticated data of a commit.
const maxCancellationBytes = 1 << 10

// cancellation lets a commit remove evicted users, by naming them in its authenticated data.
type cancellation struct {
	// deferredUsers exceeded maxCancellationBytes in the latest attempt, and need another commit.
	deferredUsers []string
	// removesLeaf reports that the latest attempt also removed a user who had a leaf.
	removesLeaf bool
}

// encodeUsers returns the authenticated data of an attempt that removes removedCount users, including evictedUsers.
func (c *cancellation) encodeUsers(evictedUsers []string, removedCount int) []byte {
	count := min(1, len(evictedUsers))
	for count < len(evictedUsers) && len(escrow.EncodeCancellation(evictedUsers[:count+1])) <= maxCancellationBytes {
		count++
	}
	c.deferredUsers, c.removesLeaf = evictedUsers[count:], removedCount > len(evictedUsers)
	if count == 0 {
		return nil
	}
	return escrow.EncodeCancellation(evictedUsers[:count])
}

// reportCancellations adds MemberRemoved to the committer's event for each user whom the commit in record cancels. It
// omits users with a leaf in previous or from the commit, so that a false cancellation cannot hide a reader.
func (t *transaction) reportCancellations(previous *mls.PublicGroup, record *korvelv1.Record, summary *mls.CommitSummary) {
	var changes []inbox.MemberChange
	for _, user := range slices.Compact(slices.Sorted(slices.Values(escrow.ParseCancellation(summary.AuthenticatedData)))) {
		_, leaf, err := previous.Tree().FindLeaf([]byte(user))
		isAdded := slices.ContainsFunc(summary.Added, func(addition mls.LeafChange) bool {
			return trust.ReadCredential(addition.New.Credential).User == user
		})
		if err == nil && leaf == nil && !isAdded {
			changes = append(changes, inbox.MemberChange{User: user, Kind: inbox.MemberRemoved})
			t.rememberRemoval(user, record.Sequence)
		}
	}
	if len(changes) == 0 {
		return
	}
	// A commit with a cancellation carries no other member's edit, so it has at most one event.
	if count := len(t.events); count == 0 || t.events[count-1].Kind != inbox.EventMembersChanged || t.events[count-1].Sequence != record.Sequence {
		t.addEvent(inbox.EventMembersChanged, record, nil).Sender = trust.ReadCredential(summary.CommitterLeaf.Credential).User
	}
	event := &t.events[len(t.events)-1]
	event.Changes = slices.Concat(event.Changes, changes)
}

// commitCancellations is commit for a plan whose removed users may have no leaf. The Position is zero if plan
// changes no leaf.
func (g *group) commitCancellations(ctx context.Context, plan commitPlan) (api.Position, error) {
	c := &cancellation{}
	plan.cancellation = c
	position, err := g.commit(ctx, plan)
	if len(plan.add) == 0 && !plan.needsPath && !c.removesLeaf {
		position = api.Position{}
	}
	for err == nil && len(c.deferredUsers) > 0 {
		_, err = g.commit(ctx, commitPlan{remove: c.deferredUsers, cancellation: c})
	}
	return position, err
}

// resolveRemovedUsers returns the sorted IDs of the members and evicted users that names are spellings of.
func (g *group) resolveRemovedUsers(ctx context.Context, names []string) (users []string, _ error) {
	readers, err := g.downloadReaders(ctx)
	if err != nil {
		return nil, err
	}
	// The service must not be able to prevent the removal of a user for whom it asks for deposits.
	_, reported, err := g.device.readReportedEvictions(g.id)
	if err != nil {
		return nil, err
	}
	holdersByName := map[string][]string{}
	for _, reader := range readers {
		key := username.Fold(username.TrimNumber(reader))
		holdersByName[key] = append(holdersByName[key], reader)
	}
	for _, name := range names {
		holders := holdersByName[username.Fold(username.TrimNumber(name))]
		matches := slices.DeleteFunc(slices.Clone(holders), func(holder string) bool {
			return !username.AreEqual(holder, name) && !username.AreEqual(username.AppendNumber(holder, 1), name)
		})
		switch _, isReported := reported[name]; {
		case slices.Contains(matches, name) || isReported && len(holders) == 0:
			users = append(users, name)
		case len(matches) == 1:
			users = append(users, matches[0])
		case len(holders) > 0:
			return nil, fmt.Errorf("%w; the users with that name have the IDs %q", &missingLeafError{name, g.id}, holders)
		default:
			return nil, &missingLeafError{name, g.id}
		}
	}
	slices.Sort(users)
	return slices.Compact(users), nil
}

// downloadReaders returns the users who have a leaf or may rejoin.
func (g *group) downloadReaders(ctx context.Context) ([]string, error) {
	// A user can be evicted or rejoin during the request, so the leaves are listed before and after it.
	earlierMembers, err := g.device.ListMembers(g.id)
	if err != nil {
		return nil, err
	}
	request := &korvelv1.GetEvictionsRequest{Epoch: g.getView().Epoch, IncludeRejoiningUsers: true}
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetEvictions{GetEvictions: request}})
	if err == nil {
		err = g.sync(ctx)
	}
	if err != nil {
		return nil, err
	}
	members, err := g.device.ListMembers(g.id)
	readers := slices.Concat(earlierMembers, response.GetEvictions().GetRejoiningUsers(), members)
	slices.Sort(readers)
	return slices.Compact(readers), err
}
