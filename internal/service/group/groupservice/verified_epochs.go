package groupservice

import (
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// reportVerifiedEpochs ignores a request that would change nothing. It needs no read barrier for that, because a lost
// report only costs a repair.
func (c *call) reportVerifiedEpochs(request *korvelv1.ReportVerifiedEpochsRequest) error {
	report, hints := group.DescribeVerifiedEpochs(c.caller.User, c.caller.DeviceKey, request), c.FindHints(c.id[:])
	report.OmitsExternalKey = c.caller.ClientVersion < korvelv1.ClientVersion4
	var needsWrite bool
	err := c.readSnapshot(func(view *group.View) error {
		if group.IsReportUseful(view.GetMember(c.id, report.User), report) {
			position := view.GetPosition(c.id)
			needsWrite = group.IsInHistory(report, position.Epoch, position.Head)
		}
		return nil
	})
	if err != nil || !needsWrite {
		return err
	}
	body := &grouppb.Command_VerifiedEpochs{VerifiedEpochs: report}
	_, err = c.proposeWrite(&grouppb.Command{Hints: hints, Body: body})
	return err
}
