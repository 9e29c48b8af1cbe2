package outergroup

import (
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/protocol/username"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// commitCancellations is commit for a plan whose removed users may have no leaf. The Position is zero if plan
// changes no leaf.
func (g *Group) commitCancellations(ctx context.Context, plan handshake.Plan) (api.Position, error) {
	c := &handshake.Cancellation{}
	plan.Cancellation = c
	position, err := g.commitInTurn(ctx, plan)
	if len(plan.Add) == 0 && !plan.NeedsPath && !c.RemovesLeaf {
		position = api.Position{}
	}
	for err == nil && len(c.DeferredUsers) > 0 {
		_, err = g.commitInTurn(ctx, handshake.Plan{Remove: c.DeferredUsers, Cancellation: c})
	}
	return position, err
}

// resolveRemovedUsers returns the sorted IDs of the members and evicted users that names are spellings of.
func (g *Group) resolveRemovedUsers(ctx context.Context, names []string) (users []string, _ error) {
	readers, err := g.downloadReaders(ctx)
	if err != nil {
		return nil, err
	}
	// The service must not be able to prevent the removal of a user for whom it asks for deposits.
	_, reported, err := g.readReportedEvictions()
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
			return nil, fmt.Errorf("%w; the users with that name have the IDs %q", &api.MissingLeafError{User: name, Group: g.ID}, holders)
		default:
			return nil, &api.MissingLeafError{User: name, Group: g.ID}
		}
	}
	slices.Sort(users)
	return slices.Compact(users), nil
}

// downloadReaders returns the users who have a leaf or may rejoin.
func (g *Group) downloadReaders(ctx context.Context) ([]string, error) {
	// A user can be evicted or rejoin during the request, so the leaves are listed before and after it.
	earlierMembers, err := g.ListMembers()
	if err != nil {
		return nil, err
	}
	request := &korvelv1.GetEvictionsRequest{Epoch: g.GetView().Epoch, IncludeRejoiningUsers: true}
	listed, err := g.client.GetEvictions(ctx, request)
	if err == nil {
		err = g.syncLog(ctx)
	}
	if err != nil {
		return nil, err
	}
	members, err := g.ListMembers()
	readers := slices.Concat(earlierMembers, listed.GetRejoiningUsers(), members)
	slices.Sort(readers)
	return slices.Compact(readers), err
}
