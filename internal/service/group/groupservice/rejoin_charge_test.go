package groupservice

import (
	"testing"

	"korvel.example/korvel/mls"
)

func TestOnlyTheCommitThatEndsAnEvictionIsARejoin(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		evicted := f.members[0]
		evicted.IssueCredential(1)
		f.evictMember(evicted, true)
		f.commitServiceProposals(f.members[1])
		for _, expected := range []bool{true, false} {
			var proposals []*mls.Proposal
			if !expected { // A resync.
				proposals = append(proposals, evicted.BuildRemove())
			}
			response := f.requireSuccess(evicted, evicted.BuildExternalCommit(f.getGroupInfo(evicted), proposals...)).GetCommit()
			f.syncMembers(evicted)
			if response.Sequence == 0 || response.IsRejoin != expected {
				f.Fatalf("the response is %v, expected a sequence and is_rejoin %t", response, expected)
			}
		}
	})
}
