//go:build faulttest

package stress

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/sim/localcluster"
)

// The operator's machine returns to a snapshot with its clock, and the first recovery's archive is lost.
func TestFaultRepeatedClockReusesAnIncarnation(t *testing.T) {
	run := func(t *testing.T, repeatsClock bool) {
		t.Parallel()
		e := newEnv(t, 3*time.Minute, localcluster.Options{NodeCount: 1})
		directory, snapshotTime := t.TempDir(), time.Now().Truncate(time.Minute)
		e.ok(e.Cluster.CreateBackup(e.ctx, directory))
		recoverCluster := func() uint64 {
			e.ok(e.Cluster.RestoreBackup(e.ctx, directory, (*localcluster.Node).EraseArchive))
			options := restore.Options{Policy: restore.TrustNewestCopy}
			if repeatsClock {
				options.ReadTime = func() time.Time { return snapshotTime }
			}
			incarnation, err := e.Cluster.ResumeShards(e.ctx, options)
			e.ok(err)
			return incarnation
		}
		if first, second := recoverCluster(), recoverCluster(); second == first {
			t.Errorf("both recoveries have incarnation %d", first)
		}
	}
	t.Run("fault", func(t *testing.T) { run(t, true) })
	t.Run("control", func(t *testing.T) { run(t, false) })
}
