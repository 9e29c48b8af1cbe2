package traffic

import "time"

// This file holds what differs between kinds of traffic, and the shares of the memory pools. The constants of a
// control law are beside its code. Package flowcontrol states the model and lists the loops.

// Kind is a row of the policy table: a kind of request, or of link.
type Kind uint8

// The kinds. The requests that have windows come first.
const (
	// KindWrite is any request that has no kind of its own.
	KindWrite Kind = iota
	// KindCommit is a commit to a group.
	KindCommit
	// KindMessage is an application message.
	KindMessage
	// KindRead is a small request for a response of any size.
	KindRead
	// KindLongPoll waits in its shard, so its latency says nothing about congestion.
	KindLongPoll
	// KindRevocation is a step of a revocation, or a request of a sibling that is refreshing its groups.
	KindRevocation
	// KindAuthentication opens a session, which any reporter of a theft may need first.
	KindAuthentication
	// KindSubscription resumes a session's pushes.
	KindSubscription
	// KindNodeLink is everything that a node sends.
	KindNodeLink
	// KindDeviceLink is one direction of a device's connection.
	KindDeviceLink
	kindCount

	// WindowedKindCount is the number of kinds of request that have windows.
	WindowedKindCount = KindRead + 1
)

// Pool is a memory budget of a gateway.
type Pool uint8

const (
	ordinaryPool Pool = iota
	longPollPool
	revocationPool
	authenticationPool
	subscriptionPool
	// PoolCount is the number of pools.
	PoolCount
)

// Policy is one row of the table.
type Policy struct {
	Class Class
	Pool  Pool
	// The size of Pool, and one session's part of it, are the gateway's budget divided by these.
	PoolDivisor, SessionDivisor int64
	// Timeout bounds the time from a request's arrival to its start on the leader.
	Timeout time.Duration
	// AppendsRecord marks a request that causes pushes, so its rate follows their lag.
	AppendsRecord bool
	Window        WindowPolicy
}

const second, millisecond = time.Second, time.Millisecond

var policies = [kindCount]Policy{
	KindRevocation:     {Revocation, revocationPool, 1, 4, 30 * second, false, WindowPolicy{}},
	KindAuthentication: {Revocation, authenticationPool, 4, 8, 30 * second, false, WindowPolicy{}},
	KindSubscription:   {Interactive, subscriptionPool, 1, 8, 30 * second, false, WindowPolicy{}},
	KindLongPoll:       {Interactive, longPollPool, 4, 8, 30 * second, false, WindowPolicy{}},
	// Messages are cheap only in batches, so a lower target or minimum costs throughput.
	KindMessage: {Interactive, ordinaryPool, 1, 8, 60 * second, true, newRequestWindow(150*millisecond, 32)},
	KindRead:    {Interactive, ordinaryPool, 1, 8, 30 * second, false, newRequestWindow(150*millisecond, 16)},
	KindWrite:   {Interactive, ordinaryPool, 1, 8, 30 * second, false, newRequestWindow(300*millisecond, 16)},
	// A commit that has waited for long has probably lost its epoch.
	KindCommit: {Interactive, ordinaryPool, 1, 8, 10 * second, true, newRequestWindow(300*millisecond, 16)},

	KindNodeLink:   {Window: WindowPolicy{13 * millisecond, 16 << 10, 1 << 20, 64 << 20, 15 * millisecond, false}},
	KindDeviceLink: {Window: WindowPolicy{250 * millisecond, 4 << 10, 24 << 10, 16 << 20, 0, false}},
}

// queueWeights are the shares of a full link among the queues that have waiting writes.
var queueWeights = [QueueCount]float64{
	QueuePeer: 12, QueueResponse: 12, QueueDownload: 12, QueuePush: 12, QueueCatchUp: 2, QueueBulk: 3,
}

// The parameters that all kinds of request share.
const (
	// RequestOverheadBytes is the cost of a request in addition to its size.
	RequestOverheadBytes = 4 << 10
	// RetryDelay is how long a refused device stays away.
	RetryDelay = time.Second
	// StaleAge is the wait after which a message or commit may have lost its epoch.
	StaleAge = time.Second
	// NewestShareDivisor is the number of starts of which the newest request gets one behind stale ones, so that
	// clients that overstate their waits cannot take all.
	NewestShareDivisor = 8
	// A request that appends a record stops waiting with 1/ExpiryMarginDivisor of its call's time left. Under a
	// lasting overload, each would otherwise start too late for its caller to hear the result.
	ExpiryMarginDivisor = 16
	// MaxRepeatCount is the number of small requests of one session that may skip their windows after a conflict.
	MaxRepeatCount = 32
	// InitialWindowCount is the first size of a window, in small requests.
	InitialWindowCount = 64
	// ShardDivisor divides the gateway's budget into what the requests to one shard may use.
	ShardDivisor = 4
	// GroupDivisor is the same for one group.
	GroupDivisor = 16
	// FairShareBytes is what a session or group may have in flight before FairSharePenalty applies.
	FairShareBytes = 8 * RequestOverheadBytes
	// FairSharePenalty is how much longer than others its requests then wait.
	FairSharePenalty = 500 * time.Millisecond
	// TargetPushLag is how long most nodes may need for their queued pushes.
	TargetPushLag = 400 * time.Millisecond
)

func newRequestWindow(targetDelay time.Duration, minCount int64) WindowPolicy {
	return WindowPolicy{
		TargetDelay: targetDelay, MinSize: minCount * RequestOverheadBytes,
		InitialSize: InitialWindowCount * RequestOverheadBytes, MaxSize: 64 << 20, HasVariableDelay: true,
	}
}

// GetPolicy returns the row of k, which the caller must not modify.
func (k Kind) GetPolicy() *Policy { return &policies[k] }
