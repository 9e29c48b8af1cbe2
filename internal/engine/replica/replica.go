package replica

import (
	"crypto/ed25519"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/safety"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Session is the part of a session.Session that sends nothing.
type Session interface {
	User() string
	Key() ed25519.PrivateKey
	Clock() *session.Clock
	IsConnected() bool
	Err() error
	Stop(cause error)
}

// Account is the part of an account.Account that takes none of its locks.
type Account interface {
	GetRevocationCount() uint64
	NeedsEscrowKeyUpdate(credentialEpoch uint64) bool
	ConsumeOperation(*virtualclient.Operation)
}

// Config has the options of engine.Config that concern replicas.
type Config struct {
	// Store is nil if the device has none.
	Store              store.Store
	SelfUpdateInterval time.Duration
	MaxLoadedGroups    int
	DeliverOwnMessages bool
	Observe            func(api.Observation)
	Logger             *slog.Logger
}

// Dependencies are the parts that replicas use.
type Dependencies struct {
	Session Session
	Account Account
	// Writer is nil without a store.
	Writer *persist.Writer
	Inbox  *inbox.Inbox
	// CapacityChanged is that of Inbox. It is also broadcast when the queues gain capacity.
	CapacityChanged *concurrency.Signal
	Keyring         *virtualclient.Keyring
	MLSConfig       *mls.Config
	Trust           *trust.Domain
	Limiter         *cpulimit.Limiter
	Commits         *CommitCache
	SafetyNumbers   *safety.Tracker
}

// Pool is what the replicas of one device share: their dependencies, and the limits of their memory.
type Pool struct {
	config          Config
	session         Session
	account         Account
	writer          *persist.Writer
	inbox           *inbox.Inbox
	capacityChanged *concurrency.Signal
	keyring         *virtualclient.Keyring
	mlsConfig       *mls.Config
	trust           *trust.Domain
	limiter         *cpulimit.Limiter
	commits         *CommitCache
	safetyNumbers   *safety.Tracker

	stateCache stateCache
	// queuedBytes is the size of all queues.
	queuedBytes atomic.Int64
}

// NewPool returns a Pool without replicas.
func NewPool(config Config, deps Dependencies) *Pool {
	return &Pool{
		config: config, session: deps.Session, account: deps.Account, writer: deps.Writer, inbox: deps.Inbox,
		capacityChanged: deps.CapacityChanged, keyring: deps.Keyring, mlsConfig: deps.MLSConfig, trust: deps.Trust,
		limiter: deps.Limiter, commits: deps.Commits, safetyNumbers: deps.SafetyNumbers,
	}
}

// Owner does the work that the changes of a Replica cause. Its methods must not block, and may be called during a transaction.
type Owner interface {
	// PerformActions takes the actions of an event, and the state after it.
	PerformActions(groupstate.Actions, groupstate.State)
	// HandleDiscardedState follows the deletion of a damaged state.
	HandleDiscardedState()
	// HandleRestore follows a restore, which the cursor has passed on its way to sequence.
	HandleRestore(sequence uint64)
	// HandleCarriedEdit takes an edit of this user that the commit in record has carried.
	HandleCarriedEdit(nonce []byte, record *korvelv1.Record)
	// ReportLeaf sends request in the background, at most once.
	ReportLeaf(request *korvelv1.ReportVerifiedEpochsRequest)
}

// Replica is the device's copy of one outer group. It must not be copied after Initialize.
type Replica struct {
	// ID does not change.
	ID    api.GroupID
	pool  *Pool
	owner Owner
	// pushedSequence is that of the latest pushed record that may be another user's message.
	pushedSequence atomic.Uint64
	secrets        secretSlot
	evictions      evictionState
	vouchedTree    atomic.Pointer[vouchedTree]

	// mutex guards the remaining fields.
	mutex sync.Mutex
	view  groupstate.State
	queue recordQueue
	// pushedCommits is nil unless the group is lost.
	pushedCommits []*korvelv1.Record
	// seenRemovals replaces the rows of rememberRemoval on a device without a store.
	seenRemovals map[string]uint64
}

// Initialize precedes any other use of r.
func (r *Replica) Initialize(id api.GroupID, pool *Pool, owner Owner) {
	r.ID, r.pool, r.owner = id, pool, owner
}

// GetView returns a snapshot of the group's state machine.
func (r *Replica) GetView() groupstate.State {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.view
}

// HandleEvent returns the state after event. It does not block.
func (r *Replica) HandleEvent(event groupstate.Event) (view groupstate.State) {
	r.mutex.Lock()
	actions := r.view.HandleEvent(event)
	r.queue.trim(r.pool, &r.view.Progress)
	if !r.view.IsLost() {
		r.pushedCommits = nil
	}
	view = r.view
	r.mutex.Unlock()
	if actions != 0 {
		r.owner.PerformActions(actions, view)
	}
	return view
}

// PlanBackgroundStep returns the next step of groupstate.Follow.
func (r *Replica) PlanBackgroundStep() groupstate.Step {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.view.PlanBackgroundStep(r.queue.describe(r.view.Sequence))
}

// Poll is HandleEvent for an event that lacks its Queue.
func (r *Replica) Poll(event groupstate.Polled) groupstate.State {
	r.mutex.Lock()
	event.Queue = r.queue.describe(r.view.Sequence)
	actions := r.view.HandleEvent(event)
	view := r.view
	r.mutex.Unlock()
	if actions != 0 {
		r.owner.PerformActions(actions, view)
	}
	return view
}
