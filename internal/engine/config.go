package engine

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
)

const (
	defaultKeyPackageCount    = 32
	defaultSelfUpdateInterval = 7 * 24 * time.Hour
	defaultTakeoverTimeout    = 1500 * time.Millisecond
	defaultMaxReplayRecords   = 4
	defaultMaxLoadedGroups    = 256

	downloadMutexCount = 1024
	parsedCommitCount  = 4096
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
	limiter         *cpulimit.Limiter
	cacheEntries    int
	downloadMutexes [downloadMutexCount]concurrency.ContextMutex
	// parsedCommits is a direct-mapped cache. It is empty without an mls cache.
	parsedCommits []atomic.Pointer[parsedCommit]
	commits       atomic.Pointer[sharedCommits]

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
		s.parsedCommits = make([]atomic.Pointer[parsedCommit], parsedCommitCount)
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

type parsedCommit struct {
	body        []byte
	message     *mls.Message
	changesOnce sync.Once
	changes     []authoredChanges
}

// getCommitSlot returns the cache slot of the commit body, or nil if it has none.
func (s *Shared) getCommitSlot(body []byte) *atomic.Pointer[parsedCommit] {
	if len(s.parsedCommits) == 0 || len(body) < 4 {
		return nil
	}
	// A commit ends with a MAC, which is uniformly distributed.
	return &s.parsedCommits[binary.LittleEndian.Uint32(body[len(body)-4:])%parsedCommitCount]
}

func (s *Shared) findParsedCommit(body []byte) *parsedCommit {
	if slot := s.getCommitSlot(body); slot != nil {
		if cached := slot.Load(); cached != nil && bytes.Equal(cached.body, body) {
			return cached
		}
	}
	return nil
}

// parseCommit parses body once for all the devices that receive it.
func (s *Shared) parseCommit(body []byte) (*mls.Message, error) {
	if cached := s.findParsedCommit(body); cached != nil {
		return cached.message, nil
	}
	message, err := mls.ParseMessage(body)
	if slot := s.getCommitSlot(body); slot != nil && err == nil {
		slot.Store(&parsedCommit{body: body, message: message})
	}
	return message, err
}
