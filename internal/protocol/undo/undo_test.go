package undo

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// During an outage of the archive the service applies each request, and delays its reply. The control replies at once.
func TestDelayedRepliesBlockNoOtherGroup(t *testing.T) {
	const groupCount = 3000
	var changes []*korvelv1.MembershipChange
	for index := range uint32(groupCount) {
		changes = append(changes, &korvelv1.MembershipChange{
			GroupId: binary.BigEndian.AppendUint32(nil, index), DeviceKey: []byte{byte(index % 3)},
		})
	}
	type undoFunc = func(context.Context, *korvelv1.UndoMembershipChangesRequest) error
	for entryPoint, undoChanges := range map[string]func(context.Context, undoFunc) error{
		"undo": func(ctx context.Context, callUndo undoFunc) error {
			return Client{CallUndo: callUndo}.undoInOrder(ctx, true, changes)
		},
		"review": func(ctx context.Context, callUndo undoFunc) error {
			return undoAdditions(ctx, changes, func(ctx context.Context, request *korvelv1.DecideReviewRequest) error {
				return callUndo(ctx, request.Undo)
			})
		},
	} {
		for name, replyDelay := range map[string]time.Duration{"outage": time.Hour, "control": 0} {
			t.Run(entryPoint+" "+name, func(t *testing.T) {
				bubble.RunTest(t, func(t *testing.T) {
					var timelyGroupCount atomic.Int64
					start := time.Now()
					err := undoChanges(t.Context(), func(_ context.Context, request *korvelv1.UndoMembershipChangesRequest) error {
						if time.Since(start) < 10*time.Second {
							timelyGroupCount.Add(int64(len(request.GroupIds)))
						}
						time.Sleep(replyDelay)
						return nil
					})
					if count := timelyGroupCount.Load(); err != nil || count != groupCount || time.Since(start) < replyDelay {
						t.Errorf("the undo reached %d groups in 10 s and returned %v after %v, expected %d groups and nil after the replies",
							count, err, time.Since(start), groupCount)
					}
				})
			})
		}
	}
}
