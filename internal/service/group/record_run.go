package group

import (
	"math"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Each limit may be exceeded by one record.
const (
	maxRunBytes     = 128 << 10
	maxAllRunsBytes = 256 << 10
)

// ReadRecordRuns returns the records that a gateway's cache lacks. It checks no user's read access.
func (v *View) ReadRecordRuns(request *servicepb.ReadRecordsRequest) (*servicepb.ReadRecordsResponse, error) {
	response, byteCount := &servicepb.ReadRecordsResponse{}, 0
	for _, cursor := range request.Cursors {
		id, err := ParseID(cursor.GroupId)
		if err != nil || byteCount >= maxAllRunsBytes {
			return response, err
		}
		var fetched korvelv1.FetchResponse
		v.appendRecords(&fetched, id, cursor.Sequence+1, math.MaxUint64-1, fetchLimit{maxBytes: maxRunBytes, minCount: 1})
		run := &servicepb.RecordRun{}
		for index, record := range fetched.Records {
			byteCount += record.SizeVT()
			if record.Sequence != cursor.Sequence+1+uint64(index) || record.SizeVT() > servicepb.MaxPushedRecordBytes {
				break
			}
			run.Records = append(run.Records, wirefield.EncodeMessage(record))
			run.AbridgementPlans = append(run.AbridgementPlans, v.getAbridgementPlan(id, record))
		}
		response.Runs = append(response.Runs, run)
	}
	return response, nil
}
