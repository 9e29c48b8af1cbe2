package runner

import (
	"maps"
	"slices"
	"sync"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/plan"
)

// One in untouchedSampleStride of a derived population's groups without traffic is audited.
const untouchedSampleStride = 16

// scheduledTraffic describes what all workers were to do in the groups of this worker's organizations.
type scheduledTraffic struct {
	// mutex guards the writes, which end with the measured phase.
	mutex sync.Mutex
	// groups holds each group in which the plan has an operation or a revoked user.
	groups map[uint64]groupTraffic
}

// groupTraffic describes the records that the plan leads to in one group.
type groupTraffic struct {
	messageCount                   uint32
	hasCommit, hasUnplannedRecords bool
}

func (t groupTraffic) addOperation(kind plan.OperationKind) groupTraffic {
	if kind == plan.OperationSend {
		t.messageCount++
	} else {
		t.hasCommit = true
	}
	return t
}

func (s *scheduledTraffic) addGroups(groups map[uint64]groupTraffic) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.Copy(groups, s.groups)
	s.groups = groups
}

// isAudited reports whether the checker gets the log of group and the members' final states. All workers of an
// organization decide alike. A record that a device sees in any other group is a violation, since no log has it.
func (w *worker) isAudited(group uint64) bool {
	_, isTouched := w.scheduled.groups[group]
	isSampled := group/uint64(len(w.plan.Organizations))%untouchedSampleStride == 0
	return isTouched || isSampled || !w.DerivesPopulation || w.plan.FindGroup(group) == nil
}

// listGroups returns the groups of d that satisfy isSelected.
func (d *simulatedDevice) listGroups(isSelected func(group uint64) bool) []engine.GroupID {
	return slices.DeleteFunc(d.ListGroups(), func(id engine.GroupID) bool {
		return !isSelected(observe.GetGroupKey(id[:]))
	})
}

// hasUnplannedRecords reports whether group can get records that are not in the plan, also during verification.
func (w *worker) hasUnplannedRecords(group uint64) bool {
	return w.scheduled.groups[group].hasUnplannedRecords || w.plan.FindGroup(group) == nil
}

// mayLackRecord is false if group has only messages, and d has received as many as the plan has.
func (d *simulatedDevice) mayLackRecord(group uint64) bool {
	d.streamMutex.Lock()
	defer d.streamMutex.Unlock()
	planned := d.worker.scheduled.groups[group]
	return d.streams[group].countDeliveries() < uint64(planned.messageCount) || planned.hasCommit || d.worker.hasUnplannedRecords(group)
}
