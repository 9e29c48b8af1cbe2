package groupservice

import (
	"context"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/servicepb"
)

// readRecords needs no read barrier, because a gateway asks only for records that it knows to be committed.
func (s *service) readRecords(_ context.Context, request *servicepb.ReadRecordsRequest) (response *servicepb.ReadRecordsResponse, err error) {
	err = s.headWorkers.runTask(func() error {
		return s.readWithSegments(segmentReader{s.replica, s.headWorkers}, func(view *group.View) (err error) {
			response, err = view.ReadRecordRuns(request)
			return err
		})
	})
	return response, err
}
