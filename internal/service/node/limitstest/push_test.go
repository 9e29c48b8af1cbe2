//go:build linux && !race

package limitstest

import (
	"math"
	"slices"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func buildSubscription(group engine.GroupID, cursor uint64) *korvelv1.Request {
	return wrapBody(&korvelv1.SubscribeRequest{
		Groups: []*korvelv1.GroupCursor{{GroupId: group[:], Sequence: cursor}}, MaxRecordBytes: math.MaxUint32,
	})
}

// createBusyGroup returns a group whose messageCount messages of 50 KiB were pushed to subscriber and l.session.
func (l *limitTest) createBusyGroup(subscriber *transport.Session, messageCount int) engine.GroupID {
	group := requireValue(l.device.CreateGroup(l.ctx))
	requireValue(l.session.Call(l.ctx, buildSubscription(group, 1)))
	requireValue(subscriber.Call(l.ctx, buildSubscription(group, 1)))
	for range messageCount {
		requireValue(l.device.Send(l.ctx, group, make([]byte, 50<<10)))
	}
	return group
}

// checkRecentPush checks that a new subscriber at cursor is pushed the next record of group first. A session is
// also pushed the new records of its user's other groups, which may arrive earlier.
func (l *limitTest) checkRecentPush(group engine.GroupID, cursor uint64) {
	l.Helper()
	s := l.dialSessions(1)[0]
	s.writeRepeated(buildSubscription(group, cursor), 1)
	isOtherGroup := func(update *korvelv1.GroupUpdate) bool { return engine.GroupID(update.GroupId) != group }
	var updates []*korvelv1.GroupUpdate
	for len(updates) == 0 {
		updates = slices.DeleteFunc(requireValue(s.readFrame()).GroupUpdates, isOtherGroup)
	}
	if records := updates[0].Records; len(records) == 0 || records[0].Sequence != cursor+1 {
		l.Errorf("the push after sequence %d has head %d and %d records, expected the next record",
			cursor, updates[0].HeadSequence, len(records))
	}
}

func TestRecentPushes(t *testing.T) {
	l := startLimitTest(t)
	subscriber := l.OpenSession(heavyUser, l.key)
	oldest := l.createBusyGroup(subscriber, 20)
	l.checkRecentPush(oldest, 19)
	l.checkRecentPush(oldest, 10)
	l.runConcurrently(400, func(int) error {
		l.createBusyGroup(subscriber, 5)
		return nil
	})
	l.checkRecentPush(oldest, 19)
}

func TestPaddedSubscriptions(t *testing.T) {
	l := startLimitTest(t)
	request := buildSubscription(l.group, 1)
	request.GetSubscribe().ProtoReflect().SetUnknown(buildPadding(60 << 10))
	sockets := l.dialSessions(8)
	l.runConcurrently(len(sockets), func(index int) error {
		for range 500 {
			sockets[index].writeRepeated(request, 1)
		}
		return nil
	})
	requireValue(l.session.Call(l.ctx, buildSubscription(l.group, 1)))
}
