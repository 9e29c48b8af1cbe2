package engine

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/follow"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
)

const (
	defaultKeyPackageCount    = 32
	defaultSelfUpdateInterval = 7 * 24 * time.Hour
	defaultTakeoverTimeout    = 1500 * time.Millisecond
	defaultMaxReplayRecords   = 4
	defaultMaxLoadedGroups    = 256
)

// SignInFunc makes the user authenticate again, and returns an OIDC ID token that contains nonce.
type SignInFunc func(ctx context.Context, nonce string) (idToken string, err error)

// Config configures a Device. device.Config documents the fields.
type Config struct {
	User, Name       string
	Client           *transport.Client
	Store            store.Store
	SignIn           SignInFunc
	ShowRecoveryCode func(code string)
	Shared           *Shared
	RootKey          ed25519.PublicKey
	IssuerKeys       []ed25519.PublicKey

	KeyPackageCount      int
	SelfUpdateInterval   time.Duration
	TakeoverTimeout      time.Duration
	MaxReplayRecords     uint64
	MaxLoadedGroups      int
	DisableSharedRefresh bool

	DeliverOwnMessages bool
	HandleEvent        func(inbox.Event)
	Observe            func(api.Observation)
	Logger             *slog.Logger

	// Hooks is not available through package device.
	Hooks Hooks
}

func (c *Config) applyDefaults() error {
	if c.Client == nil {
		return fmt.Errorf("%w: Config.Client is nil", failure.ErrInvalidArgument)
	}
	c.IssuerKeys = slices.Clone(c.IssuerKeys) // Each authentication reads them again.
	for index, key := range c.IssuerKeys {
		c.IssuerKeys[index] = slices.Clone(key)
	}
	c.KeyPackageCount = cmp.Or(c.KeyPackageCount, defaultKeyPackageCount)
	c.SelfUpdateInterval = cmp.Or(c.SelfUpdateInterval, defaultSelfUpdateInterval)
	c.TakeoverTimeout = cmp.Or(c.TakeoverTimeout, defaultTakeoverTimeout)
	c.MaxReplayRecords = cmp.Or(c.MaxReplayRecords, defaultMaxReplayRecords)
	c.MaxLoadedGroups = max(cmp.Or(c.MaxLoadedGroups, defaultMaxLoadedGroups), 1)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.Shared == nil {
		c.Shared = NewShared(0)
	}
	return nil
}

// Shared holds what the devices of one process and one service may share: trusted issuer keys,
// validated public trees, signature results and the CPU limiter. It holds no secret.
type Shared struct {
	limiter      *cpulimit.Limiter
	cacheEntries int
	treeMutexes  groupclient.TreeMutexes
	// parsedCommits is empty without an mls cache.
	parsedCommits replica.CommitCache
	commits       follow.SharedCommits

	trustDomains trust.Domains
}

// NewShared returns a Shared whose cache holds cacheEntries results. Only devices without a store
// use the cache.
func NewShared(cacheEntries int) *Shared {
	s := &Shared{
		limiter: cpulimit.New(runtime.GOMAXPROCS(0)), cacheEntries: cacheEntries,
	}
	if cacheEntries > 0 {
		// Most receivers of a commit hold a slot only to wait for the one that verifies it.
		s.limiter.SetSlotCount(4 * runtime.GOMAXPROCS(0))
		s.parsedCommits = replica.NewCommitCache()
	}
	return s
}

// SetSlotCount bounds the concurrent computations to count, or to one if count is lower, and returns
// the previous bound. The default occupies every core during a backlog, which delays sends and the
// network. A process that shares its cores should set less than GOMAXPROCS; see journal/one-machine.md.
// Refreshes may exceed the bound by half.
func (s *Shared) SetSlotCount(count int) (previous int) { return s.limiter.SetSlotCount(count) }

// CountQueuedJobs returns the number of computations that wait for a CPU slot.
func (s *Shared) CountQueuedJobs() int { return s.limiter.CountQueuedJobs() }

// SetSharedCommitCount lets a device that is behind take the last count commits from those that other
// devices have received. While a process builds large groups, that saves most of its downloads
// (journal/population-setup.md). The default is zero, because separate devices have no such saving and
// a load test should not have it either.
func (s *Shared) SetSharedCommitCount(count int) { s.commits.SetCount(count) }
