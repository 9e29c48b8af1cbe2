package flowcontrol

import (
	"time"

	"korvel.example/korvel/internal/traffic"
)

// Kind selects the policy of a request.
type Kind uint8

// The kinds. Those that have windows come first.
const (
	// Write is a commit, or any other request that has no kind of its own.
	Write Kind = iota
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
	// minCountPerCore is the sum of the minimum sizes of the windows of all group shards, in small requests.
	// Fewer would not shorten a queue for the processors, and would starve a shard with a slow replica.
	minCountPerCore int64
}

var policies = [kindCount]policy{
	Revocation:     {traffic.Revocation, revocationPool, 1, 4, 30 * time.Second, 0, 0},
	Authentication: {traffic.Revocation, authenticationPool, 4, 8, 30 * time.Second, 0, 0},
	Subscription:   {traffic.Interactive, subscriptionPool, 1, 8, 30 * time.Second, 0, 0},
	LongPoll:       {traffic.Interactive, longPollPool, 4, 8, 30 * time.Second, 0, 0},
	Message:        {traffic.Interactive, ordinaryPool, 1, 8, 30 * time.Second, 50 * time.Millisecond, 512},
	Read:           {traffic.Interactive, ordinaryPool, 1, 8, 30 * time.Second, 50 * time.Millisecond, 0},
	// A commit that has waited for long has probably lost its epoch.
	Write: {traffic.Interactive, ordinaryPool, 1, 8, 10 * time.Second, 100 * time.Millisecond, 0},
}

// The policy that all kinds share.
const (
	// RequestOverheadBytes is the cost of a request in addition to its size.
	RequestOverheadBytes = 4 << 10
	// RetryDelay is how long a refused device stays away.
	RetryDelay = time.Second
	// StallTimeout is how long requests wait for a shard that serves none.
	StallTimeout = 3 * time.Second
	// MinWindowCount and InitialWindowCount are sizes of a window, in small requests.
	MinWindowCount, InitialWindowCount = 4, 64

	shardDivisor, groupDivisor = 4, 16
	// A session or group that has fairShareBytes in flight waits fairSharePenalty longer than others.
	fairShareBytes   = 8 * RequestOverheadBytes
	fairSharePenalty = 500 * time.Millisecond
	// expiryInterval is the resolution of the deadlines of waiting requests.
	expiryInterval = 100 * time.Millisecond
)

// GetClass returns the class in which a request of kind k travels.
func (k Kind) GetClass() traffic.Class { return policies[k].class }
