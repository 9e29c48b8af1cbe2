package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/benchmarks/internal/client"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// population has groups of the same users, in random orders, whose trees have blank parents.
type population struct {
	// keyPackages are those of the members other than the committers. The first is the one that is replaced.
	keyPackages []*mls.KeyPackage
	groups      []benchmarkGroup
}

type benchmarkGroup struct {
	state        *mls.Group
	replacedLeaf mls.LeafIndex
	// request is the commit that led to state.
	request *korvelv1.Request
}

func visitIndexes(concurrency, count int, visit func(index int) error) error {
	var visitors errgroup.Group
	visitors.SetLimit(concurrency)
	for index := range count {
		visitors.Go(func() error { return visit(index) })
	}
	return visitors.Wait()
}

// getConnection and getSessionID take the index of a group or of its committer.
func (b *benchmark) getConnection(index int) *client.Connection {
	return b.connections[index%committerCount%connectionCount]
}

func getSessionID(index int) uint32 { return uint32(index%committerCount + 1) }

func (b *benchmark) createGroups(ctx context.Context) error {
	leaves := make([]mls.LeafOptions, committerCount)
	b.keyPackages, b.groups = make([]*mls.KeyPackage, b.memberCount-1), make([]benchmarkGroup, b.groupCount)
	if err := visitIndexes(committerCount, committerCount+len(b.keyPackages), func(index int) (err error) {
		if index < committerCount {
			leaves[index], err = b.getConnection(index).EnrolUser(ctx, getSessionID(index))
		} else {
			b.keyPackages[index-committerCount], err = b.getConnection(index).EnrolMember(ctx, uint32(index+1))
		}
		return err
	}); err != nil {
		return err
	}
	return visitIndexes(committerCount, b.groupCount, func(index int) (err error) {
		g := &b.groups[index]
		if _, g.state, err = b.getConnection(index).CreateGroup(ctx, getSessionID(index), leaves[index%committerCount]); err != nil {
			return err
		}
		var additions []*mls.Proposal
		for position, member := range rand.Perm(len(b.keyPackages)) {
			if additions = append(additions, mls.NewAddProposal(b.keyPackages[member])); member == 0 {
				g.replacedLeaf = mls.LeafIndex(position + 1)
			}
		}
		if err := g.buildCommit(mls.CommitOptions{Proposals: additions, OmitPath: true}); err != nil {
			return err
		}
		return b.submitCommit(ctx, index)
	})
}

// buildCommit relies on a log that has the creation and one record for each epoch.
func (g *benchmarkGroup) buildCommit(options mls.CommitOptions) error {
	result, err := g.state.Commit(options)
	if err == nil {
		g.state, g.request = result.Group, client.BuildCommitRequest(result, result.Group.Epoch())
	}
	return err
}

func (b *benchmark) buildBurst() error {
	return visitIndexes(runtime.GOMAXPROCS(0), b.groupCount, func(index int) error {
		var options mls.CommitOptions
		if b.replacesLeaf {
			options.Proposals = []*mls.Proposal{
				mls.NewRemoveProposal(b.groups[index].replacedLeaf), mls.NewAddProposal(b.keyPackages[0]),
			}
		}
		return b.groups[index].buildCommit(options)
	})
}

func (b *benchmark) submitCommit(ctx context.Context, index int) error {
	request := b.groups[index].request
	response, err := b.getConnection(index).CallService(ctx, getSessionID(index), request)
	if sequence, expected := response.GetCommit().GetSequence(), request.GetCommit().AfterSequence+1; err == nil && sequence != expected {
		return fmt.Errorf("the commit of group %d has sequence %d, expected %d", index, sequence, expected)
	}
	return err
}
