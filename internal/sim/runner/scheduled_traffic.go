package runner

import (
	"maps"
	"slices"
	"sync"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/sim/observe"
)

// One in untouchedSampleStride of a derived population's groups without traffic is audited.
const untouchedSampleStride = 16

// scheduledTraffic describes what all workers were to do in the groups of this worker's organizations.
type scheduledTraffic struct {
	// mutex guards the writes, which end with the measured phase.
	mutex sync.Mutex
	// maxMessageCounts bounds the messages of each group in which the plan has an operation or a revoked user.
	maxMessageCounts map[uint64]uint64
}

func (s *scheduledTraffic) addGroups(maxMessageCounts map[uint64]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.Copy(maxMessageCounts, s.maxMessageCounts)
	s.maxMessageCounts = maxMessageCounts
}

// isAudited reports whether the checker gets the log of group and the members' final states. All workers of an
// organization decide alike. A record that a device sees in any other group is a violation, since no log has it.
func (w *worker) isAudited(group uint64) bool {
	_, isTouched := w.scheduled.maxMessageCounts[group]
	isSampled := group/uint64(len(w.plan.Organizations))%untouchedSampleStride == 0
	return isTouched || isSampled || !w.DerivesPopulation || w.plan.FindGroup(group) == nil
}

// listGroups returns the groups of d that satisfy isSelected.
func (d *simulatedDevice) listGroups(isSelected func(group uint64) bool) []deviceengine.GroupID {
	return slices.DeleteFunc(d.ListGroups(), func(id deviceengine.GroupID) bool {
		return !isSelected(observe.GetGroupKey(id[:]))
	})
}

// mayLackMessage is false if d has received as many messages of group as the plan has.
func (d *simulatedDevice) mayLackMessage(group uint64) bool {
	d.streamMutex.Lock()
	defer d.streamMutex.Unlock()
	receivedCount := d.streams[group].countDeliveries()
	return receivedCount < d.worker.scheduled.maxMessageCounts[group] || d.worker.plan.FindGroup(group) == nil
}
