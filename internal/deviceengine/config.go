package deviceengine

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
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

// Config configures a Device.
type Config struct {
	// User and Name name the account and the device. Open reads both from the store.
	User, Name string
	// Client is the connection to the service. It is required, and the Device does not close it.
	Client *transport.Client
	// Store holds the device's state, and the Device does not close it. With nil, nothing is
	// serialised and the state ends with the process.
	Store store.Store
	// SignIn is needed to enrol, link, recover and revoke.
	SignIn SignInFunc
	// Shared lets the devices of one process share public data. With nil, nothing is shared.
	Shared *Shared
	// IssuerKeys pins the keys that sign credentials. With nil, the device trusts the keys that the
	// service announces over TLS.
	IssuerKeys []ed25519.PublicKey

	// KeyPackageCount is the size of the KeyPackage pool. Zero means 32. With a negative value the
	// device maintains only the last-resort package.
	KeyPackageCount int
	// SelfUpdateInterval is the minimum age at which a leaf is updated. Zero means 7 days. A negative
	// value disables self-updates, including the one after joining.
	SelfUpdateInterval time.Duration
	// TakeoverTimeout is how long a sibling's refresh may make no progress before this device takes
	// over. Zero means 1.5 s.
	TakeoverTimeout time.Duration
	// MaxReplayRecords is the largest backlog that a refresh fetches before it commits, plus one
	// record for every 8 members. With a larger one it resyncs first. Zero means 4; see
	// journal/replay-or-resync.md.
	MaxReplayRecords uint64
	// MaxLoadedGroups bounds the groups whose state stays in memory if there is a Store. Zero means
	// 256. A higher value trades memory for refresh time; see journal/device-storage.md.
	MaxLoadedGroups int
	// DisableSharedRefresh makes this device leave a sibling's refresh alone until that stalls, and commit
	// nothing for other members, for example on a metered link. See journal/shared-refresh.md.
	DisableSharedRefresh bool

	// DeliverOwnMessages makes the device receive its own messages too, at their log position.
	DeliverOwnMessages bool
	// HandleEvent replaces the inbox. It is called in log order per group, before the event is
	// durable, so events may repeat after a crash. It must not block or call the Device.
	HandleEvent func(Event)
	// Observe receives protocol steps, concurrently. It must not block or call the Device.
	Observe func(Observation)
	// Logger receives the errors of background work, which is retried. Nil discards them.
	Logger *slog.Logger

	// Hooks is not available through package device.
	Hooks Hooks
}

func (c *Config) applyDefaults() error {
	if c.Client == nil {
		return fmt.Errorf("%w: Config.Client is nil", ErrInvalidArgument)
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
	limiter         *cpuLimiter
	cacheEntries    int
	downloadMutexes [downloadMutexCount]contextMutex
	// parsedCommits is a direct-mapped cache. It is empty without an mls cache.
	parsedCommits []atomic.Pointer[parsedCommit]
	commits       atomic.Pointer[sharedCommits]

	mutex        sync.Mutex
	trustDomains map[string]*trustDomain
}

// NewShared returns a Shared whose cache holds cacheEntries results. Only devices without a store
// use the cache.
func NewShared(cacheEntries int) *Shared {
	s := &Shared{
		limiter: newCPULimiter(runtime.GOMAXPROCS(0)), cacheEntries: cacheEntries, trustDomains: map[string]*trustDomain{},
	}
	if cacheEntries > 0 {
		// Most receivers of a commit hold a slot only to wait for the one that verifies it.
		s.limiter.slotCount *= 4
		s.parsedCommits = make([]atomic.Pointer[parsedCommit], parsedCommitCount)
	}
	return s
}

// SetSlotCount bounds the concurrent computations to count, or to one if count is lower, and returns
// the previous bound. The default occupies every core during a backlog, which delays sends and the
// network. A process that shares its cores should set less than GOMAXPROCS; see journal/one-machine.md.
func (s *Shared) SetSlotCount(count int) (previous int) {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	previous, s.limiter.slotCount = s.limiter.slotCount, max(count, 1)
	return previous
}

// CountQueuedJobs returns the number of computations that wait for a CPU slot.
func (s *Shared) CountQueuedJobs() (count int) {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	for _, queue := range s.limiter.jobs {
		count += len(queue)
	}
	return count
}

type parsedCommit struct {
	body        []byte
	message     *mls.Message
	changesOnce sync.Once
	changes     []MemberChange
}

// getCommitSlot returns the cache slot of the commit body, or nil if it has none.
func (s *Shared) getCommitSlot(body []byte) *atomic.Pointer[parsedCommit] {
	if len(s.parsedCommits) == 0 || len(body) < 4 {
		return nil
	}
	// A commit ends with a MAC, which is uniformly distributed.
	return &s.parsedCommits[binary.BigEndian.Uint32(body[len(body)-4:])%parsedCommitCount]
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

// readCredential parses a leaf's credential without verification. It returns the zero credential
// for malformed input, which validateLeaf keeps out of every tree.
func readCredential(leafCredential mls.Credential) *credential.Credential {
	parsed, err := credential.Parse(leafCredential.Identity)
	if err != nil {
		return &credential.Credential{}
	}
	return parsed
}

// ReadIdentity is the mls.Config.Identity of outer groups.
func ReadIdentity(leafCredential mls.Credential) []byte {
	return []byte(readCredential(leafCredential).User)
}
