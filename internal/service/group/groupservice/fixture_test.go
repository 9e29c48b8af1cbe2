package groupservice

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/shardtest"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/test/bubble"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// fakeAccounts implements the account side of the join protocol.
type fakeAccounts struct {
	shard.StateMachine
	// onPrepare, if set, runs after an intent is recorded and before the reply.
	onPrepare func(*servicepb.JoinAttempt)
	// onListDevices, if set, runs after the devices are read and before the reply.
	onListDevices func()
	// onCharge, if set, returns the refusal of a charge.
	onCharge  func(*servicepb.ChargeRequest) *korvelv1.Error
	verdict   servicepb.ExpediteResponse_Verdict
	pollCount atomic.Int32

	mutex            sync.Mutex
	revocationCounts map[string]uint64
	memberships      map[string]*korvelv1.Membership
	intents          map[string]bool
	unattendedCounts map[string]int
	devices          []*korvelv1.Device
	approvedKeys     [][]byte
	organizations    map[string]string
	undoReports      []*servicepb.MembershipReport
	outdatedUsers    []string
	forgedCredential []byte
}

func (*fakeAccounts) ObserveApplied([]any)      {}
func (*fakeAccounts) RunLeader(context.Context) {}

func formatIntent(attempt *servicepb.JoinAttempt) string {
	return fmt.Sprintf("%s %d %x", attempt.GetUser(), attempt.GetEpoch(), attempt.GetCommitHash())
}

func (a *fakeAccounts) HandleRequest(request shard.Request) {
	switch request.Method {
	case servicepb.MethodPrepareJoin:
		servicepb.PrepareJoins.ServeInGoroutine(request, a.prepareJoins)
	case servicepb.Charge.Method:
		servicepb.Charge.ServeInGoroutine(request, a.chargeQuota)
	case servicepb.FindOutdatedUsers.Method:
		servicepb.FindOutdatedUsers.ServeInGoroutine(request, a.findOutdatedUsers)
	case servicepb.JudgeCredentials.Method:
		servicepb.JudgeCredentials.ServeInGoroutine(request, a.judgeCredentials)
	case servicepb.MethodExpedite:
		servicepb.Expedite.ServeInGoroutine(request, a.expediteRefreshes)
	case servicepb.MethodReportUnattended:
		servicepb.ReportUnattended.ServeInGoroutine(request, a.countUnattended)
	case servicepb.MethodReportMemberships:
		servicepb.ReportMemberships.ServeInGoroutine(request, a.recordReports)
	default:
		servicepb.ServeDevice.ServeInGoroutine(request, a.listDevices)
	}
}

func (a *fakeAccounts) listDevices(context.Context, *servicepb.DeviceRequest) (*korvelv1.Response, error) {
	list := &korvelv1.ListDevicesResponse{Devices: a.devices, ApprovedKeys: a.approvedKeys}
	if a.onListDevices != nil {
		a.onListDevices()
	}
	return &korvelv1.Response{Body: &korvelv1.Response_Devices{Devices: list}}, nil
}

func (a *fakeAccounts) findOutdatedUsers(context.Context, *servicepb.ClientVersionQuery) (*servicepb.ClientVersionResult, error) {
	return &servicepb.ClientVersionResult{Users: a.outdatedUsers}, nil
}

func (a *fakeAccounts) countUnattended(_ context.Context, report *servicepb.UnattendedGroups) (*servicepb.Empty, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unattendedCounts[report.User] += len(report.GroupIds)
	return &servicepb.Empty{}, nil
}

func (a *fakeAccounts) chargeQuota(_ context.Context, request *servicepb.ChargeRequest) (*servicepb.ChargeResponse, error) {
	response := &servicepb.ChargeResponse{}
	if a.onCharge != nil {
		response.Error = a.onCharge(request)
	}
	return response, nil
}

func (a *fakeAccounts) prepareJoins(
	_ context.Context, request *servicepb.PrepareJoinRequest,
) (*servicepb.PrepareJoinResponse, error) {
	response := &servicepb.PrepareJoinResponse{}
	a.mutex.Lock()
	for _, join := range request.Joins {
		if user := join.Attempt.User; join.RevocationCount < a.revocationCounts[user] {
			response.Error = &korvelv1.Error{Code: korvelv1.Error_KEY_PACKAGE_REJECTED, User: user}
		} else {
			a.intents[formatIntent(join.Attempt)] = true
			response.Organizations = append(response.Organizations, a.organizations[user])
		}
	}
	onPrepare := a.onPrepare
	a.onPrepare = nil
	a.mutex.Unlock()
	if onPrepare != nil {
		onPrepare(request.Joins[0].Attempt)
	}
	return response, nil
}

func (a *fakeAccounts) recordReports(_ context.Context, request *servicepb.MembershipReports) (*servicepb.Empty, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, report := range request.Reports {
		if report.Undo != nil {
			a.undoReports = append(a.undoReports, report)
			continue
		}
		delete(a.intents, formatIntent(report.ClosedAttempt))
		if report.Membership.GetSequence() >= a.memberships[report.User].GetSequence() {
			a.memberships[report.User] = report.Membership
		}
	}
	return &servicepb.Empty{}, nil
}

// deposableReplica can stop confirming its leadership while its leader context stays alive.
type deposableReplica struct {
	shard.Replica
	isDeposed         *atomic.Bool
	onMessageProposal *atomic.Pointer[func()]
	onCommandProposal *atomic.Pointer[func()]
}

func (r deposableReplica) ReadBarrier(ctx context.Context) error {
	if r.isDeposed.Load() {
		return shard.ErrNotLeader
	}
	return r.Replica.ReadBarrier(ctx)
}

func (r deposableReplica) ReadBarrierAsync(callback func(error)) {
	if r.isDeposed.Load() {
		callback(shard.ErrNotLeader)
		return
	}
	r.Replica.ReadBarrierAsync(callback)
}

// fixture is one group on one shard.
type fixture struct {
	// foreignMember cannot deposit message keys.
	foreignMember *grouptest.Member
	*testing.T
	cluster   *shardtest.Cluster
	authority *grouptest.Authority
	accounts  *fakeAccounts
	id        group.ID
	members   []*grouptest.Member
	isDeposed atomic.Bool
	gateway   gatewayStub
	// onMessageProposal, if set, runs once before a message enters the log.
	onMessageProposal atomic.Pointer[func()]
	// onCommandProposal is the same for any other command.
	onCommandProposal atomic.Pointer[func()]
	events            []*servicepb.GroupEvent
	// expectedRefreshCount is the sum of the arguments of Config.ExpectRefreshes.
	expectedRefreshCount atomic.Int64
	// clockOffset is the duration by which Config.ReadTime is ahead of the local clock.
	clockOffset        atomic.Int64
	distrustedKeyCount atomic.Int64
	// clientVersion is that of every caller, and waitedMs that of every request.
	clientVersion, waitedMs uint32
}

const (
	testRetention  = 1400 * time.Second
	testSegmentAge = 7 * time.Second // A fifth of it is no whole number of seconds.
)

var (
	testLayout = shard.Layout{AccountShardCount: 4, GroupShardCount: 1}
	groupShard = shard.NewID(shard.KindGroup, 0)
)

// runWithGroup runs test in virtual time, on a group whose members are all up to date.
func runWithGroup(t *testing.T, memberCount int, test func(*fixture)) {
	runWithWrapper(t, memberCount, func(f *fixture, factory shard.ServiceFactory) shard.ServiceFactory {
		return func(replica shard.Replica, router shard.Router) shard.Service {
			return factory(deposableReplica{replica, &f.isDeposed, &f.onMessageProposal, &f.onCommandProposal}, router)
		}
	}, test)
}

func runWithWrapper(
	t *testing.T, memberCount int, wrapFactory func(*fixture, shard.ServiceFactory) shard.ServiceFactory,
	test func(*fixture),
) {
	bubble.RunTest(t, func(t *testing.T) {
		f := &fixture{T: t, authority: grouptest.NewAuthority(), id: group.ID{1}, accounts: &fakeAccounts{
			revocationCounts: map[string]uint64{}, memberships: map[string]*korvelv1.Membership{}, intents: map[string]bool{},
			unattendedCounts: map[string]int{},
		}}
		factory := NewFactory(Config{
			IssuerKeys: distrustingKeySet{f.authority.IssuerKeys, &f.distrustedKeyCount}, SenderKey: f.authority.SenderKey, Retention: testRetention,
			SegmentAge:      testSegmentAge,
			ReadTime:        func() time.Time { return time.Now().Add(time.Duration(f.clockOffset.Load())) },
			PushToOneMember: f.gateway.pushToOneMember,
			ExpectRefreshes: func(groupCount int) { f.expectedRefreshCount.Add(int64(groupCount)) },
			Publish: func(_ shard.ID, events []*servicepb.GroupEvent) {
				for _, event := range events {
					f.events = append(f.events, event.CloneVT())
				}
			},
		})
		f.cluster = shardtest.NewCluster(t, testLayout, map[shard.Kind]shard.ServiceFactory{
			shard.KindAccount: func(shard.Replica, shard.Router) shard.Service { return f.accounts },
			shard.KindGroup:   wrapFactory(f, factory),
		})
		for index := range memberCount {
			f.members = append(f.members, f.authority.NewMember(fmt.Sprint("user", index)))
		}
		f.requireSequence(f.submitRequest(f.members[0], f.members[0].BuildCreation(f.id)), 1)
		if memberCount > 1 {
			f.addMembers(f.members[0], f.members[1:]...)
		}
		test(f)
	})
}

func wrapRequest(id group.ID, body proto.Message) *korvelv1.Request {
	request := &korvelv1.Request{GroupId: id[:]}
	message := body.ProtoReflect()
	fields := request.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == message.Descriptor() {
			request.ProtoReflect().Set(field, protoreflect.ValueOfMessage(message))
		}
	}
	return request
}

func (f *fixture) submitRequest(sender *grouptest.Member, body proto.Message) *korvelv1.Response {
	caller := &servicepb.Caller{User: sender.User, DeviceKey: []byte(sender.User), RevocationCount: sender.RevocationCount}
	caller.HandlesDeposits, caller.ActiveRevocationCount = sender != f.foreignMember, sender.RevocationCount
	caller.ClientVersion = f.clientVersion
	request := wrapRequest(f.id, body)
	request.FollowsConflict, request.WaitedMs = request.GetSend().GetDepositVersion() != 0, f.waitedMs
	response, err := servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(2), groupShard, &servicepb.DeviceRequest{Caller: caller, Request: request})
	if err != nil {
		return servicepb.NewErrorResponse(err)
	}
	return response
}

func (f *fixture) requireSuccess(sender *grouptest.Member, body proto.Message) *korvelv1.Response {
	f.Helper()
	response := f.submitRequest(sender, body)
	if response.GetError() != nil || response.GetCommit().GetConflict() != nil {
		f.Fatalf("%T of %s: %.300v", body, sender.User, response.String())
	}
	return response
}

func (f *fixture) requireError(sender *grouptest.Member, body proto.Message, expected korvelv1.Error_Code) {
	f.Helper()
	if response := f.submitRequest(sender, body); response.GetError().GetCode() != expected {
		f.Fatalf("%T of %s: response %.300v, expected %s", body, sender.User, response.String(), expected)
	}
}

func (f *fixture) requireSequence(response *korvelv1.Response, expected uint64) {
	f.Helper()
	if max(response.GetSend().GetSequence(), response.GetCommit().GetSequence()) != expected {
		f.Fatalf("response %.300v, expected sequence %d", response.String(), expected)
	}
}

// requireConflict also makes sender process the records that it missed.
func (f *fixture) requireConflict(sender *grouptest.Member, body proto.Message) *korvelv1.Conflict {
	f.Helper()
	response := f.submitRequest(sender, body)
	conflict := response.GetCommit().GetConflict()
	if conflict == nil {
		f.Fatalf("%T of %s: response %v, expected a conflict", body, sender.User, response)
	}
	sender.ProcessRecords(conflict.Records)
	return conflict
}

// requireMembership checks the account's view once the outbox is empty.
func (f *fixture) requireMembership(member *grouptest.Member, state korvelv1.Membership_State, revocationCount uint64) {
	f.Helper()
	time.Sleep(2 * outboxRetryDelay)
	synctest.Wait()
	if actual := f.accounts.memberships[member.User]; actual.GetState() != state || actual.GetRevocationCount() != revocationCount {
		f.Fatalf("membership of %s is %v, expected %s with revocation count %d", member.User, actual, state, revocationCount)
	}
}

func (f *fixture) requireNoIntents() {
	f.Helper()
	synctest.Wait()
	if len(f.accounts.intents) > 0 {
		f.Fatalf("open intents: %v", f.accounts.intents)
	}
}

func (f *fixture) fetchRecords(member *grouptest.Member, afterSequence uint64) *korvelv1.FetchResponse {
	f.Helper()
	return f.requireSuccess(member, &korvelv1.FetchRequest{AfterSequence: afterSequence}).GetFetch()
}

func (f *fixture) syncMembers(members ...*grouptest.Member) {
	f.Helper()
	for _, member := range members {
		member.ProcessRecords(f.fetchRecords(member, member.Cursor).Records)
	}
}

func (f *fixture) commitProposals(committer *grouptest.Member, proposals ...*mls.Proposal) {
	f.Helper()
	f.syncMembers(committer)
	f.requireSuccess(committer, committer.BuildCommit(nil, proposals...))
	f.syncMembers(committer)
}

func (f *fixture) commitServiceProposals(committer *grouptest.Member) {
	f.Helper()
	f.syncMembers(committer)
	f.requireSuccess(committer, committer.BuildCommit(committer.Proposals))
	f.syncMembers(committer)
}

func (f *fixture) addMembers(committer *grouptest.Member, joiners ...*grouptest.Member) {
	f.Helper()
	var proposals []*mls.Proposal
	for _, joiner := range joiners {
		proposals = append(proposals, joiner.BuildAdd())
	}
	f.commitProposals(committer, proposals...)
	for _, joiner := range joiners {
		joiner.AcceptWelcome(f.requireSuccess(joiner, &korvelv1.GetJoinRequest{}).GetJoin())
	}
}

func (f *fixture) getGroupInfo(member *grouptest.Member) *korvelv1.GetGroupInfoResponse {
	f.Helper()
	return f.requireSuccess(member, &korvelv1.GetGroupInfoRequest{}).GetGroupInfo()
}

// listRows returns the values of all rows of the group shard, except the ledger's: no ledger consumes them here.
func (f *fixture) listRows() (values [][]byte) {
	const ledgerKeyspace = 0xf0
	_ = f.cluster.Replica(groupShard).View(func(reader shard.Reader) error {
		reader.Scan(nil, nil, func(key, value []byte) bool {
			if key[0] != ledgerKeyspace {
				values = append(values, bytes.Clone(value))
			}
			return true
		})
		return nil
	})
	return values
}
