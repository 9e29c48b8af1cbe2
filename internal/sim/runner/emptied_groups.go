package runner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/undo"
	"korvel.example/korvel/internal/sim/audit"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/sibling"
	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// Each revoked user has a range of emptiedGroupStride group IDs from firstEmptiedGroup on.
	firstEmptiedGroup  = 1 << 43
	emptiedGroupStride = 1 << 16
	// Every second of the emptiedGroupMemberCount other members is offline until the others are back.
	emptiedGroupMemberCount = 8
)

// emptiedGroups is the stolen device action empty_groups and its undo. The groups and their other members are
// outside the plan, because the planned traffic needs the planned members.
type emptiedGroups struct {
	*theft
	ids                           []engine.GroupID
	onlineMembers, offlineMembers []*engine.Device
	users                         []string
	startTime                     time.Time
	// records holds what the other members can read of each group, by sequence.
	records map[engine.GroupID]map[uint64]*korvelv1.Record
}

// prepareEmptiedGroups does nothing unless the workload has the action.
func (t *theft) prepareEmptiedGroups(ctx context.Context) error {
	if !slices.Contains(t.StolenDeviceActions, workload.ActionEmptyGroups) {
		return nil
	}
	e := &emptiedGroups{theft: t, records: map[engine.GroupID]map[uint64]*korvelv1.Record{}}
	firstUser := len(t.worker.plan.Users) + intrusionUserCount*len(t.worker.plan.Revocations) + emptiedGroupMemberCount*t.User
	for index := range emptiedGroupMemberCount {
		member, err := t.enrolUnplannedUser(ctx, firstUser+index)
		if err != nil {
			return err
		}
		e.users = append(e.users, member.User())
		if index%2 == 0 {
			e.onlineMembers = append(e.onlineMembers, member)
		} else {
			e.offlineMembers = append(e.offlineMembers, member)
		}
	}
	for index := range max(1, len(t.Groups)/groupsPerIntrusion) {
		id := t.worker.buildGroupID(firstEmptiedGroup + emptiedGroupStride*t.User + index)
		e.ids, e.records[id] = append(e.ids, id), map[uint64]*korvelv1.Record{}
	}
	t.emptiedGroups = e
	err := e.runInEachGroup(func(id engine.GroupID) error { return e.createGroup(ctx, id) })
	for _, member := range e.offlineMembers {
		member.Disconnect()
	}
	return err
}

func (e *emptiedGroups) runInEachGroup(run func(engine.GroupID) error) error {
	var calls errgroup.Group
	for _, id := range e.ids {
		calls.Go(func() error { return run(id) })
	}
	return calls.Wait()
}

func (e *emptiedGroups) createGroup(ctx context.Context, id engine.GroupID) error {
	creator := e.onlineMembers[0]
	err := creator.CreateGroupWithID(ctx, id)
	if err != nil {
		return err
	}
	_, err = creator.AddMembers(ctx, id, append([]string{e.getUserName()}, e.users[1:]...)...)
	for _, member := range append([]*engine.Device{e.device.Device}, e.offlineMembers...) {
		err = errors.Join(err, member.SyncGroup(ctx, id))
	}
	return err
}

func (e *emptiedGroups) removeAllMembers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, e.worker.Workload.Duration.Duration+operationTimeout)
	defer cancel()
	// The nodes' clocks may be behind. The device has made no earlier change in these groups.
	e.startTime = time.Now().Add(-operationTimeout)
	return e.runInEachGroup(func(id engine.GroupID) error {
		position, err := e.device.RemoveMembers(ctx, id, e.users...)
		e.recordEmptiedGroup(id, position.Sequence)
		return errors.Join(err, e.device.LeaveGroup(ctx, id))
	})
}

func (r *revocation) recordEmptiedGroup(id engine.GroupID, sequence uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, t := range r.thefts {
		if t.record.EmptiedGroups == nil {
			t.record.EmptiedGroups = map[uint64]uint64{}
		}
		t.record.EmptiedGroups[observe.GetGroupKey(id[:])] = sequence
	}
}

// restoreGroups has a sibling undo the removals, or the help desk if none is running, and requires every member
// who has a running device to rejoin.
func (e *emptiedGroups) restoreGroups(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, e.worker.Workload.Duration.Duration+operationTimeout)
	defer cancel()
	if s := e.findLiveSibling(); s != nil {
		err = s.process.Load().UndoChanges(ctx, e.device.id, e.startTime, e.ids)
	}
	if e.findLiveSibling() == nil {
		_, err = e.undoAsAdministrator(ctx, e.startTime, func(ctx context.Context, client undo.Client) ([]*korvelv1.MembershipChange, error) {
			return sibling.UndoInGroups(ctx, client, e.ids)
		})
	}
	if err == nil {
		err = e.waitForMembers(ctx, e.onlineMembers)
	}
	members := slices.Concat(e.onlineMembers, e.offlineMembers)
	for _, member := range e.offlineMembers {
		member.Connect()
	}
	if err == nil {
		err = e.waitForMembers(ctx, members)
	}
	for _, member := range members {
		err = errors.Join(err, e.collectRecords(ctx, member), member.Close())
	}
	return err
}

// waitForMembers returns once each of members sees, in every group, a leaf of each and a new one of the owner.
// It makes no request, so they must rejoin by themselves.
func (e *emptiedGroups) waitForMembers(ctx context.Context, members []*engine.Device) error {
	for _, id := range e.ids {
		for err := e.checkMembers(ctx, id, members); err != nil; err = e.checkMembers(ctx, id, members) {
			if !sleepFor(ctx, maxPollInterval) {
				return fmt.Errorf("group %s: %w", id, err)
			}
		}
	}
	return nil
}

func (e *emptiedGroups) checkMembers(ctx context.Context, id engine.GroupID, members []*engine.Device) error {
	expectedCount := len(members)
	if s := e.findLiveSibling(); s != nil {
		expectedCount++
		count, err := s.process.Load().CountMembers(ctx, id)
		if count != expectedCount {
			return errors.Join(fmt.Errorf("the owner sees %d members, expected %d", count, expectedCount), err)
		}
	}
	for _, member := range members {
		state, err := member.GetGroup(id)
		if state.MemberCount != expectedCount {
			return errors.Join(fmt.Errorf("user %q sees %d members, expected %d", member.User(), state.MemberCount, expectedCount), err)
		}
	}
	return nil
}

func (e *emptiedGroups) collectRecords(ctx context.Context, member *engine.Device) error {
	session := e.worker.setupClients[0].OpenSession(member.User(), member.PrivateKey(), transport.Handler{})
	defer session.Close()
	return e.runInEachGroup(func(id engine.GroupID) error {
		records, err := audit.FetchGroupLog(ctx, session, id[:], 0)
		for _, record := range records {
			e.records[id][record.Sequence] = record
		}
		return err
	})
}

// completeLog adds to the owner's records those of the other members, since nobody may read an emptied group's
// whole log. For any other group, and if e is nil, it returns ownerRecords.
func (e *emptiedGroups) completeLog(id engine.GroupID, ownerRecords []*korvelv1.Record) (log []*korvelv1.Record) {
	if e == nil || e.records[id] == nil {
		return ownerRecords
	}
	records := e.records[id]
	for _, record := range ownerRecords {
		records[record.Sequence] = record
	}
	for _, sequence := range slices.Sorted(maps.Keys(records)) {
		log = append(log, records[sequence])
		// Nobody may read the record of the undo, which repeats the proposal to remove the last leaf.
		if records[sequence].Kind == korvelv1.Record_PROPOSAL && records[sequence+1] == nil && records[sequence+2] != nil {
			repeated := records[sequence].CloneVT()
			repeated.Sequence++
			log = append(log, repeated)
		}
	}
	return log
}
