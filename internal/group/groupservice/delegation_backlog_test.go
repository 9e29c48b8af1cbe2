package groupservice

import (
	"strings"
	"testing"
)

func TestFailedDelegationCarriesOnlyASmallBacklog(t *testing.T) {
	for messageBytes, expectedCount := range map[int]int{100: 2, 10_000: 0} {
		runWithGroup(t, 2, func(f *fixture) {
			owner, colleague := f.members[0], f.members[1]
			f.resyncMember(colleague)
			f.requireSuccess(colleague, colleague.BuildMessage(strings.Repeat("x", messageBytes)))
			_, responses := f.startDelegation(owner)
			if conflict := (<-responses).GetCommit().GetConflict(); conflict == nil || len(conflict.Records) != expectedCount {
				f.Fatalf("after a message of %d bytes the conflict has %d records, expected %d",
					messageBytes, len(conflict.GetRecords()), expectedCount)
			}
		})
	}
}
