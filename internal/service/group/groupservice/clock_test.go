package groupservice

import (
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The leader's clock is behind that of the majority. A query from the time of a theft must find the thief's change.
func TestRecordsAndChangesHaveTheConfiguredTime(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("offset ", offset), func(t *testing.T) {
			runWithGroup(t, 2, func(f *fixture) {
				time.Sleep(time.Second) // The addition of the second member precedes the theft.
				f.clockOffset.Store(int64(offset))
				thief, expectedUnixMs := f.members[0], time.Now().Add(offset).UnixMilli()
				afterSequence := f.sendFromDevice(thief, "laptop").Sequence - 1
				f.requireSuccess(thief, thief.BuildCommit(nil, mls.NewRemoveProposal(1)))
				records := f.requireSuccess(thief, &korvelv1.FetchRequest{AfterSequence: afterSequence}).GetFetch().GetRecords()
				if len(records) != 2 || min(records[0].UnixMs, records[1].UnixMs) < expectedUnixMs {
					f.Errorf("the records are %v, expected 2 with a unix_ms of at least %d", records, expectedUnixMs)
				}
				query := &servicepb.ChangeQuery{User: thief.User, DeviceKey: []byte(thief.User), SinceUnixMs: expectedUnixMs}
				changes := grouptest.Must(servicepb.ListChanges.Call(f.Context(), f.cluster.Router(1), groupShard, query)).Changes
				if len(changes) != 1 {
					f.Errorf("the changes since %d are %v, expected the removal", expectedUnixMs, changes)
				}
			})
		})
	}
}
