// Package groupservice runs package group on the replicas of a shard: it serves requests on the
// leader, calls the account shards, delivers the outbox and drives retention.
package groupservice

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/group/scheduler"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The values of the Config fields that are zero.
const (
	DefaultRetention = 30 * 24 * time.Hour
	// After a restart the gateways ask for every group once for each member. A cache that lacks most groups then
	// makes the leader read them as often. See journal/recovery.md.
	defaultCacheBytesPerCore = 256 << 20
	DefaultMaxSealWait       = 15 * time.Second
)

// maxTreeCacheBytes keeps garbage collections short: decoded trees have most of the heap's pointers.
const maxTreeCacheBytes = 128 << 20

// Config is shared by the group shards of one node.
type Config struct {
	IssuerKeys group.CredentialVerifier
	// SignVoucher is needed once an issuer key is distrusted. RequestIssuerKeys, if set, makes the node look for newer
	// keys without blocking.
	SignVoucher       func(credential.TreeStatement) ([]byte, error)
	RequestIssuerKeys func()
	// SenderKey signs the service's Remove proposals. It must be the same on every node.
	SenderKey ed25519.PrivateKey
	// Publish receives new records on every replica, in log order. It must not block or retain them.
	Publish func(shard.ID, []*servicepb.GroupEvent)
	// PushToOneMember pushes an update to one connected device, and returns its user. The default, "", means
	// that there is none.
	PushToOneMember func(context.Context, shard.ID, *servicepb.MemberPushRequest, time.Duration) (user string)
	// SelectOfflineGroups returns the groups in which no member has a connected device. The default returns none.
	SelectOfflineGroups func(ctx context.Context, id shard.ID, groupIDs [][]byte) [][]byte
	// ExpectRefreshes, if set, is called on the leader before it seals groupCount groups.
	ExpectRefreshes func(groupCount int)
	// Retention is the minimum time for which a record is kept.
	Retention time.Duration
	// SegmentAge is the minimum age at which a record moves from the replicated state to a segment.
	SegmentAge time.Duration
	// MaxSealWait bounds the total time for which seals block one message.
	MaxSealWait time.Duration
	// CacheBytes bounds the node's caches: a quarter, up to maxTreeCacheBytes, for ratchet trees,
	// and the rest for log heads and members.
	CacheBytes int
	Logger     *slog.Logger
	// ReadTime is the wall clock of records and membership changes. The default is time.Now.
	ReadTime func() time.Time
}

func (c *Config) readUnixMs() int64 { return c.ReadTime().UnixMilli() }

func (c *Config) getTreeCacheBytes() int { return min(c.CacheBytes/4, maxTreeCacheBytes) }

// node is the state that the group shards of one node share.
type node struct {
	config            Config
	admitter          *group.Admitter
	epochs            *epochCache
	recipients        *group.RecipientCache
	clientVersions    *clientVersionCache
	wrappers          *wrapperCache
	depositLeases     depositLeases
	depositWaiters    depositWaiters
	issuedCredentials *issuedCredentialCache
	// replicaCount includes stopped replicas until their memory is collected.
	replicaCount *atomic.Int64
	// Refreshes have their own workers, so that they never queue behind other work. So do those for which
	// other users wait, which would otherwise queue behind the first attempts in thousands of groups.
	awaitedWorkers, refreshWorkers, ordinaryWorkers, scanWorkers, headWorkers *workerPool
	// fetchWorkers also bounds the memory of responses.
	fetchWorkers   *workerPool
	fillBudget     fillBudget
	invitationLoad scheduler.InvitationLoad
	// jobSlots bounds the groups that work on the offers of revocation jobs.
	jobSlots *semaphore.Weighted
}

type service struct {
	*node
	*group.Machine
	replica      shard.Replica
	router       shard.Router
	coordinators coordinatorSet
	siblingTurns siblingTurns
	outbox       atomic.Pointer[outbox]
	fillQueue    fillQueue
	jobBacklog   scheduler.JobBacklog
	// leadershipStart is nil on a follower.
	leadershipStart atomic.Pointer[time.Time]
	// cacheScanEnd is closed when the latest scan of prepareCacheScan has ended.
	cacheScanEnd atomic.Pointer[chan struct{}]
	events       group.EventBuffer
}

// NewFactory returns the factory of one node's group shards.
func NewFactory(config Config) shard.ServiceFactory {
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	config.SegmentAge = cmp.Or(config.SegmentAge, DefaultSegmentAge)
	config.MaxSealWait = cmp.Or(config.MaxSealWait, DefaultMaxSealWait)
	coreCount := runtime.GOMAXPROCS(0)
	config.CacheBytes = cmp.Or(config.CacheBytes, max(coreCount, 2)*defaultCacheBytesPerCore)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.ReadTime == nil {
		config.ReadTime = time.Now
	}
	if config.PushToOneMember == nil {
		config.PushToOneMember = func(context.Context, shard.ID, *servicepb.MemberPushRequest, time.Duration) string { return "" }
	}
	if config.SelectOfflineGroups == nil {
		config.SelectOfflineGroups = func(context.Context, shard.ID, [][]byte) [][]byte { return nil }
	}
	shared := &node{
		config: config, replicaCount: new(atomic.Int64), admitter: group.NewAdmitter(config.IssuerKeys, config.SenderKey),
		epochs:            &epochCache{entries: group.NewCache[*group.Epoch](config.getTreeCacheBytes())},
		recipients:        group.NewRecipientCache(config.SenderKey),
		wrappers:          newWrapperCache(),
		clientVersions:    newClientVersionCache(),
		awaitedWorkers:    newWorkerPool(coreCount/2, refreshQueueTimeout),
		refreshWorkers:    newWorkerPool(coreCount/2, refreshQueueTimeout),
		ordinaryWorkers:   newWorkerPool(coreCount-1, ordinaryQueueTimeout),
		scanWorkers:       newWorkerPool(coreCount-1, ordinaryQueueTimeout),
		headWorkers:       newWorkerPool(coreCount-1, refreshQueueTimeout),
		fetchWorkers:      newWorkerPool(coreCount/2, fetchQueueTimeout),
		jobSlots:          semaphore.NewWeighted(jobSlotCount),
		issuedCredentials: newIssuedCredentialCache(),
	}
	return func(replica shard.Replica, router shard.Router) shard.Service {
		s := &service{node: shared, Machine: shared.newMachine(), replica: replica, router: router}
		s.fillQueue.groups = make(chan group.ID, maxQueuedFills)
		return s
	}
}

// newMachine returns a state machine with an equal share of the cache.
func (n *node) newMachine() *group.Machine {
	n.replicaCount.Add(1)
	machine := group.NewMachine(func() int { return (n.config.CacheBytes - n.config.getTreeCacheBytes()) / int(n.replicaCount.Load()) })
	runtime.AddCleanup(machine, func(count *atomic.Int64) { count.Add(-1) }, n.replicaCount)
	return machine
}

// HandleRequest implements shard.Service.
func (s *service) HandleRequest(request shard.Request) {
	switch request.Method {
	case servicepb.MethodDeviceRequest:
		s.serveDevice(request)
	case servicepb.MethodGetHeads:
		servicepb.GetHeads.ServeInGoroutine(request, s.getHeads)
	case servicepb.MethodReadRecords:
		servicepb.ReadRecords.ServeInGoroutine(request, s.readRecords)
	case servicepb.MethodResolveJoin:
		servicepb.ResolveJoins.ServeInGoroutine(request, s.resolveJoins)
	case servicepb.MethodSeal:
		servicepb.Seal.ServeInGoroutine(request, s.sealGroups)
	case servicepb.Checkpoint.Method:
		servicepb.Checkpoint.ServeInGoroutine(request, s.waitForCheckpoint)
	case servicepb.MethodRevocationBatch:
		servicepb.ApplyRevocationBatch.ServeInGoroutine(request, s.applyRevocationBatch)
	case servicepb.MethodSelectOfflineGroups:
		servicepb.SelectOfflineGroups.ServeInGoroutine(request, s.selectOfflineGroups)
	case servicepb.MethodOffer:
		servicepb.Offer.ServeInGoroutine(request, s.acceptOffer)
	case servicepb.MethodRestore:
		servicepb.Restore.ServeInGoroutine(request, s.executeRestoreStep)
	case servicepb.CountChanges.Method:
		servicepb.CountChanges.ServeInGoroutine(request, newScanHandler(s, (*group.View).CountChanges))
	case servicepb.ListChanges.Method:
		servicepb.ListChanges.ServeInGoroutine(request, s.listChanges)
	case servicepb.FindSentMessages.Method:
		servicepb.FindSentMessages.ServeInGoroutine(request, newScanHandler(s, (*group.View).FindSentMessages))
	case servicepb.UndoChanges.Method:
		servicepb.UndoChanges.ServeInGoroutine(request, s.undoChanges)
	case servicepb.GetLeafAudit.Method:
		servicepb.GetLeafAudit.ServeInGoroutine(request, s.getLeafAudit)
	case servicepb.MethodEvict:
		servicepb.Evict.ServeInGoroutine(request, s.evictUser)
	default:
		request.Reply(nil, fmt.Errorf("group shards have no method %d", request.Method))
	}
}

// ObserveApplied implements shard.Service.
func (s *service) ObserveApplied(results []any) {
	defer s.events.Reset()
	s.scanBeforeLeadership()
	for _, untyped := range results {
		result := untyped.(*group.Result)
		s.events.AddResult(result)
		if result.Effects != nil && result.OutboxID != 0 {
			s.outbox.Load().enqueueReports(result.OutboxID, result.Reports)
		}
	}
	if len(s.events.Events) > 0 && s.config.Publish != nil {
		s.config.Publish(s.replica.ShardID(), s.events.Events)
	}
}

// RunLeader implements shard.Service.
func (s *service) RunLeader(ctx context.Context) {
	s.leadershipStart.Store(new(time.Now()))
	defer s.leadershipStart.Store(nil)
	var tasks sync.WaitGroup
	tasks.Go(s.prepareCacheScan(ctx))
	tasks.Go(func() { s.runRetention(ctx) })
	tasks.Go(func() { s.runLeafAudit(ctx) })
	tasks.Go(func() { s.runArchiver(ctx) })
	tasks.Go(func() { s.runTreeFill(ctx) })
	tasks.Go(func() { s.runCleanup(ctx) })
	tasks.Go(func() { s.runJobBacklog(ctx) })
	s.runOutbox(ctx)
	tasks.Wait()
}

// replyFunc is the Reply of a shard.Request from a device.
type replyFunc func([]byte, error)

func (reply replyFunc) sendResponse(response *korvelv1.Response, err error) {
	if err != nil {
		reply(nil, err)
		return
	}
	reply(response.MarshalVT())
}

// call is one request about one group. ctx is the leader context of the term that received it.
type call struct {
	*service
	ctx              context.Context
	id               group.ID
	caller           *servicepb.Caller
	deadline         traffic.Deadline
	organizationHash uint32
	// waited is the age of the device's operation, as it reports it.
	waited time.Duration
	// isAwaited is set for a step of a refresh for which a sender, a turn or a collection waits.
	isAwaited bool
	// commit is that of a commit request, once it is parsed.
	commit *group.Handshake
	// workers is set while a read of the call runs on that pool.
	workers atomic.Pointer[workerPool]
	// isOnWorker is set while any step of the call runs on a pool.
	isOnWorker atomic.Bool
}

func (s *service) serveDevice(request shard.Request) {
	ctx, reply, buffer := request.Context, replyFunc(ledger.AttachLogReceipt(s.replica, request.Reply)), sendBuffers.Get().(*sendBuffer)
	id, err := buffer.decodeRequest(request.Payload)
	switch input := &buffer.input; {
	case err != nil:
		reply.sendResponse(servicepb.NewErrorResponse(err), nil)
	case input.Request.GetSend() != nil:
		s.sendMessage(ctx, id, buffer, request.Deadline, reply)
	default:
		c := &call{service: s, ctx: ctx, id: id, caller: input.Caller, deadline: request.Deadline}
		c.organizationHash = input.OrganizationHash
		c.waited = time.Duration(input.Request.GetWaitedMs()) * time.Millisecond
		if fetch := input.Request.GetFetch(); fetch != nil && !fetch.UseReplayLimit {
			c.serveFetch(fetch, reply)
			return
		}
		go func() {
			shard.GrowStack(0)
			response, err := c.dispatchRequest(input.Request)
			if err == nil {
				err = c.waitForRemoval(input.Request, response.GetCommit())
			}
			if response.GetCommit() != nil {
				response.HistoryReceipt = ledger.GetReceipt(s.replica)
			}
			reply.sendResponse(s.confirmRefusal(ctx, response, err))
		}()
	}
}

func (c *call) dispatchRequest(request *korvelv1.Request) (*korvelv1.Response, error) {
	switch body := request.Body.(type) {
	case *korvelv1.Request_Commit:
		return wrapCommitResponse(c.submitCommit(body.Commit))
	case *korvelv1.Request_CreateGroup:
		return wrapCommitResponse(c.createGroup(body.CreateGroup))
	case *korvelv1.Request_ProposeUpdate:
		return wrapCommitResponse(c.submitUpdate(body.ProposeUpdate))
	case *korvelv1.Request_DepositEscrow:
		return &korvelv1.Response{}, c.depositEscrow(body.DepositEscrow)
	case *korvelv1.Request_Leave:
		return &korvelv1.Response{}, c.leaveGroup(body.Leave)
	case *korvelv1.Request_CancelRejoin:
		return &korvelv1.Response{}, c.cancelRejoin(body.CancelRejoin)
	case *korvelv1.Request_ReportVerifiedEpochs:
		return &korvelv1.Response{}, c.reportVerifiedEpochs(body.ReportVerifiedEpochs)
	}
	return c.serveRead(request)
}

func wrapCommitResponse(response *korvelv1.CommitResponse, err error) (*korvelv1.Response, error) {
	return &korvelv1.Response{Body: &korvelv1.Response_Commit{Commit: response}}, err
}

// confirmRefusal turns an API error into a response, but only if this replica is still the
// leader: a deposed one may have refused on outdated state. Other errors go to the router.
func (s *service) confirmRefusal(ctx context.Context, response *korvelv1.Response, err error) (*korvelv1.Response, error) {
	s.logUnreadable(err)
	if korvelv1.GetErrorCode(err) == korvelv1.Error_UNSPECIFIED {
		return response, err
	}
	return servicepb.NewErrorResponse(err), s.replica.ReadBarrier(ctx)
}

func (s *service) logUnreadable(err error) {
	if errors.Is(err, group.ErrUnreadable) {
		s.config.Logger.Error("group state is unreadable", "shard", s.replica.ShardID(), "error", err)
	}
}

// useCache runs a short access to the machine's cache, which delays Apply.
func (s *service) useCache(access func()) error {
	return s.replica.View(func(shard.Reader) error { access(); return nil })
}

// readSnapshot runs a read of any length, which does not delay Apply.
func (s *service) readSnapshot(read func(*group.View) error) error {
	return s.readWithSegments(s.replica, read)
}

// proposeCommand returns the error of the log or else that of the state machine. It does not wait for the ledger.
func (s *service) proposeCommand(ctx context.Context, command *grouppb.Command) (*group.Result, error) {
	encoded, err := group.EncodeCommand(command)
	if err != nil {
		return &group.Result{}, err
	}
	result, err := unwrapResult(s.replica.Propose(ctx, encoded))
	if err == nil && result.NeedsLedger {
		ledger.StartReplication(ctx, s.replica)
	}
	return result, err
}

// proposeWrite is proposeCommand for the group of c. If c has a caller, that device's revocation stops command.
func (c *call) proposeWrite(command *grouppb.Command) (*group.Result, error) {
	command.GroupId = c.id[:]
	if c.caller != nil {
		command.Writer = &grouppb.Writer{
			User: c.caller.User, DeviceKey: c.caller.DeviceKey, ActiveRevocationCount: c.caller.ActiveRevocationCount,
		}
	}
	return c.proposeCommand(c.ctx, command)
}

// proposeUntilDone repeats a command whose work is bounded until it has no more.
func (s *service) proposeUntilDone(ctx context.Context, command *grouppb.Command) error {
	for {
		if result, err := s.proposeCommand(ctx, command); err != nil || !result.HasMore {
			return err
		}
	}
}

func unwrapResult(untyped any, err error) (*group.Result, error) {
	if err != nil {
		return &group.Result{}, err
	}
	result := untyped.(*group.Result)
	return result, result.Err
}
