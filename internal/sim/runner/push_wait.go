package runner

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/audit"
	"korvel.example/korvel/internal/sim/observe"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// stallTimeout is how long no device of the worker must advance before the missing records count as
	// undelivered. It exceeds the SDK's ping interval plus its longest retry delay, and a gateway's hold of a commit.
	stallTimeout       = 30 * time.Second
	cursorPollInterval = 100 * time.Millisecond
)

// follower is a connected device, in this process or in its own.
type follower struct {
	*simulatedDevice
	// readCursors is observe.ReadCursors for the device, but may omit groups in which it has every record.
	// It causes no request to the service.
	readCursors func(context.Context, []engine.GroupID) (observe.Cursors, error)
	// cursors holds the groups in which the device may lack a record.
	cursors observe.Cursors
}

// logTail describes the records of a group after the lowest cursor of the local followers.
type logTail struct {
	id                   engine.GroupID
	reader               int
	cursor, lastSequence uint64
}

// groupFilter selects groups of a background device. Siblings are checked in all their groups.
type groupFilter func(d *simulatedDevice, group uint64) bool

func (w *worker) listFollowers(isSelected groupFilter) (followers []*follower) {
	for _, d := range w.listOnlineDevices() {
		readCursors := func(_ context.Context, groups []engine.GroupID) (observe.Cursors, error) {
			if len(groups) == 0 {
				groups = d.listGroups(func(group uint64) bool { return isSelected(d, group) })
			}
			if len(groups) == 0 {
				return nil, nil
			}
			return observe.ReadCursors(d.Device, groups), nil
		}
		followers = append(followers, &follower{simulatedDevice: d, readCursors: readCursors})
	}
	for _, r := range w.revocations {
		for _, s := range r.siblings {
			if process := s.getLiveProcess(); process != nil {
				followers = append(followers, &follower{simulatedDevice: s.simulatedDevice, readCursors: process.ReadCursors})
			}
		}
	}
	return followers
}

// waitForPushes waits until every connected device has reached the last message or commit of each selected group
// by itself, and records where one has not (P7). It must precede the syncs, which would hide a lost push.
func (v *verifier) waitForPushes(ctx context.Context, isSelected groupFilter) error {
	followers := v.listFollowers(isSelected)
	err := newReportingStep(v.worker, "read cursors", followers, func(ctx context.Context, f *follower) (err error) {
		f.cursors, err = f.readCursors(ctx, nil)
		return err
	})(ctx)
	if err != nil {
		return err
	}
	tails := map[engine.GroupID]*logTail{}
	for _, f := range followers {
		for id, cursor := range f.cursors {
			if tails[id] == nil || cursor < tails[id].cursor {
				tails[id] = &logTail{id: id, reader: f.user, cursor: cursor}
			}
		}
	}
	if err := newReportingStep(v.worker, "read log tails", slices.Collect(maps.Values(tails)), v.readTail)(ctx); err != nil {
		return err
	}
	describeProgress := func() string { return fmt.Sprintf("%d devices", len(followers)) }
	return v.runWithProgress("wait for pushes", describeProgress, func() error {
		v.reportError("wait for pushes", waitForFollowers(ctx, followers, tails))
		return ctx.Err()
	})
}

func (v *verifier) readTail(ctx context.Context, tail *logTail) error {
	records, err := audit.FetchGroupLog(ctx, v.getSession(tail.reader), tail.id[:], tail.cursor)
	for _, record := range records {
		if record.Kind == korvelv1.Record_MESSAGE || record.Kind == korvelv1.Record_COMMIT {
			tail.lastSequence = record.Sequence
		}
	}
	if korvelv1.GetErrorCode(err) == korvelv1.Error_NOT_MEMBER {
		return nil
	}
	return err
}

func waitForFollowers(ctx context.Context, followers []*follower, tails map[engine.GroupID]*logTail) error {
	followers = slices.Clone(followers)
	for deadline := time.Now().Add(stallTimeout); ; sleepFor(ctx, cursorPollInterval) {
		isLastPoll := time.Now().After(deadline)
		for _, f := range followers {
			hasAdvanced, err := f.pollCursors(ctx, tails)
			if err != nil {
				return err
			} else if hasAdvanced {
				deadline, isLastPoll = time.Now().Add(stallTimeout), false
			}
		}
		followers = slices.DeleteFunc(followers, func(f *follower) bool { return len(f.cursors) == 0 })
		if len(followers) == 0 || ctx.Err() != nil {
			return ctx.Err()
		} else if isLastPoll {
			break
		}
	}
	for _, f := range followers {
		f.streamMutex.Lock()
		for id := range f.cursors {
			f.getStream(observe.GetGroupKey(id[:])).endRun().StalledSequence = tails[id].lastSequence
		}
		f.streamMutex.Unlock()
	}
	return nil
}

// pollCursors drops the groups that are complete, and reads the cursors of the others again.
func (f *follower) pollCursors(ctx context.Context, tails map[engine.GroupID]*logTail) (hasAdvanced bool, err error) {
	maps.DeleteFunc(f.cursors, func(id engine.GroupID, cursor uint64) bool { return cursor >= tails[id].lastSequence })
	if len(f.cursors) == 0 {
		return false, nil
	}
	previous := f.cursors
	f.cursors, err = f.readCursors(ctx, slices.Collect(maps.Keys(previous)))
	return !maps.Equal(previous, f.cursors), err
}
