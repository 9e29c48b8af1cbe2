package account

import (
	"bytes"
	"fmt"
	"testing"

	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func TestCredentialNeedsExactlyTheUnrevokedDevices(t *testing.T) {
	f := newFixture(t)
	admittedEarlier := f.buildTransition(0, "phone", "laptop", "tablet")
	f.revokeDevice("laptop")
	f.requireCode(f.commitInner("laptop", admittedEarlier), korvelv1.Error_DEVICE_REVOKED)
	for _, transition := range []*accountpb.InnerTransition{
		admittedEarlier, f.buildTransition(0, "phone", "tablet"), f.buildTransition(1, "phone", "laptop", "tablet"),
		f.buildTransition(1, "phone", "laptop"), f.buildTransition(1, "phone"),
	} {
		f.requireCode(f.commitInner("phone", transition), korvelv1.Error_STALE_CREDENTIAL)
	}
	removal, rival := f.buildTransition(1, "phone", "tablet"), f.buildTransition(1, "tablet", "phone")
	first, retry := f.requireSuccess(f.commitInner("phone", removal)), f.requireSuccess(f.commitInner("phone", removal))
	requireEqual(t, "sequence of the retry", retry.Sequence, first.Sequence)
	requireEqual(t, "generation ranges of the retry", len(retry.Generations), 0)
	f.requireCode(f.commitInner("tablet", rival), korvelv1.Error_WRONG_EPOCH)
}

func TestLinkRequestsAreBoundedAndExpire(t *testing.T) {
	f := newFixture(t)
	f.requireCode(f.addDevice("unknown", "phone", "laptop", "tablet"), korvelv1.Error_STALE_CREDENTIAL)
	f.requireCode(f.requestLink("0", 1), korvelv1.Error_STALE_SIGN_IN)
	for index := range korvelv1.MaxDevices - 3 {
		f.requireSuccess(f.requestLink(fmt.Sprint(index), 0))
	}
	f.requireSuccess(f.requestLink("0", 0))
	f.requireCode(f.requestLink("excess", 0), korvelv1.Error_TOO_LARGE)
	f.requireCode(f.commitInner("0", f.buildTransition(0, "phone", "laptop", "tablet")), korvelv1.Error_PERMISSION_DENIED)

	f.advanceDays(8)
	f.requireCode(f.addDevice("0", "phone", "laptop", "tablet"), korvelv1.Error_STALE_CREDENTIAL)
	requireEqual(t, "device count", len(ListDevices(f.store, testUser)), 3)
	_, err := GetLink(f.store, &servicepb.Caller{User: testUser, DeviceKey: []byte("tablet")})
	requireEqual(t, "code for an expired Welcome", korvelv1.GetErrorCode(err), korvelv1.Error_EXPIRED)
}

func TestRecoveryRevokesEveryDevice(t *testing.T) {
	f := newFixture(t)
	f.joinGroup(0, "")
	f.requireSuccess(f.requestLink("linking", 0))
	f.requireCode(f.enrolDevice("new", &accountpb.Enrol{Creation: f.buildTransition(3, "new")}), korvelv1.Error_ALREADY_EXISTS)
	recovery := &accountpb.Enrol{Recover: true, Creation: f.buildTransition(3, "new")}
	f.requireSuccess(f.enrolDevice("new", recovery))
	f.requireSuccess(f.enrolDevice("new", recovery))
	requireEqual(t, "revoked devices in a grant", len(BuildLeaseGrant(f.store, &servicepb.LeaseRequest{}).Revoked), 3)
	requireEqual(t, "linking devices", len(f.getAccount().LinkingKeys), 0)
	requireEqual(t, "pending groups", f.getStatus("phone").PendingCount, 1)
	f.advanceDays(7) // Until then, a recovery needs approval.
	f.requireCode(f.enrolDevice("newer", &accountpb.Enrol{Recover: true, Creation: f.buildTransition(4, "newer")}),
		korvelv1.Error_STALE_SIGN_IN)
	f.requireCode(f.enrolDevice("phone", &accountpb.Enrol{Recover: true, SignInRevocationCount: 3, Creation: f.buildTransition(4, "phone")}), korvelv1.Error_DEVICE_REVOKED)
	f.requireCode(f.requestLink("phone", 3), korvelv1.Error_DEVICE_REVOKED)
}

func TestGenerationsAreNeverReservedTwice(t *testing.T) {
	f := newFixture(t)
	epochID := f.getAccount().EpochId
	reserveGenerations := func(device string) *Result {
		request := &korvelv1.ReserveGenerationsRequest{EpochId: epochID, OperationType: operationLeafNode, Count: 30000}
		return f.applyCommand(device, &accountpb.Command{Body: &accountpb.Command_ReserveGenerations{ReserveGenerations: request}})
	}
	for next := uint32(initialLeafNodeGenerations); next != virtualclient.MaxGenerations; {
		reserved := f.requireSuccess(reserveGenerations("phone")).Generations[0]
		requireEqual(t, "first generation", reserved.First, next)
		next += reserved.Count
	}
	f.requireCode(reserveGenerations("phone"), korvelv1.Error_GENERATIONS_EXHAUSTED)
	requireEqual(t, "first generation of a sibling", f.requireSuccess(reserveGenerations("tablet")).Generations[0].First, 0)

	f.requireSuccess(f.commitInner("phone", f.buildTransition(0, "phone", "laptop", "tablet")))
	reuse := f.buildTransition(0, "phone", "laptop", "tablet")
	reuse.EpochId = epochID
	f.requireCode(f.commitInner("laptop", reuse), korvelv1.Error_INVALID_ARGUMENT)
	f.requireCode(reserveGenerations("phone"), korvelv1.Error_WRONG_EPOCH)
}

func TestLogIsBounded(t *testing.T) {
	f := newFixture(t)
	appendMessage := func(message []byte) {
		f.requireSuccess(f.applyCommand("phone", &accountpb.Command{
			Body: &accountpb.Command_InnerMessage{InnerMessage: &korvelv1.InnerMessageRequest{Message: message}},
		}))
	}
	for index := range maxLogRecords + 10 {
		appendMessage(fmt.Append(nil, index))
	}
	requireEqual(t, "record rows", f.countRows(tableRecord), maxLogRecords)
	requireEqual(t, "first sequence", BuildUpdate(f.store, testUser, nil, 1, 0).Records[0].Sequence, 14)
	for index := range byte(9) {
		appendMessage(bytes.Repeat([]byte{index}, maxInnerMessageBytes))
	}
	requireEqual(t, "record and receipt rows", f.countRows(tableRecord, tableReceipt), 2*maxLogBytes/maxInnerMessageBytes)

	appendMessage([]byte("small"))
	f.revokeDevice("phone")
	update := BuildUpdate(f.store, testUser, nil, 1024, 0)
	requireEqual(t, "one small update reaches the revocation", !update.HasMore && update.SizeVT() < 1024, true)
	requireEqual(t, "small body of the revoked device", string(update.Records[len(update.Records)-2].Body), "small")
}

func (f *fixture) countRows(tables ...table) (rowCount int) {
	for _, t := range tables {
		f.store.Scan(t.buildKey(nil), (t + 1).buildKey(nil), func(_, _ []byte) bool { rowCount++; return true })
	}
	return rowCount
}

func TestPagedUpdatesReturnEachChangeOnce(t *testing.T) {
	f := newFixture(t)
	for index := range 20 {
		f.joinGroup(index, "")
		f.applyReports(buildReport(index/2, korvelv1.Membership_REMOVED, 0, 2))
	}
	cursors, recordCount, stateCounts := &korvelv1.SyncAccountRequest{}, 0, map[korvelv1.Membership_State]int{}
	for hasMore := true; hasMore; {
		update := BuildUpdate(f.store, testUser, cursors, 50, 0)
		for _, membership := range update.Memberships {
			stateCounts[membership.State]++
		}
		recordCount += len(update.Records)
		hasMore, cursors.AfterSequence, cursors.AfterMembershipVersion = update.HasMore, uint64(recordCount), update.MembershipVersion
	}
	requireEqual(t, "records, members and tombstones",
		[3]int{recordCount, stateCounts[korvelv1.Membership_MEMBER], stateCounts[korvelv1.Membership_REMOVED]}, [3]int{3, 10, 10})
}
