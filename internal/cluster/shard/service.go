package shard

import (
	"context"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/operator/pki"
)

// Reader reads one shard's ordered key space.
//
// Its methods return no error. After a storage failure they behave as if the
// key space were empty, and the enclosing operation fails: View returns the
// error, and the writes and results of Apply are discarded.
type Reader interface {
	// Get returns the value of key. The caller may retain but not modify it.
	Get(key []byte) (value []byte, found bool)
	// Scan calls visit for each key in [start, end) in ascending order until
	// visit returns false. A nil end means no upper bound. The arguments of
	// visit are valid only during the call, and visit must not write.
	Scan(start, end []byte, visit func(key, value []byte) bool)
	// ScanReverse is Scan in descending order.
	ScanReverse(start, end []byte, visit func(key, value []byte) bool)
	// FindLastKey returns the highest key in [start, end), or nil, without
	// reading its value.
	FindLastKey(start, end []byte) []byte
	// GetAppliedIndex returns the index of the last log entry whose commands have all
	// been applied. One index means the same state on every replica.
	GetAppliedIndex() uint64
}

// Store is a Reader that also writes. Reads observe earlier writes. Writes
// copy their arguments.
type Store interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteSized is Delete for bulk data. The size of the deleted value lets the
	// store free disk space promptly.
	DeleteSized(key []byte, valueBytes int)
	// DeleteRange deletes the keys in [start, end). A nil end means no upper
	// bound. It slows later reads, so use Delete for a few keys.
	DeleteRange(start, end []byte)
	// GetCommandVersion returns the stamp of the command that is being applied. Another replica
	// may have applied it with that version's release, so Apply must write what that release wrote.
	GetCommandVersion() Version
}

// StateMachine is the deterministic part of a shard.
type StateMachine interface {
	// Apply executes one committed command, atomically, and returns the result
	// for the proposer. Its writes must depend only on store and command. It
	// may retain but not modify command; retaining it pins a network buffer,
	// so a long-lived cache should copy.
	Apply(store Store, command []byte) (result any)
	// ResetCaches drops all state derived from the store, whose contents a
	// snapshot has replaced.
	ResetCaches()
}

// Service is the code that runs on one replica of a shard.
type Service interface {
	StateMachine
	// ObserveApplied receives the non-nil results of a batch of commands, in
	// log order, on every replica. It runs after the writes are visible and
	// before the proposers are answered. It may call View, must not block and
	// must not retain the slice. A restart repeats results, and a snapshot
	// skips them. A follower lags the leader by several heartbeats.
	ObserveApplied(results []any)
	// RunLeader runs in its own goroutine once this replica is leader and has
	// applied every command of earlier terms. ctx is cancelled on loss of
	// leadership. Calls never overlap, but HandleRequest may precede the call.
	RunLeader(ctx context.Context)
	// HandleRequest serves a Router call, on the leader only. It runs on the
	// caller's or the connection's goroutine, so it must not block.
	HandleRequest(request Request)
}

// ServiceFactory creates the Service of a replica. It must not call Propose,
// View or the router before it returns.
type ServiceFactory func(replica Replica, router Router) Service

// Replica is a Service's handle on its replicated log and state. It is safe
// for concurrent use. Callbacks run exactly once, possibly before the method
// returns. They may call View and the asynchronous methods, and must not block.
type Replica interface {
	SegmentStore
	ShardID() ID
	// LeaderContext returns the context of the current leadership (the one
	// given to RunLeader), or nil if this replica is not leader. A deposed
	// leader may not know it yet: only ReadBarrier and Propose confirm.
	LeaderContext() context.Context
	// IsPreferredLeader reports whether placement assigns the leadership to this
	// replica, which gets it a few seconds after it has caught up.
	IsPreferredLeader() bool
	// Propose returns the result of command after a quorum has synced it and
	// this replica has applied it. It takes ownership of command. A command is
	// not appended once ctx is cancelled, so a ctx derived from LeaderContext
	// confines it to that term.
	Propose(ctx context.Context, command []byte) (result any, err error)
	// ProposeAsync is the callback form of Propose. Commands are appended in
	// call order. After the append, cancelling ctx has no effect.
	ProposeAsync(ctx context.Context, command []byte, callback func(result any, err error))
	// CheckDiskSpace returns an ErrOverloaded if the shard has only its disk
	// reserve left. A service calls it before each command that neither serves
	// a revocation nor frees space.
	CheckDiskSpace() error
	// ReadBarrier returns once a quorum has confirmed leadership after the
	// call began and every command committed before the call is applied. A
	// View that follows it is linearizable. Concurrent calls share a round trip.
	ReadBarrier(ctx context.Context) error
	// ReadBarrierAsync is the callback form of ReadBarrier.
	ReadBarrierAsync(callback func(err error))
	// View calls read with the applied state under a shared lock that excludes
	// Apply and ResetCaches, so read may also inspect the state machine's
	// caches. read must be short and must not call a Replica method.
	View(read func(Reader) error) error
	// ViewSnapshot calls read with an immutable snapshot of the applied state.
	// It holds no lock, so read may take long but must not use the caches.
	ViewSnapshot(read func(Reader) error) error
	// ViewLastBatch is ViewSnapshot without the wait for a batch that Apply has
	// begun. It includes every answered proposal and every earlier view, but may
	// precede what the caller has read from the caches outside View.
	ViewLastBatch(read func(Reader) error) error
}

// Method selects the operation of a request. Each kind of shard numbers its
// methods independently. Node methods share one number space, in which values
// below FirstNodeMethod are reserved.
type Method uint16

// FirstNodeMethod is the lowest method that Router.RegisterNodeHandler accepts.
const FirstNodeMethod Method = 100

// Request is one call or one-way message.
type Request struct {
	// Context is the leader context for a shard request, and the node's
	// lifetime for a node request. It may carry a trace, so compare
	// terms by the Done channel.
	Context context.Context
	From    NodeID
	// Sender holds the certificate of From. It is nil for the local node.
	Sender *pki.Principal
	Method Method
	// Class is that of the caller's context (traffic.WithClass). The reply has the same.
	Class traffic.Class
	// Deadline is that of the caller's context (traffic.WithDeadline). A service that queues the request
	// answers ErrDeadlinePassed after it.
	Deadline traffic.Deadline
	// Payload may be retained but not modified.
	Payload []byte
	// Reply must be called exactly once, from any goroutine. It does not block
	// and takes ownership of payload. For a one-way message it does nothing.
	//
	// An error that wraps one of this package's errors keeps that identity on
	// another node, and a gRPC status error keeps its code and details. Any
	// other error keeps only its text.
	Reply func(payload []byte, err error)
}

// ServeInGoroutine replies with the result of serve, which may block.
func (r Request) ServeInGoroutine(serve func(ctx context.Context, payload []byte) ([]byte, error)) {
	go func() { r.Reply(serve(r.Context, r.Payload)) }()
}

// Router reaches shard leaders and nodes. It is safe for concurrent use. The
// caller must not modify a payload after passing it. Callbacks and handlers
// must not block.
type Router interface {
	NodeID() NodeID
	Layout() Layout
	// Call sends a request to the leader of a shard and returns the reply. It
	// follows leader changes until ctx ends or the router's timeout expires,
	// and resends after a lost reply, so every method must be idempotent.
	// WithRepetitionFlag tells the caller of that.
	// ErrOverloaded and the handler's own errors are returned without a retry.
	Call(ctx context.Context, id ID, method Method, payload []byte) ([]byte, error)
	// CallAsync is the callback form of Call, and uses no goroutine.
	CallAsync(ctx context.Context, id ID, method Method, payload []byte, callback func(reply []byte, err error))
	// RegisterNodeHandler sets the handler of a node method.
	RegisterNodeHandler(method Method, handler func(Request))
	// CallNode sends one request to a node, which may be this one.
	CallNode(ctx context.Context, node NodeID, method Method, payload []byte) ([]byte, error)
	// SendToNode queues a one-way message without blocking. Messages of one
	// class to one node arrive in order, and may be lost. For this node, the
	// handler runs before SendToNode returns.
	SendToNode(node NodeID, class traffic.Class, method Method, payload []byte) error
}
