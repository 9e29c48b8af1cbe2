package e2e

import (
	"errors"
	"testing"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/backup"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

// mixBackups returns a backup whose shards of olderKind come from older, and the others from newer.
func (s *restoreScenario) mixBackups(older, newer string, olderKind shard.Kind) string {
	olderBackup, olderErr := backup.Open(older)
	newerBackup, newerErr := backup.Open(newer)
	s.requireNoError(errors.Join(olderErr, newerErr))
	key := s.Cluster.GetBackupKey()
	s.requireNoError(errors.Join(olderBackup.SetKey(key), newerBackup.SetKey(key)))
	directory := s.t.TempDir()
	writer, err := backup.Create(directory, olderBackup.DeploymentID, key, olderBackup.Layout)
	s.requireNoError(err)
	for _, id := range olderBackup.ListShards() {
		source := newerBackup
		if id.Kind() == olderKind {
			source = olderBackup
		}
		s.requireSuccess(writer.WriteShard(id, func(visit shard.RowFunc) error { return source.ReadRows(id, visit) }))
	}
	s.requireNoError(errors.Join(writer.Commit(), writer.Close()))
	return directory
}

// testPartialRollback changes the devices and members of a group between recordState and its rollBack, which
// rolls back either the user's account or the group.
func testPartialRollback(s *restoreScenario, kind shard.Kind, recordState func() (rollBack func())) {
	phone, removed, added := s.linkDevice("phone"), s.enrolUser("removed"), s.enrolUser("added")
	s.createGroups(1, removed.User())
	group := s.groups[0]
	s.stealLaptop()
	rollBack := recordState()
	s.revokeLaptop(phone)
	s.requireSuccess(s.colleague.RemoveMembers(s.ctx, group, removed.User()))
	s.requireSuccess(s.colleague.AddMembers(s.ctx, group, added.User()))
	s.verifyConvergence(group, added, phone)
	rollBack()
	s.resumeShards(restore.Options{})

	members := []*fixture.Device{s.colleague, phone}
	if kind == shard.KindAccount {
		members = append(members, added)
	} else {
		s.waitForKind(added, group, engine.EventRemoved)
	}
	s.verifyConvergence(group, members...)
	s.waitForKind(removed, group, engine.EventRemoved)
	s.requireErrorIs(removed.SyncGroup(s.ctx, group), engine.ErrNotMember)
	s.verifyRevocation(phone)
	// An index that lacked a leaf would report this revocation as done at once (I5).
	readStatus := s.revokeAsAdministrator(added)
	if status := readStatus(); int(status.PendingCount) != len(members)-2 {
		s.t.Fatalf("the status is %v, expected %d pending groups", status, len(members)-2)
	}
}

func TestRestoreOfShardsFromDifferentMoments(t *testing.T) {
	t.Parallel()
	for _, olderKind := range []shard.Kind{shard.KindAccount, shard.KindGroup} {
		t.Run("older "+olderKind.String(), func(t *testing.T) {
			s, older, newer := newRestoreScenario(t), t.TempDir(), t.TempDir()
			testPartialRollback(s, olderKind, func() func() {
				s.requireNoError(s.Cluster.CreateBackup(s.ctx, older))
				return func() {
					s.requireNoError(s.Cluster.CreateBackup(s.ctx, newer))
					s.requireNoError(s.Cluster.RestoreBackup(s.ctx, s.mixBackups(older, newer, olderKind)))
				}
			})
		})
	}
}

// TestRestoreOfOneFencedShard fences one shard while the others, and all gateways, keep running.
func TestRestoreOfOneFencedShard(t *testing.T) {
	t.Parallel()
	for _, kind := range []shard.Kind{shard.KindAccount, shard.KindGroup} {
		t.Run(kind.String(), func(t *testing.T) {
			s := newRestoreScenario(t)
			phone := s.linkDevice("phone")
			s.createGroups(4)
			s.stealLaptop()
			s.revokeLaptop(phone)
			s.requireNoError(s.Cluster.RunAsOperator(s.ctx, func(client *cluster.Node) error {
				key := map[shard.Kind][]byte{shard.KindAccount: []byte(s.user), shard.KindGroup: s.groups[0][:]}[kind]
				fence := &ledgerpb.Command{Body: &ledgerpb.Command_Fence{Fence: string(shard.CauseUnsafeRecovery)}}
				_, err := ledger.Control.Call(s.ctx, client.Router(), client.Router().Layout().LocateKey(kind, key), fence)
				return err
			}))
			s.resumeShards(restore.Options{})
			for _, group := range s.groups {
				s.verifyConvergence(group, s.colleague, phone)
			}
			s.verifyRevocation(phone)
		})
	}
}

// TestRollbackOfSomeShards loses two of five nodes, while a third has missed the latest writes.
func TestRollbackOfSomeShards(t *testing.T) {
	t.Parallel()
	for _, kind := range []shard.Kind{shard.KindAccount, shard.KindGroup} {
		t.Run(kind.String(), func(t *testing.T) {
			s := newRestoreScenarioWithNodes(t, 5)
			phone, removed := s.linkDevice("phone"), s.enrolUser("removed")
			s.createGroups(4, removed.User())
			s.stealLaptop()
			placement, err := s.Cluster.FindAccountShard(s.ctx, s.user)
			if kind == shard.KindGroup {
				placement, err = s.Cluster.FindGroupShard(s.ctx, s.groups[0][:])
			}
			s.requireNoError(err)
			s.requireNoError(placement.Leader.Stop())
			s.revokeLaptop(phone)
			for _, group := range s.groups {
				s.requireSuccess(s.colleague.RemoveMembers(s.ctx, group, removed.User()))
			}
			if count := s.recoverUnsafely(placement.Leader, placement.Followers); count == 0 || count == 5 {
				t.Fatalf("%d of 5 shards were recovered, expected some but not all", count)
			}
			s.resumeShards(restore.Options{})
			for _, group := range s.groups {
				s.verifyConvergence(group, s.colleague, phone)
				s.requireErrorIs(removed.SyncGroup(s.ctx, group), engine.ErrNotMember)
			}
			s.verifyRevocation(phone)
		})
	}
}
