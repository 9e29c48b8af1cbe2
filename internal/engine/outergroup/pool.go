package outergroup

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/eviction"
	"korvel.example/korvel/internal/engine/follow"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Config has the options of engine.Config and engine.Hooks that concern groups.
type Config struct {
	SelfUpdateInterval                   time.Duration
	DisableRefresh, DisableSharedRefresh bool
	// DelayInvitedRequest may be nil.
	DelayInvitedRequest func(ctx context.Context, byteCount int)
	Observe             func(api.Observation)
	Logger              *slog.Logger
}

// Dependencies are the parts that groups use.
type Dependencies struct {
	Session *session.Session
	Account *account.Account
	// Writer is nil without a store.
	Writer    *persist.Writer
	Replicas  *replica.Pool
	Keyring   *virtualclient.Keyring
	MLSConfig *mls.Config
	Trust     *trust.Domain
	// The devices of a process share the rest.
	Limiter       *cpulimit.Limiter
	TreeMutexes   *groupclient.TreeMutexes
	Commits       *replica.CommitCache
	SharedCommits *follow.SharedCommits
}

// Table is what a group needs of the table that lists it.
type Table interface {
	// Acquire keeps the group id listed until Release.
	Acquire(id api.GroupID) *Group
	Release(*Group)
	// ScheduleDownloads requests the missed records of all groups in the background.
	ScheduleDownloads()
}

// Refresher is what a group needs of the refresh of stale leaves. Its methods do not block.
type Refresher interface {
	// ReportGroup follows a change of g to view.
	ReportGroup(g *Group, view groupstate.State)
	// TakeInvitation reports whether the group's own refresh will commit replacements.
	TakeInvitation(id api.GroupID, replacements []*korvelv1.Replacement) bool
}

// Pool creates the groups of one device, and holds what they share.
type Pool struct {
	config    Config
	session   *session.Session
	account   *account.Account
	writer    *persist.Writer
	replicas  *replica.Pool
	limiter   *cpulimit.Limiter
	table     Table
	refresher Refresher

	handshakes handshake.Author
	clientDeps groupclient.Dependencies
	escrowDeps eviction.Dependencies
	followDeps follow.Dependencies

	// senderTag is SendRequest.sender_tag. It is not stored, so a copy of the store has another.
	senderTag uint32
	sendLog   sendLog
	// repairChanged is broadcast when groupstate.State.AwaitsRepair of any group may have changed.
	repairChanged concurrency.Signal
}

// NewPool returns a Pool. Attach must precede the use of its groups.
func NewPool(config Config, deps Dependencies) *Pool {
	return &Pool{
		config: config, session: deps.Session, account: deps.Account, writer: deps.Writer, replicas: deps.Replicas,
		limiter: deps.Limiter, senderTag: rand.Uint32(),
		handshakes: handshake.Author{Session: deps.Session, Keyring: deps.Keyring, MLSConfig: deps.MLSConfig, Logger: config.Logger},
		clientDeps: groupclient.Dependencies{
			Session: deps.Session, Writer: deps.Writer, MLSConfig: deps.MLSConfig, Trust: deps.Trust, Limiter: deps.Limiter,
			TreeMutexes: deps.TreeMutexes,
		},
		escrowDeps: eviction.Dependencies{
			Session: deps.Session, Account: deps.Account, Writer: deps.Writer, Limiter: deps.Limiter, Logger: config.Logger,
		},
		followDeps: follow.Dependencies{
			Session: deps.Session, Account: deps.Account, Writer: deps.Writer, Replicas: deps.Replicas, Keyring: deps.Keyring,
			MLSConfig: deps.MLSConfig, Limiter: deps.Limiter, Commits: deps.Commits, SharedCommits: deps.SharedCommits,
			Logger: config.Logger,
		},
	}
}

// Attach supplies the parts that are built on the groups.
func (p *Pool) Attach(table Table, refresher Refresher) { p.table, p.refresher = table, refresher }

func (p *Pool) delayInvitedRequest(ctx context.Context, byteCount int) {
	if p.config.DelayInvitedRequest != nil {
		p.config.DelayInvitedRequest(ctx, byteCount)
	}
}
