// Package accountservice runs the account state machine on a shard. On the leader it serves
// requests, grants leases, pushes updates and drives revocations to completion.
package accountservice

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Defaults of Config.
const (
	DefaultLeaseTerm      = 2 * time.Second
	DefaultEvictionDelay  = 10 * time.Minute
	DefaultSiblingTimeout = 5 * time.Second
)

// TokenVerifier is implemented by signin.Providers.
type TokenVerifier interface {
	VerifyToken(ctx context.Context, rawToken string) (*signin.Identity, error)
	VerifyTokenOfAge(ctx context.Context, rawToken string, age time.Duration) (*signin.Identity, error)
}

// ListRequest is the request of an accountpb.ListCall.
type ListRequest = interface{ SizeVT() int }

// Config is shared by all account shards of a node. Issuer, KeySet and SignIn are required. The
// callbacks must not block.
type Config struct {
	Issuer account.CredentialIssuer
	KeySet account.CredentialVerifier
	SignIn TokenVerifier
	// ChallengeKey authenticates the challenges of sign-ins. It must be equal on all nodes. Without it there are none.
	ChallengeKey []byte
	// AuthenticateAdministrator returns the administrator whose proof permits the Request, which is nil for a deactivation.
	// It may block, and is needed only with gateway-only nodes.
	AuthenticateAdministrator func(context.Context, shard.Router, *servicepb.DeviceRequest) (*signin.Identity, error)
	// AuthenticateList is the same for a request with a list.
	AuthenticateList func(context.Context, *servicepb.AdministratorProof, ListRequest) (*signin.Identity, error)
	// PublishUpdate receives the changes of an account, coalesced and in order, on the leader.
	PublishUpdate func(id shard.ID, user string, update *korvelv1.AccountUpdate)
	// IsOnline reports whether any gateway has a session of user. The default is always true.
	IsOnline func(id shard.ID, user string) bool
	// GetPresence asks the gateways for the connected devices of user, and may block. isKnown is false if
	// one of them does not answer, which is the default.
	GetPresence func(ctx context.Context, id shard.ID, user string) (deviceKeys [][]byte, isKnown bool)
	// LeaseTerm must be equal on all nodes, because a new leader waits for its predecessor's leases.
	LeaseTerm time.Duration
	// EvictionDelay is the time from a revocation until the service proposes removing stale leaves.
	EvictionDelay time.Duration
	// SiblingTimeout replaces EvictionDelay in a group with a waiting sender, while no sibling is connected.
	// A connected sibling may make no progress for twice as long.
	SiblingTimeout time.Duration
	// DefaultQuota applies to the accounts that have no quota of their own. Its limits are positive.
	DefaultQuota *servicepb.Quota
	Partners     account.Partners
	Metrics      *Metrics
	Logger       *slog.Logger
	// ReadTime is the wall clock of commands and replies. ObtainTime, that of the admission of KeyPackages, may block.
	// The default of both is time.Now.
	ReadTime, ObtainTime func() time.Time
}

// NewFactory returns the factory of account shards.
func NewFactory(config Config) shard.ServiceFactory {
	config.LeaseTerm = cmp.Or(config.LeaseTerm, DefaultLeaseTerm)
	config.EvictionDelay = cmp.Or(config.EvictionDelay, DefaultEvictionDelay)
	config.SiblingTimeout = cmp.Or(config.SiblingTimeout, DefaultSiblingTimeout)
	config.DefaultQuota = cmp.Or(config.DefaultQuota, &servicepb.Quota{
		BytesPerDay: account.DefaultBytesPerDay, MembershipsPerDay: account.DefaultMembershipsPerDay,
		LinksPerDay: account.DefaultLinksPerDay,
	})
	config.Metrics = cmp.Or(config.Metrics, NewMetrics())
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.ReadTime == nil {
		config.ReadTime, config.ObtainTime = time.Now, time.Now
	}
	if config.PublishUpdate == nil {
		config.PublishUpdate = func(shard.ID, string, *korvelv1.AccountUpdate) {}
	}
	if config.GetPresence == nil {
		config.GetPresence = func(context.Context, shard.ID, string) ([][]byte, bool) { return nil, false }
	}
	if config.IsOnline == nil {
		config.IsOnline = func(shard.ID, string) bool { return true }
	}
	admitter, claims := &account.Admitter{Issuer: config.Issuer, KeySet: config.KeySet}, newClaimLimiter()
	uploadSlots, readSlots := make(chan struct{}, runtime.GOMAXPROCS(0)), make(chan struct{}, runtime.GOMAXPROCS(0))
	reserveBudgets := newReserveBudgets()
	return func(replica shard.Replica, router shard.Router) shard.Service {
		config.Metrics.addReplica(replica, config.ReadTime)
		return &service{
			config: config, admitter: admitter, claims: claims, reserveBudgets: reserveBudgets,
			uploadSlots: uploadSlots, readSlots: readSlots, replica: replica, router: router,
		}
	}
}

type service struct {
	config         Config
	admitter       *account.Admitter
	claims         claimLimiter
	reserveBudgets *limiterCache[reserveBudgetKey]
	replica        shard.Replica
	router         shard.Router
	// uploadSlots bounds the node's concurrent KeyPackage verifications, which would delay Raft.
	uploadSlots chan struct{}
	// readSlots bounds the node's concurrent reads of up to 24 MiB, which a request of a few bytes starts.
	readSlots chan struct{}

	authentications authenticationBuffer

	mutex  sync.Mutex
	leader *leader
}

// leader is the soft state of one leadership term.
type leader struct {
	ctx        context.Context
	leases     *leaseTable
	publisher  *publisher
	reconciler *reconciler
	// deactivated wakes runDeactivationCopies.
	deactivated notifier
	// restored wakes runKeyCopies.
	restored notifier
	// jobSaved wakes runJobs.
	jobSaved notifier
}

// getLeader returns the state of the term whose context is ctx, or nil if that term has ended.
func (s *service) getLeader(ctx context.Context) *leader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx == nil || ctx.Err() != nil {
		return nil
	}
	if s.leader == nil || s.leader.ctx.Done() != ctx.Done() {
		s.leader = &leader{ctx, newLeaseTable(ctx, s), newPublisher(s), newReconciler(ctx, s), newNotifier(), newNotifier(), newNotifier()}
	}
	return s.leader
}

func (s *service) Apply(store shard.Store, command []byte) any {
	return account.ApplyEncoded(store, command)
}

func (s *service) ResetCaches() {}

func (s *service) ObserveApplied(results []any) {
	leader := s.getLeader(s.replica.LeaderContext())
	if leader == nil {
		return
	}
	for _, result := range results {
		if result.(*account.Result).IsNewIncarnation {
			leader.restored.notify()
		}
		if result.(*account.Result).Job != nil {
			leader.jobSaved.notify()
		}
		for _, change := range result.(*account.Result).Changes {
			if user, binding := change.User, change.Account.Binding; change.IsRebound { // A replay or an import has no publishBinding.
				go s.retryUntilSuccess(leader.ctx, "publish directory keys", func() error {
					return s.publishKeys(leader.ctx, account.ListAccountKeys(user, binding))
				})
			}
			if change.HasRevocation {
				leader.leases.changed.notify()
			}
			if change.Account.Deactivated {
				leader.deactivated.notify()
			}
			if change.IsVisible {
				leader.publisher.enqueueChange(change)
			}
			if len(change.Account.Revocations) > 0 {
				leader.reconciler.observeAccount(leader.ctx, change.User, change.Account, false)
			}
			if change.HasReplacement {
				leader.reconciler.startOffers(leader.ctx, change.User, change.Account)
			}
			if change.HasRevocation || change.HasLateReport || change.NeedsAnnouncement() {
				leader.reconciler.startSealer(leader.ctx, change.User, change.Account, change.HasNewDevice)
			}
		}
	}
}

func (s *service) RunLeader(ctx context.Context) {
	leader := s.getLeader(ctx)
	if leader == nil {
		return
	}
	var loops sync.WaitGroup
	loops.Go(func() { leader.leases.confirmRevocations(ctx) })
	loops.Go(func() { leader.publisher.publishChanges(ctx) })
	loops.Go(func() { leader.reconciler.runWorkers(ctx) })
	loops.Go(func() { s.runSweeps(ctx) })
	loops.Go(func() { s.runExpiry(ctx) })
	loops.Go(func() { s.runDeactivationCopies(ctx, leader.deactivated) })
	loops.Go(func() { s.runKeyCopies(ctx, leader.restored) })
	loops.Go(func() { s.runJobs(ctx, leader.jobSaved) })
	loops.Wait()
}

func (s *service) HandleRequest(request shard.Request) {
	switch request.Method {
	case servicepb.MethodDeviceRequest:
		s.serveDevice(request)
	case ServeOperator.Method:
		s.serveOperator(request)
	case servicepb.MethodGetDeviceState:
		servicepb.GetDeviceState.ServeInGoroutine(request, s.getDeviceState)
	case servicepb.MethodGetHeads:
		servicepb.GetHeads.ServeInGoroutine(request, newSnapshotHandler(s, s.getHeads))
	case servicepb.MethodListGroups:
		servicepb.ListGroups.ServeInGoroutine(request, newSnapshotHandler(s, account.ListGroups))
	case servicepb.FindOutdatedUsers.Method:
		servicepb.FindOutdatedUsers.ServeInGoroutine(request, newSnapshotHandler(s, account.FindOutdatedUsers))
	case servicepb.JudgeCredentials.Method:
		servicepb.JudgeCredentials.ServeInGoroutine(request, newSnapshotHandler(s, judgeCredentials))
	case servicepb.MethodRenewLease:
		s.serveLease(request)
	case servicepb.MethodPrepareJoin:
		s.servePrepareJoins(request)
	case servicepb.MethodExpedite:
		servicepb.Expedite.ServeInGoroutine(request, s.expediteRefreshes)
	case servicepb.MethodReportUnattended:
		servicepb.ReportUnattended.ServeInGoroutine(request, s.reportUnattendedGroups)
	case servicepb.MethodReportMemberships:
		s.serveReports(request)
	case servicepb.MethodRestore:
		servicepb.Restore.ServeInGoroutine(request, s.executeRestoreStep)
	case servicepb.Charge.Method:
		servicepb.Charge.ServeInGoroutine(request, s.chargeQuota)
	case servicepb.SetQuota.Method:
		servicepb.SetQuota.ServeInGoroutine(request, s.setQuota)
	case FindUsers.Method:
		FindUsers.ServeInGoroutine(request, s.findUsers)
	case lookUp.Method:
		lookUp.ServeInGoroutine(request, s.lookUpAccounts)
	case reserveSubject.Method:
		reserveSubject.ServeInGoroutine(request, s.reserveSubject)
	case SaveDeactivations.Method:
		SaveDeactivations.ServeInGoroutine(request, s.saveDeactivations)
	case saveDirectoryKeys.Method:
		saveDirectoryKeys.ServeInGoroutine(request, s.saveDirectoryKeys)
	case selectMissingKeys.Method:
		selectMissingKeys.ServeInGoroutine(request, newSnapshotHandler(s, account.SelectMissingKeys))
	case reassignName.Method:
		reassignName.ServeInGoroutine(request, s.reassignName)
	case saveProviderKeys.Method:
		saveProviderKeys.ServeInGoroutine(request, s.saveProviderKeys)
	case GetProviderKeys.Method:
		GetProviderKeys.ServeInGoroutine(request, newSnapshotHandler(s, account.GetProviderKeys))
	case GetAccount.Method:
		GetAccount.ServeInGoroutine(request, s.getAccount)
	case ReadAuditLog.Method:
		ReadAuditLog.ServeInGoroutine(request, newSnapshotHandler(s, readAuditLog))
	case ServeList.Method:
		s.serveList(request)
	case LookUpMany.Method:
		LookUpMany.ServeInGoroutine(request, s.lookUpMany)
	case ListJobs.Method:
		ListJobs.ServeInGoroutine(request, newSnapshotHandler(s, account.ListJobs))
	case GetJob.Method:
		GetJob.ServeInGoroutine(request, newSnapshotHandler(s, account.GetJob))
	case revokeBatch.Method:
		revokeBatch.ServeInGoroutine(request, s.revokeBatch)
	case approveBatch.Method:
		approveBatch.ServeInGoroutine(request, s.approveBatch)
	case GetBatchProgress.Method:
		GetBatchProgress.ServeInGoroutine(request, s.getBatchProgress)
	case DeactivateAccount.Method:
		s.serveDeactivation(request)
	default:
		request.Reply(nil, fmt.Errorf("account shard has no method %d", request.Method))
	}
}

// proposeCommand replicates command. With a refusal, it returns both the result and its error.
func (s *service) proposeCommand(ctx context.Context, command *accountpb.Command) (*account.Result, error) {
	encoded, err := s.encodeCommand(command)
	if err != nil {
		return nil, err
	}
	result, err := unwrapResult(s.replica.Propose(ctx, encoded))
	if err == nil && result.NeedsLedger {
		if err := ledger.WaitForReplication(ctx, s.replica); err != nil {
			return nil, err
		}
	} else if err == nil && result.HasLedgerEntry {
		ledger.StartReplication(ctx, s.replica)
	}
	return result, err
}

// proposeCommandAsync is the callback form of proposeCommand. callback must not block.
func (s *service) proposeCommandAsync(ctx context.Context, command *accountpb.Command, callback func(*account.Result, error)) {
	encoded, err := s.encodeCommand(command)
	if err != nil {
		callback(nil, err)
		return
	}
	s.replica.ProposeAsync(ctx, encoded, func(outcome any, err error) { callback(unwrapResult(outcome, err)) })
}

func (s *service) readUnixMs() int64 { return s.config.ReadTime().UnixMilli() }

func (s *service) encodeCommand(command *accountpb.Command) ([]byte, error) {
	command.FormatVersion, command.UnixMs = account.FormatVersion, s.readUnixMs()
	command.AwaitsFormerGroups = true
	return command.MarshalVT()
}

func unwrapResult(outcome any, err error) (*account.Result, error) {
	if err != nil {
		return nil, err
	}
	result := outcome.(*account.Result)
	return result, result.Err
}

// readThrough returns the result of read within view, which is Replica.View or ViewSnapshot.
func readThrough[T any](view func(func(shard.Reader) error) error, read func(shard.Reader) (T, error)) (value T, err error) {
	err = view(func(reader shard.Reader) (err error) {
		value, err = read(reader)
		return err
	})
	return value, err
}

// readLinearizably runs a short read that observes every command acknowledged before the call.
func readLinearizably[T any](ctx context.Context, s *service, read func(shard.Reader) (T, error)) (value T, err error) {
	if err := s.replica.ReadBarrier(ctx); err != nil {
		return value, err
	}
	return readThrough(s.replica.View, read)
}

// newSnapshotHandler serves a linearizable read that may take long, without blocking Apply.
func newSnapshotHandler[In, Out any](
	s *service, read func(shard.Reader, *In) (*Out, error),
) func(context.Context, *In) (*Out, error) {
	return func(ctx context.Context, input *In) (*Out, error) {
		if err := s.replica.ReadBarrier(ctx); err != nil {
			return nil, err
		}
		return readThrough(s.replica.ViewSnapshot, func(reader shard.Reader) (*Out, error) { return read(reader, input) })
	}
}

func (s *service) getDeviceState(ctx context.Context, caller *servicepb.Caller) (*servicepb.DeviceState, error) {
	if err := account.CheckUser(caller.User); err != nil {
		return &servicepb.DeviceState{Error: servicepb.ConvertError(err)}, nil
	}
	if err := ledger.CheckReceipts(ctx, s.replica, caller.HistoryReceipts); err != nil {
		return nil, err
	}
	if err := s.confirmErasure(ctx, caller); err != nil {
		return nil, err
	}
	return readLinearizably(ctx, s, func(reader shard.Reader) (*servicepb.DeviceState, error) {
		state := account.GetDeviceState(reader, caller)
		if state.State == korvelv1.Device_REVOKED {
			return state, s.attachErasureNotice(reader, caller, state.Error)
		}
		if state.State == korvelv1.Device_ACTIVE && ledger.HasOtherTrialReceipt(s.replica, caller.HistoryReceipts) {
			return &servicepb.DeviceState{Error: korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
				"the store of this device has connected to a trial restore; use a copy from before that, or revoke the device and link a new one")}, nil
		}
		if state.State == korvelv1.Device_ACTIVE {
			s.authentications.addCaller(caller, s.readUnixMs())
			state.HistoryReceipt = ledger.GetReceipt(s.replica)
		}
		return state, nil
	})
}

func (s *service) getHeads(reader shard.Reader, request *servicepb.HeadsRequest) (*servicepb.HeadsResponse, error) {
	response, unixMs := &servicepb.HeadsResponse{}, s.readUnixMs()
	for _, user := range request.Users {
		response.Accounts = append(response.Accounts, account.BuildHead(account.GetAccount(reader, user), unixMs))
	}
	return response, nil
}

// logFailure logs the failure of a background step that will be retried.
func (s *service) logFailure(ctx context.Context, step string, err error) {
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("account background step failed", "shard", s.replica.ShardID().String(), "step", step, "error", err)
	}
}
