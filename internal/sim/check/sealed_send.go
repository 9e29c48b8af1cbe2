package check

import (
	"cmp"
	"slices"
	"time"

	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// measureSealedSends returns the times from the start of a message that a seal refused until the
// acknowledgement of the same device's next message to that group.
func measureSealedSends(attempts []*history.Attempt) *history.Histogram {
	sends := slices.DeleteFunc(slices.Clone(attempts), func(a *history.Attempt) bool { return a.Operation != history.Attempt_SEND })
	slices.SortFunc(sends, func(a, b *history.Attempt) int { return cmp.Compare(a.Start, b.Start) })
	durations, refusalTimes := &history.Histogram{}, map[deviceGroup]int64{}
	for _, send := range sends {
		key := deviceGroup{send.Device, send.Group}
		switch refusalTime, wasRefused := refusalTimes[key]; {
		case send.Code == korvelv1.Error_GROUP_SEALED && !wasRefused:
			refusalTimes[key] = send.Start
		case send.Sequence != 0 && wasRefused:
			durations.Add(time.Duration(send.Start+send.Duration-refusalTime) * time.Microsecond)
			delete(refusalTimes, key)
		}
	}
	return durations
}
