package main

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/benchmarks/internal/client"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/workload"
	"korvel.example/korvel/mls"
)

const (
	connectionCount        = 24
	ownerCount             = 512
	concurrentGroupCount   = 1024
	concurrentMessageCount = 4096
	// committableGroupCount is the number of each organization's groups whose MLS state is kept.
	committableGroupCount = 4000
)

// owner is a user who creates groups and makes every later request in them.
type owner struct {
	connection *client.Connection
	sessionID  uint32
	leaf       mls.LeafOptions
}

// population is what the benchmark has stored.
type population struct {
	owners                    [ownerCount]owner
	groups, committableGroups []*storedGroup
	membershipCount           int
	messageCount              atomic.Int64
}

// visitIndexes calls visit with each index below count, on goroutineCount goroutines that use
// the owners round-robin.
func (p *population) visitIndexes(goroutineCount, count int, visit func(o *owner, index int) error) error {
	var visitors errgroup.Group
	var nextIndex atomic.Int64
	for goroutineIndex := range goroutineCount {
		visitors.Go(func() error {
			for index := nextIndex.Add(1) - 1; index < int64(count); index = nextIndex.Add(1) - 1 {
				if err := visit(&p.owners[goroutineIndex%ownerCount], int(index)); err != nil {
					nextIndex.Store(int64(count))
					return err
				}
			}
			return nil
		})
	}
	return visitors.Wait()
}

func (b *benchmark) enrolOwners(ctx context.Context) error {
	return b.visitIndexes(ownerCount, ownerCount, func(_ *owner, index int) (err error) {
		o := &b.owners[index]
		o.connection, o.sessionID = b.connections[index%connectionCount], uint32(index+1)
		o.leaf, err = o.connection.EnrolUser(ctx, o.sessionID)
		return err
	})
}

// addMemberships adds organizations of the workload until there are totalCount memberships.
func (b *benchmark) addMemberships(ctx context.Context, totalCount int) error {
	for start := time.Now(); b.membershipCount < totalCount && time.Since(start) < b.fillTimeout; {
		shape := b.workload.Population
		shape.UserCount = min(shape.OrganizationSize, 1+int(math.Ceil(float64(totalCount-b.membershipCount)/shape.GroupsPerUser)))
		if err := b.addOrganization(ctx, shape); err != nil {
			return err
		}
	}
	return nil
}

func (p *population) addOrganization(ctx context.Context, shape workload.Population) error {
	layout := plan.New(&workload.Workload{Seed: rand.Int64(), Population: shape})
	planned := layout.Organizations[0]
	layout.BuildGroups(planned)
	keyPackages, groups := make([]*mls.KeyPackage, shape.UserCount), make([]*storedGroup, len(planned.Groups))
	if err := p.visitIndexes(ownerCount, len(keyPackages), func(o *owner, index int) (err error) {
		// The owner's next call replaces this session, so the number of sessions does not grow with the state.
		keyPackages[index], err = o.connection.EnrolMember(ctx, o.sessionID+ownerCount)
		return err
	}); err != nil {
		return err
	}
	err := p.visitIndexes(concurrentGroupCount, len(groups), func(o *owner, index int) (err error) {
		var additions []*mls.Proposal
		for _, user := range planned.Groups[index].Members[1:] { // the owner replaces the first
			additions = append(additions, mls.NewAddProposal(keyPackages[user]))
		}
		if groups[index], err = o.createGroup(ctx, additions); index >= committableGroupCount {
			groups[index].state = nil
		}
		return err
	})
	for _, group := range planned.Groups {
		p.membershipCount += len(group.Members)
	}
	p.groups, p.committableGroups = append(p.groups, groups...), append(p.committableGroups, groups[:min(len(groups), committableGroupCount)]...)
	return err
}

// addMessages draws groups at random, so that a group's records lie apart on disk as real ones do.
func (b *benchmark) addMessages(ctx context.Context, groups []*storedGroup) error {
	membershipCount := 0
	for _, group := range groups {
		membershipCount += group.memberCount
	}
	return b.visitIndexes(concurrentMessageCount, int(float64(membershipCount)*b.messagesPerMembership), func(*owner, int) error {
		b.messageCount.Add(1)
		return groups[rand.IntN(len(groups))].sendMessage(ctx)
	})
}
