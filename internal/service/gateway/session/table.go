package session

import (
	"context"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/gateway/wakeup"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Config configures a Table.
type Config struct {
	Router    shard.Router
	GatewayID uint64
	// MaxInactiveSessions bounds the sessions of unenrolled keys, which anybody can create. It is positive.
	MaxInactiveSessions int
	// BuildOverloadError returns the cause with which a displaced session ends.
	BuildOverloadError func(message string) *korvelv1.Error
	CountLeaseFailure  func()
}

// Table holds the sessions of a gateway and its lease of each account shard. It is safe for concurrent use.
type Table struct {
	config           Config
	leases           []*lease // by shard index
	inactiveSessions *lru.Cache[*Session, struct{}]
	sessionCount     atomic.Int64
}

// NewTable returns a Table whose leases are renewed while Run runs.
func NewTable(config Config) *Table {
	t := &Table{config: config}
	t.inactiveSessions, _ = lru.NewWithEvict(config.MaxInactiveSessions, t.displaceSession)
	for _, id := range config.Router.Layout().ListShards(shard.KindAccount) {
		t.leases = append(t.leases, &lease{table: t, id: id, wake: make(wakeup.Signal, 1), sessions: map[string][]*Session{}})
	}
	config.Router.RegisterNodeHandler(servicepb.NodeMethodRequestRenewal, t.handleRenewalRequest)
	return t
}

// Run renews the leases until ctx ends.
func (t *Table) Run(ctx context.Context) {
	var renewals sync.WaitGroup
	for _, l := range t.leases {
		renewals.Go(func() { l.run(ctx) })
	}
	renewals.Wait()
}

func (t *Table) handleRenewalRequest(request shard.Request) {
	var input servicepb.RenewalRequest
	if input.UnmarshalVT(request.Payload) == nil && shard.ID(input.ShardId).Index() < len(t.leases) {
		t.leases[shard.ID(input.ShardId).Index()].wake.Notify()
	}
}

// AddSession registers s, whose exported fields are set. It may end an older session of the same user.
func (t *Table) AddSession(s *Session) {
	s.lease = t.leases[servicepb.LocateAccount(t.config.Router.Layout(), s.User).Index()]
	t.sessionCount.Add(1)
	oldest := s.lease.registerSession(s)
	if oldest != nil {
		oldest.endAndNotify(t.config.BuildOverloadError("newer sessions of the same device or user replaced this one"))
	}
}

// CountSessions returns the number of sessions that have not ended.
func (t *Table) CountSessions() int64 { return t.sessionCount.Load() }

// VisitSessions iterates over the sessions.
func (t *Table) VisitSessions(yield func(*Session) bool) {
	for _, l := range t.leases {
		for _, s := range l.listSessions() {
			if !yield(s) {
				return
			}
		}
	}
}

func (t *Table) displaceSession(s *Session, _ struct{}) {
	if !s.IsEnded() {
		s.endAndNotify(t.config.BuildOverloadError("the node has too many sessions of unenrolled devices"))
	}
}
