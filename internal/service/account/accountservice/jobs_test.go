package accountservice

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgertest"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/shardtest"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

var jobCaller = &servicepb.Caller{Administrator: "admin", Organization: testOrganization}

// enrolUsers returns the only device of each of userCount users, who are in the same groupCount groups.
func (f *fixture) enrolUsers(userCount, groupCount int) (devices []*korvelv1.DeviceReference) {
	for index := range userCount {
		user, device := fmt.Sprint("user", index), newTestDevice()
		id := servicepb.LocateAccount(f.cluster.Router(1).Layout(), user)
		transition := mustSucceed(virtualclient.CreateInnerGroup(device.key[:16], device.privateKey))
		enrol := &korvelv1.EnrolRequest{
			SignIn: buildSignIn(user, korvelv1.SignIn_ENROL, device), GroupInfo: transition.GroupInfo.Marshal(),
			Credential: buildCredentialRequest(transition),
		}
		response := mustSucceed(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(1), id, &servicepb.DeviceRequest{
			Caller: &servicepb.Caller{User: user, DeviceKey: device.key}, Request: &korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: enrol}},
		}))
		requireEqual(f, "error of an enrolment", response.GetError(), nil)
		reports := &servicepb.MembershipReports{}
		for groupIndex := range groupCount {
			attempt := &servicepb.JoinAttempt{User: user, GroupId: fmt.Append(nil, "group", groupIndex)}
			membership := &korvelv1.Membership{GroupId: attempt.GroupId, State: korvelv1.Membership_MEMBER, Sequence: 1}
			join := &servicepb.PrepareJoinRequest{Joins: []*servicepb.PrepareJoin{{Attempt: attempt}}}
			requireEqual(f, "error of a join", mustSucceed(servicepb.PrepareJoins.Call(f.Context(), f.cluster.Router(1), id, join)).Error, nil)
			reports.Reports = append(reports.Reports, &servicepb.MembershipReport{User: user, ClosedAttempt: attempt, Membership: membership})
		}
		mustSucceed(servicepb.ReportMemberships.Call(f.Context(), f.cluster.Router(1), id, reports))
		devices = append(devices, &korvelv1.DeviceReference{User: user, DeviceKey: device.key})
	}
	return devices
}

func (f *fixture) startJob(caller *servicepb.Caller, devices ...*korvelv1.DeviceReference) string {
	call := &accountpb.ListCall{Caller: caller, StartJob: &korvelv1.StartRevocationJobRequest{Devices: devices}}
	reply := mustSucceed(ServeList.Call(f.Context(), f.cluster.Router(1), accountShard, call))
	requireEqual(f, "error of the job", reply.Error, nil)
	synctest.Wait()
	return reply.Job.Id
}

func (f *fixture) getJobProgress(caller *servicepb.Caller, id string) *korvelv1.RevocationJobProgress {
	job := mustSucceed(GetJob.Call(f.Context(), f.cluster.Router(1), accountShard, &accountpb.JobQuery{Organization: caller.Organization, Id: id}))
	return FetchJobProgress(f.Context(), f.cluster.Router(1), caller, job, &korvelv1.GetRevocationJobRequest{CountsReasons: true})
}

// countCalls returns the number of later calls of method. They are lost while isLost is set.
func (f *fixture) countCalls(method shard.Method, isLost *atomic.Bool) *atomic.Int64 {
	callCount := new(atomic.Int64)
	f.cluster.SetInterceptor(func(_ shard.ID, called shard.Method, _ []byte) (fault shardtest.Fault) {
		if called == method {
			if callCount.Add(1); isLost.Load() {
				return shardtest.DropRequest
			}
		}
		return fault
	})
	return callCount
}

func TestJobSharesItsCallsAndDelaysNoOtherRevocation(t *testing.T) {
	const userCount, groupCount = 300, 20
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("first")
		devices := f.enrolUsers(userCount, groupCount)
		var isLost atomic.Bool
		isLost.Store(true)
		f.countCalls(servicepb.MethodRevocationBatch, &isLost)
		id := f.startJob(jobCaller, devices...)
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		advanceClock(time.Second)
		requireEqual(f, "the unrelated revocation is acknowledged", f.getStatus().Acknowledged, true)
		progress := f.getJobProgress(jobCaller, id)
		requireEqual(f, "recorded_count", progress.RecordedCount, userCount)
		requireEqual(f, "sealed_count without the group shard", progress.SealedCount, 0)
		requireEqual(f, "the reason of an unsealed leaf", progress.Pending[0].Reason, korvelv1.PendingGroup_AWAITING_SEAL)

		isLost.Store(false)
		advanceClock(7 * time.Second)
		progress = f.getJobProgress(jobCaller, id)
		requireEqual(f, "acknowledged_count", progress.AcknowledgedCount, userCount)
		requireEqual(f, "awaiting_recovery_count", progress.AwaitingRecoveryCount, userCount)
		requireEqual(f, "offline_group_count", progress.OfflineGroupCount, 1)
		requireEqual(f, "offline_leaf_count", progress.OfflineLeafCount, userCount)
		requireEqual(f, "the leaves with a member online", progress.Pending[0].LeafCount, userCount*(groupCount-1))
		requireEqual(f, "their reason", progress.Pending[0].Reason, korvelv1.PendingGroup_EVICTION_PROPOSED)
		sealCount, sealCallCount := 0, 0
		for _, batch := range f.batches.takeValues() {
			sealCount, sealCallCount = sealCount+len(batch.Seals), sealCallCount+min(len(batch.Seals), 1)
			if cost := computeBatchCost(batch); cost >= maxBatchCost+requestCost+groupCount {
				f.Errorf("a batch costs %d, expected at most one request above %d", cost, maxBatchCost)
			}
		}
		requireEqual(f, "the number of seals", sealCount, userCount)
		if maxCallCount := userCount*(requestCost+groupCount)/maxBatchCost + 2; sealCallCount > maxCallCount {
			f.Errorf("%d calls had seals, expected at most %d", sealCallCount, maxCallCount)
		}
	})
}

func TestJobSplitsTheSealOfAUserWithManyGroups(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		id := f.startJob(jobCaller, f.enrolUsers(1, maxGroupsPerSeal+1)...)
		advanceClock(time.Second)
		var groupCounts []int
		for _, batch := range f.batches.takeValues() {
			for _, seal := range batch.Seals {
				groupCounts = append(groupCounts, len(seal.GroupIds))
			}
		}
		requireEqual(f, "the groups of each seal", fmt.Sprint(groupCounts), fmt.Sprint([]int{maxGroupsPerSeal, 1}))
		requireEqual(f, "sealed_count", f.getJobProgress(jobCaller, id).SealedCount, 1)
	})
}

func TestSlowProgressCountsTheRemainingLeavesWithoutReasons(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		id := f.startJob(jobCaller, f.enrolUsers(devicesPerRead+1, 1)...)
		advanceClock(time.Second)
		f.cluster.SetInterceptor(func(_ shard.ID, method shard.Method, _ []byte) shardtest.Fault {
			if method == GetBatchProgress.Method {
				time.Sleep(reasonsTimeout)
			}
			return shardtest.NoFault
		})
		progress := f.getJobProgress(jobCaller, id)
		requireEqual(f, "offline_leaf_count", progress.OfflineLeafCount, devicesPerRead)
		requireEqual(f, "the reason of the other leaves", progress.Pending[0].Reason, korvelv1.PendingGroup_UNSPECIFIED)
		requireEqual(f, "their number", progress.Pending[0].LeafCount, 1)
	})
}

func TestJobSurvivesItsLeaderAndAnUnavailableShard(t *testing.T) {
	const userCount = 12
	runWithAccountShards(t, 2, func(f *fixture) {
		otherShard, devices := shard.NewID(shard.KindAccount, 1), f.enrolUsers(userCount, 1)
		f.cluster.SetAvailable(otherShard, false)
		id := f.startJob(jobCaller, devices...)
		advanceClock(time.Minute)
		progress := f.getJobProgress(jobCaller, id)
		if progress.UnavailableCount == 0 || progress.AcknowledgedCount == 0 || progress.UnavailableCount+progress.AcknowledgedCount != userCount {
			f.Fatalf("progress is %v, expected that only the other shard's devices are not acknowledged", progress)
		}
		f.cluster.ChangeLeader(accountShard)
		f.cluster.SetAvailable(otherShard, true)
		advanceClock(time.Minute)
		requireEqual(f, "acknowledged_count", f.getJobProgress(jobCaller, id).AcknowledgedCount, userCount)
		requireEqual(f, "the ID of the same devices", f.startJob(jobCaller, append(devices[1:], devices[1], devices[0])...), id)
		advanceClock(time.Minute)

		revokedCount := 0
		for _, shardID := range []shard.ID{accountShard, otherShard} {
			query := &servicepb.AuditQuery{Organization: testOrganization, Request: &korvelv1.ReadAuditLogRequest{}}
			for _, entry := range mustSucceed(ReadAuditLog.Call(f.Context(), f.cluster.Router(1), shardID, query)).Entries {
				if entry.Action == korvelv1.AuditEntry_REVOKED && entry.JobId == id && entry.Administrator == jobCaller.Administrator {
					revokedCount++
				}
			}
		}
		requireEqual(f, "the number of audit entries", revokedCount, userCount)
	})
}

func TestJobIsOpenUntilItsRevocationsAreAcknowledged(t *testing.T) {
	archive := &ledgertest.Archive{}
	runWithAccountShards(t, 1, func(f *fixture) {
		devices := f.enrolUsers(1, 1)
		archive.IsStalled.Store(true)
		id := f.startJob(jobCaller, devices...)
		advanceClock(time.Minute)
		callCount := f.countCalls(revokeBatch.Method, new(atomic.Bool))
		advanceClock(time.Minute)
		progress := f.getJobProgress(jobCaller, id)
		if progress.EnforcedCount != 1 || progress.AcknowledgedCount != 0 || callCount.Load() == 0 {
			f.Fatalf("progress is %v after %d repetitions, expected an enforced device whose batch is repeated", progress, callCount.Load())
		}
	}, archive.WrapFactory)
}

func TestJobRevokesNoDeviceOfAnotherOrganization(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		foreignCaller := &servicepb.Caller{Administrator: "admin", Organization: "other"}
		id := f.startJob(foreignCaller, &korvelv1.DeviceReference{User: testUser, DeviceKey: f.laptop.key})
		callCount := f.countCalls(revokeBatch.Method, new(atomic.Bool))
		advanceClock(time.Minute)
		requireEqual(f, "unknown_count", f.getJobProgress(foreignCaller, id).UnknownCount, 1)
		requireEqual(f, "state of the device", f.getDeviceState(testUser, f.laptop).State, korvelv1.Device_ACTIVE)
		requireEqual(f, "the calls of a finished job", callCount.Load(), 0)
		jobs := mustSucceed(ListJobs.Call(f.Context(), f.cluster.Router(1), accountShard, &accountpb.JobQuery{Organization: testOrganization}))
		requireEqual(f, "the number of jobs of the device's organization", len(jobs.Jobs), 0)
	})
}

func TestJobEvictsAUserWithAnAbsentSiblingAndRepeatsThat(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("first")
		countEvictions := func() (count int) {
			for _, batch := range f.batches.takeValues() {
				count += len(batch.Evictions)
			}
			return count
		}
		f.startJob(jobCaller, &korvelv1.DeviceReference{User: testUser, DeviceKey: f.laptop.key})
		advanceClock(2*time.Minute - time.Second)
		requireEqual(f, "the evictions within the delay", countEvictions(), 0)
		advanceClock(2 * time.Second)
		requireEqual(f, "the evictions after the delay", countEvictions(), 1)
		advanceClock(servicepb.MaxOfferInterval)
		requireEqual(f, "the repetitions", countEvictions(), 1)
		f.proposesEvictions.Store(true)
		advanceClock(proposedEvictionInterval)
		requireEqual(f, "the repetitions of an eviction that the log proposes", countEvictions(), 1)
		advanceClock(2 * servicepb.MaxOfferInterval)
		requireEqual(f, "its repetitions after proposedEvictionInterval", countEvictions(), 1)
		f.cluster.ChangeLeader(accountShard)
		advanceClock(time.Second)
		requireEqual(f, "the evictions by a new leader", countEvictions(), 1)
	})
}

func TestListApprovesOnlyOneCodeOfAUserWithoutDevices(t *testing.T) {
	runWithAccountShards(t, 2, func(f *fixture) {
		devices := f.enrolUsers(4, 1)
		f.startJob(jobCaller, devices[:3]...)
		buildRow := func(user string, key []byte) *korvelv1.ListRow {
			return &korvelv1.ListRow{User: user, Value: korvelv1.FormatRecoveryCode(user, korvelv1.ComputeKeyFingerprint(user, key))}
		}
		expectResults := func(expected string, rows ...*korvelv1.ListRow) {
			f.Helper()
			call := &accountpb.ListCall{Caller: jobCaller, ApproveRecoveries: &korvelv1.ApproveRecoveriesRequest{Rows: rows}}
			actual := ""
			for _, result := range mustSucceed(ServeList.Call(f.Context(), f.cluster.Router(1), accountShard, call)).Approvals.Results {
				actual += fmt.Sprintf("%s:%t ", result.Error.GetCode(), result.IsRecovered)
			}
			requireEqual(f, "the results", actual, expected)
		}
		const approved, refused = "UNSPECIFIED:false ", "INVALID_ARGUMENT:false "
		ownKey, thiefKey := newTestDevice().key, newTestDevice().key
		otherSpelling := &korvelv1.ListRow{User: "USER1", Value: buildRow("user1", thiefKey).Value}
		expectResults(approved+approved+refused+refused+refused+refused+"NOT_FOUND:false ",
			buildRow("user0", ownKey), buildRow("user0", ownKey), buildRow("user1", ownKey), otherSpelling,
			&korvelv1.ListRow{User: "user2", Value: buildRow("user0", ownKey).Value}, buildRow("user3", ownKey), buildRow("absent", ownKey))
		expectResults(refused+approved+"UNSPECIFIED:true ",
			buildRow("user0", thiefKey), buildRow("user1", ownKey), buildRow("user3", devices[3].DeviceKey))
	})
}
