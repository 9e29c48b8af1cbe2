package groupservice

import (
	"slices"
	"testing"
	"time"
)

func TestUndoIsReportedToTheOwnersAccountAcrossALeaderChange(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		accomplice, query := f.addAccomplice()
		query.UndoId, query.Administrator = []byte("undo"), "admin"
		f.requireUndo(query, 1)
		f.cluster.ChangeLeader(groupShard)
		time.Sleep(time.Minute)
		f.accounts.mutex.Lock()
		defer f.accounts.mutex.Unlock()
		reports := f.accounts.undoReports
		if len(reports) == 0 || reports[0].User != query.User || reports[0].Undo.Administrator != "admin" ||
			!slices.Equal(reports[0].Undo.RemovedUsers, []string{accomplice.User}) {
			f.Fatalf("the reports are %v, expected one of the undo", reports)
		}
	})
}
