package accountservice

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/shardtest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/test/bubble"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const testUser, testOrganization = "kofi", "acme"

var accountShard, groupShard = shard.NewID(shard.KindAccount, 0), shard.NewID(shard.KindGroup, 0)

// fixture is an account shard on a simulated clock, with a user who has a laptop and a phone.
type fixture struct {
	*testing.T
	cluster       *shardtest.Cluster
	metrics       *Metrics
	laptop, phone *testDevice
	verifier      plainTokenVerifier

	updates   recorder[*korvelv1.AccountUpdate]
	evictions recorder[*servicepb.EvictRequest]
	seals     recorder[*servicepb.SealRequest]
	batches   recorder[*servicepb.RevocationBatch]
	// proposesEvictions is the answer of the group shards to the evictions of a batch.
	proposesEvictions atomic.Bool

	isOffline, isPresenceUnknown, isGroupLedgerStalled atomic.Bool
}

type recorder[T any] struct {
	mutex  sync.Mutex
	values []T
}

func (r *recorder[T]) recordValue(value T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.values = append(r.values, value)
}

func (r *recorder[T]) recordRequest(request T, reply func(*servicepb.Empty, error)) {
	r.recordValue(request)
	reply(nil, nil)
}

func (r *recorder[T]) takeValues() (values []T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	values, r.values = r.values, nil
	return values
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireEqual[T comparable](tb testing.TB, name string, actual, expected T) {
	tb.Helper()
	if actual != expected {
		tb.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func runWithFixture(t *testing.T, test func(*fixture)) { runWithAccountShards(t, 1, test) }

func runWithAccountShards(t *testing.T, shardCount int, test func(*fixture), wrappers ...func(testing.TB, shard.ServiceFactory) shard.ServiceFactory) {
	bubble.RunTest(t, func(t *testing.T) {
		f := &fixture{T: t, metrics: NewMetrics(), verifier: plainTokenVerifier{organization: testOrganization}}
		issuer := mustSucceed(credential.NewIssuer(newTestDevice().privateKey))
		factory := NewFactory(Config{
			Issuer: issuer, KeySet: mustSucceed(credential.NewKeySet(issuer.PublicKey())), SignIn: &f.verifier, Metrics: f.metrics,
			ChallengeKey: []byte("key"),
			IsOnline:     func(shard.ID, string) bool { return !f.isOffline.Load() }, GetPresence: f.getPresence,
			PublishUpdate: func(_ shard.ID, _ string, update *korvelv1.AccountUpdate) { f.updates.recordValue(update) },
		})
		for _, wrapFactory := range wrappers {
			factory = wrapFactory(t, factory)
		}
		layout := shard.Layout{AccountShardCount: shardCount, GroupShardCount: 1}
		f.cluster = shardtest.NewCluster(t, layout, map[shard.Kind]shard.ServiceFactory{
			shard.KindAccount: factory,
			shard.KindGroup: func(shard.Replica, shard.Router) shard.Service {
				return groupStub{
					evictions: &f.evictions, seals: &f.seals, batches: &f.batches, isLedgerStalled: &f.isGroupLedgerStalled,
					proposesEvictions: &f.proposesEvictions,
				}
			},
		})
		f.laptop = f.enrolDevice(korvelv1.SignIn_ENROL)
		f.phone = f.linkDevice(f.laptop)
		advanceClock(2 * DefaultLeaseTerm)
		f.updates.takeValues()
		test(f)
	})
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// plainTokenVerifier accepts tokens of the form "USER NONCE" or "USER=SUBJECT NONCE".
type plainTokenVerifier struct {
	organization string
	notBefore    time.Time
	// providerChangeCount raises the binding version from 1.
	providerChangeCount uint64
}

func (v *plainTokenVerifier) VerifyToken(_ context.Context, token string) (*signin.Identity, error) {
	user, nonce, found := strings.Cut(token, " ")
	if !found {
		return nil, signin.ErrInvalidToken
	}
	user, subject, _ := strings.Cut(user, "=")
	return &signin.Identity{
		User: user, Subject: cmp.Or(subject, user), BindingVersion: 1 + v.providerChangeCount,
		Nonce: nonce, Organization: v.organization, NotBefore: v.notBefore,
	}, nil
}

// VerifyTokenOfAge also accepts a token with a tab instead of the space, which VerifyToken takes for an expired one.
func (v *plainTokenVerifier) VerifyTokenOfAge(ctx context.Context, token string, age time.Duration) (*signin.Identity, error) {
	if age > 5*time.Minute {
		return nil, signin.ErrStaleSignIn
	}
	return v.VerifyToken(ctx, strings.Replace(token, "\t", " ", 1))
}

// groupStub reports every attempt as fenced and records evictions and seals. Only "group0" has no member online.
type groupStub struct {
	shard.Service
	evictions *recorder[*servicepb.EvictRequest]
	seals     *recorder[*servicepb.SealRequest]
	batches   *recorder[*servicepb.RevocationBatch]

	proposesEvictions *atomic.Bool

	isLedgerStalled *atomic.Bool
}

func (groupStub) RunLeader(context.Context) {}

func (g groupStub) HandleRequest(request shard.Request) {
	switch request.Method {
	case servicepb.MethodEvict:
		servicepb.Evict.Serve(request, g.evictions.recordRequest)
		return
	case servicepb.Checkpoint.Method:
		if g.isLedgerStalled.Load() {
			request.Reply(nil, shard.ErrOutcomeUnknown)
		} else {
			request.Reply((&servicepb.LedgerCheckpoint{IsArchived: true}).MarshalVT())
		}
		return
	case servicepb.MethodRevocationBatch:
		servicepb.ApplyRevocationBatch.Serve(request,
			func(batch *servicepb.RevocationBatch, reply func(*servicepb.RevocationBatchResponse, error)) {
				g.batches.recordValue(batch)
				isProposed := slices.Repeat([]bool{g.proposesEvictions.Load()}, len(batch.Evictions))
				reply(&servicepb.RevocationBatchResponse{IsProposed: isProposed}, nil)
			})
		return
	case servicepb.MethodSelectOfflineGroups:
		servicepb.SelectOfflineGroups.Serve(request, func(groups *servicepb.GroupIDs, reply func(*servicepb.GroupIDs, error)) {
			groups.GroupIds = slices.DeleteFunc(groups.GroupIds, func(groupID []byte) bool { return string(groupID) != "group0" })
			reply(groups, nil)
		})
		return
	case servicepb.MethodSeal:
		servicepb.Seal.Serve(request, g.seals.recordRequest)
		return
	}
	servicepb.ResolveJoins.Serve(request, func(input *servicepb.ResolveJoinRequest, reply func(*servicepb.MembershipReports, error)) {
		output := &servicepb.MembershipReports{}
		for _, attempt := range input.Attempts {
			output.Reports = append(output.Reports, &servicepb.MembershipReport{User: attempt.User, ClosedAttempt: attempt})
		}
		reply(output, nil)
	})
}

type testDevice struct {
	key        []byte
	privateKey ed25519.PrivateKey
	transition *virtualclient.Transition
	credential []byte
}

func newTestDevice() *testDevice {
	key, privateKey, _ := ed25519.GenerateKey(nil)
	return &testDevice{key: key, privateKey: privateKey}
}

// callService sends request and requires its error code, which is zero for success.
func (f *fixture) callService(device *testDevice, request *korvelv1.Request, expected korvelv1.Error_Code) *korvelv1.Response {
	f.Helper()
	response := f.callAsUser(testUser, device, request)
	if response.GetError().GetCode() != expected {
		f.Fatalf("%T returned error %v, expected code %s", request.Body, response.GetError(), expected)
	}
	return response
}

func buildSignIn(user string, action korvelv1.SignIn_Action, subject *testDevice) *korvelv1.SignIn {
	return &korvelv1.SignIn{IdToken: user + " " + korvelv1.ComputeSignInNonce(action, subject.key, 0, nil)}
}

func buildCredentialRequest(transition *virtualclient.Transition) *korvelv1.CredentialRequest {
	return &korvelv1.CredentialRequest{EpochId: transition.Epoch.ID(), SigningKey: transition.Epoch.SigningPublicKey()}
}

func (f *fixture) enrolDevice(action korvelv1.SignIn_Action) *testDevice {
	device := newTestDevice()
	device.transition = mustSucceed(virtualclient.CreateInnerGroup(device.key[:16], device.privateKey))
	enrol := &korvelv1.EnrolRequest{
		SignIn: buildSignIn(testUser, action, device), Recover: action == korvelv1.SignIn_RECOVER,
		GroupInfo: device.transition.GroupInfo.Marshal(), Credential: buildCredentialRequest(device.transition),
	}
	for range 2 { // The second call is a retry.
		device.credential = f.callService(device, &korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: enrol}}, 0).GetAccount().Records[0].Credential
	}
	return device
}

func (f *fixture) linkDevice(sibling *testDevice) *testDevice { return f.linkNamedDevice(sibling, "") }

func (f *fixture) linkNamedDevice(sibling *testDevice, name string) *testDevice {
	device := newTestDevice()
	join := mustSucceed(virtualclient.CreateJoinRequest(device.privateKey))
	link := &korvelv1.RequestLinkRequest{
		SignIn: buildSignIn(testUser, korvelv1.SignIn_LINK, device), KeyPackage: join.KeyPackage.Marshal(), DeviceName: name,
	}
	f.callService(device, &korvelv1.Request{Body: &korvelv1.Request_RequestLink{RequestLink: link}}, 0)
	getLink := &korvelv1.Request{Body: &korvelv1.Request_GetLink{GetLink: &korvelv1.GetLinkRequest{}}}
	f.callService(device, getLink, korvelv1.Error_NOT_FOUND)
	f.commitInner(sibling, sibling.buildCommit(virtualclient.InnerChange{Add: join.KeyPackage}), 0)
	var err error
	device.transition, _, err = join.Join(mustSucceed(mls.ParseMessage(f.callService(device, getLink, 0).GetLink().Welcome)).Welcome)
	return mustSucceed(device, err)
}

func (d *testDevice) buildCommit(change virtualclient.InnerChange) *virtualclient.Transition {
	return mustSucceed(d.transition.Inner.Commit(change))
}

func (d *testDevice) buildRemoval(target *testDevice) *virtualclient.Transition {
	return d.buildCommit(virtualclient.InnerChange{Remove: []ed25519.PublicKey{target.key}})
}

func buildCommitRequest(transition *virtualclient.Transition) *korvelv1.InnerCommitRequest {
	request := &korvelv1.InnerCommitRequest{
		Commit: transition.Commit.Marshal(), GroupInfo: transition.GroupInfo.Marshal(), Credential: buildCredentialRequest(transition),
	}
	if transition.Welcome != nil {
		request.Welcome = (&mls.Message{Welcome: transition.Welcome}).Marshal()
	}
	return request
}

func (f *fixture) commitInner(device *testDevice, transition *virtualclient.Transition, expected korvelv1.Error_Code) {
	f.Helper()
	response := f.callService(device,
		&korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: buildCommitRequest(transition)}}, expected)
	if expected == 0 {
		device.transition, device.credential = transition, response.GetAccount().Records[0].Credential
	}
}

// revokeLaptop sends request from the phone, with a valid token unless it has one.
func (f *fixture) revokeLaptop(request *korvelv1.RevokeRequest, expected korvelv1.Error_Code) *korvelv1.Response {
	f.Helper()
	if request.DeviceKey = f.laptop.key; request.SignIn == nil {
		request.SignIn = buildSignIn(testUser, korvelv1.SignIn_REVOKE, f.laptop)
	}
	defer synctest.Wait()
	return f.callService(f.phone, &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: request}}, expected)
}

func (f *fixture) getStatus() *korvelv1.RevocationStatus {
	request := &korvelv1.GetRevocationRequest{DeviceKey: f.laptop.key, ListPending: true}
	return f.callService(f.phone, &korvelv1.Request{Body: &korvelv1.Request_GetRevocation{GetRevocation: request}}, 0).GetRevocation()
}

func (f *fixture) prepareJoin(groupID string, epoch uint64, ref []byte) (*servicepb.JoinAttempt, korvelv1.Error_Code) {
	join := &servicepb.PrepareJoin{
		Attempt: &servicepb.JoinAttempt{User: testUser, GroupId: []byte(groupID), Epoch: epoch}, KeyPackageRef: ref,
	}
	response := mustSucceed(servicepb.PrepareJoins.Call(f.Context(), f.cluster.Router(1), accountShard, &servicepb.PrepareJoinRequest{
		Joins: []*servicepb.PrepareJoin{join},
	}))
	return join.Attempt, response.Error.GetCode()
}

func (f *fixture) joinGroup(groupID string) {
	attempt, _ := f.prepareJoin(groupID, 0, nil)
	report := &servicepb.MembershipReport{
		User: testUser, ClosedAttempt: attempt,
		Membership: &korvelv1.Membership{GroupId: attempt.GroupId, State: korvelv1.Membership_MEMBER, Sequence: 1},
	}
	mustSucceed(servicepb.ReportMemberships.Call(f.Context(), f.cluster.Router(1), accountShard, &servicepb.MembershipReports{
		Reports: []*servicepb.MembershipReport{report},
	}))
}
