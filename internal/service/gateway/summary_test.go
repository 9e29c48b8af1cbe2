package gateway

import (
	"slices"
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestSummaryRevealsAChangeInEveryBucket(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		ids := b.createGroups(10*korvelv1.MaxSummaryBuckets, "kofi")
		s, isTested := connectClient(t, g).openSession("kofi"), map[uint32]bool{}
		for _, behind := range ids {
			request := buildResume(nil, false)
			summary := korvelv1.NewGroupSummary(7, len(ids))
			bucket := summary.FindBucket(behind)
			if isTested[bucket] {
				continue
			}
			isTested[bucket], request.GetSubscribe().Summary = true, summary
			for _, id := range ids {
				if id == behind {
					summary.AddCursor(id, 0)
				} else {
					summary.AddCursor(id, 1)
				}
			}
			response := s.expectChangedGroups(s.sendRequest(request))
			isListed := slices.ContainsFunc(response.Heads, func(head *korvelv1.GroupCursor) bool { return groupID(head.GroupId) == behind })
			if !isListed || !slices.Equal(response.ChangedBuckets, []uint32{bucket}) {
				t.Fatalf("the response is %v, expected only bucket %d, with the head of group %x", response, bucket, behind)
			}
		}
		if len(isTested) != korvelv1.MaxSummaryBuckets {
			t.Errorf("the groups cover %d buckets, expected %d", len(isTested), korvelv1.MaxSummaryBuckets)
		}
	})
}
