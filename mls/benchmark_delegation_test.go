package mls

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkDelegation times a bystander's processing of a leaf update, made by a commit or by a proposal in
// another member's commit. It also reports the bytes received, and the mean size of each member's next commit.
func BenchmarkDelegation(b *testing.B) {
	const memberCount = 111
	for _, fillCount := range []int{0, 6, memberCount} {
		for _, isDelegated := range []bool{false, true} {
			b.Run(fmt.Sprintf("filled=%d/delegated=%t", fillCount, isDelegated), func(b *testing.B) {
				var samples []delegationSample
				var receivedBytes, nextBytes float64
				for seed := range uint64(8) {
					sample := newDelegationSample(newDefaultTestGroup(b, memberCount), seed, fillCount, isDelegated)
					samples = append(samples, sample)
					receivedBytes, nextBytes = receivedBytes+sample.receivedBytes, nextBytes+sample.nextBytes
				}
				for index := 0; b.Loop(); index++ {
					sample := &samples[index%len(samples)]
					_, _, err := sample.bystander.ProcessCommit(sample.commit, ProcessOptions{Proposals: sample.proposals})
					requireNoError(b, err)
				}
				b.ReportMetric(receivedBytes/float64(len(samples)), "received-B")
				b.ReportMetric(nextBytes/float64(len(samples)), "next-commit-B")
			})
		}
	}
}

type delegationSample struct {
	bystander                *Group
	commit                   *Message
	proposals                []*Message
	receivedBytes, nextBytes float64
}

func newDelegationSample(g *testGroup, seed uint64, fillCount int, isDelegated bool) (sample delegationSample) {
	order := rand.New(rand.NewPCG(seed, 0)).Perm(len(g.members))
	for _, index := range order[len(order)-fillCount:] {
		g.commit(index, CommitOptions{})
	}
	committer := g.members[order[0]]
	if sample.bystander = g.members[order[2]]; isDelegated {
		options := LeafOptions{SignatureKey: g.suite.GenerateSigningKey()}
		proposal := requireValue(committer.ProposeUpdate(options, ProposalOptions{})).Message
		committer, sample.proposals = g.members[order[1]], []*Message{reparseMessage(proposal)}
		sample.receivedBytes = float64(len(proposal.Marshal()))
	}
	sample.commit = reparseMessage(requireValue(committer.Commit(CommitOptions{References: sample.proposals})).Message)
	sample.receivedBytes += float64(len(sample.commit.Marshal()))
	for _, index := range order[2:] {
		next, _, err := g.members[index].ProcessCommit(sample.commit, ProcessOptions{Proposals: sample.proposals})
		requireNoError(g.t, err)
		sample.nextBytes += float64(len(requireValue(next.Commit(CommitOptions{})).Message.Marshal())) / float64(len(order)-2)
	}
	return sample
}
