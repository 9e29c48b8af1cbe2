package flowcontrol

import (
	"time"

	"korvel.example/korvel/internal/traffic"
)

// Kind selects the policy of a request.
type Kind uint8

// The kinds. Those that have windows come first.
const (
	// Write is any request that has no kind of its own.
	Write Kind = iota
	// Commit is a commit to a group.
	Commit
	// Message is an application message.
	Message
	// Read is a small request for a response of any size.
	Read
	// LongPoll waits in its shard, so its latency says nothing about congestion.
	LongPoll
	// Revocation is a step of a revocation, or a request of a sibling that is refreshing its groups.
	Revocation
	// Authentication opens a session, which any reporter of a theft may need first.
	Authentication
	// Subscription resumes a session's pushes.
	Subscription
	kindCount

	windowKindCount = Read + 1
)

// pool is a memory budget.
type pool uint8

const (
	ordinaryPool pool = iota
	longPollPool
	revocationPool
	authenticationPool
	subscriptionPool
	poolCount
)

// policy is one row of the table. Its divisors apply to Config.MaxBytes.
type policy struct {
	class                       traffic.Class
	pool                        pool
	poolDivisor, sessionDivisor int64
	// timeout bounds the time from the arrival to the start on the leader.
	timeout time.Duration
	// targetDelay is the latency that a window may add.
	targetDelay time.Duration
	// minWindowCount is the minimum size of a window, in small requests. Messages are cheap only in
	// batches, so smaller values here or in targetDelay cost throughput (journal/overload.md).
	minWindowCount int64
	// appendsRecord marks a request that causes pushes, and so waits while they lag by over maxPushLag.
	// Later commits invalidate it, so the newest goes first once the oldest has waited for StaleAge.
	appendsRecord bool
}

const second, millisecond = time.Second, time.Millisecond

var policies = [kindCount]policy{
	Revocation:     {traffic.Revocation, revocationPool, 1, 4, 30 * second, 0, 0, false},
	Authentication: {traffic.Revocation, authenticationPool, 4, 8, 30 * second, 0, 0, false},
	Subscription:   {traffic.Interactive, subscriptionPool, 1, 8, 30 * second, 0, 0, false},
	LongPoll:       {traffic.Interactive, longPollPool, 4, 8, 30 * second, 0, 0, false},
	Message:        {traffic.Interactive, ordinaryPool, 1, 8, 30 * second, 150 * millisecond, 32, true},
	Read:           {traffic.Interactive, ordinaryPool, 1, 8, 30 * second, 150 * millisecond, 16, false},
	Write:          {traffic.Interactive, ordinaryPool, 1, 8, 30 * second, 300 * millisecond, 16, false},
	// A commit that has waited for long has probably lost its epoch.
	Commit: {traffic.Interactive, ordinaryPool, 1, 8, 10 * second, 300 * millisecond, 16, true},
}

// The policy that all kinds share.
const (
	// RequestOverheadBytes is the cost of a request in addition to its size.
	RequestOverheadBytes = 4 << 10
	// RetryDelay is how long a refused device stays away.
	RetryDelay = time.Second
	// StaleAge is the wait after which a message or commit may have lost its epoch.
	StaleAge = time.Second
	// InitialWindowCount is the first size of a window, in small requests.
	InitialWindowCount = 64

	shardDivisor, groupDivisor = 4, 16
	// A session or group that has fairShareBytes in flight waits fairSharePenalty longer than others.
	fairShareBytes   = 8 * RequestOverheadBytes
	fairSharePenalty = 500 * time.Millisecond
	// While the newest requests go first, the oldest still gets one start in oldestShareDivisor.
	oldestShareDivisor = 4
	maxPushLag         = time.Second
	// controlInterval is the resolution of the push lag and of the deadlines of waiting requests.
	controlInterval = 100 * time.Millisecond
)

// GetClass returns the class in which a request of kind k travels.
func (k Kind) GetClass() traffic.Class { return policies[k].class }
