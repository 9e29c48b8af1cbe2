package engine

import (
	"context"

	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
)

// FetchRecords is the step of Send and SyncGroup that follows their check of the group's status.
func (d *Device) FetchRecords(ctx context.Context, id GroupID) error {
	return d.groups.Find(id).Follower.FetchRecords(ctx, groupclient.ForegroundFetchBytes)
}

// ReportRestore leaves the group as a restore does that another member has rebuilt.
func (d *Device) ReportRestore(id GroupID) {
	d.groups.Find(id).HandleEvent(groupstate.RestoreSurvived{})
}
