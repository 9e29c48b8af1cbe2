package device

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
)

// SignInFunc is a func(ctx context.Context, nonce string) (idToken string, err error). It makes the
// user authenticate again, and returns an OIDC ID token that contains nonce.
type SignInFunc = engine.SignInFunc

// Config configures a Device.
type Config struct {
	// User and Name name the account and the device. Open reads both from the store.
	User, Name string
	// Client is the connection to the service. It is required, and the Device does not close it.
	Client *transport.Client
	// Store holds the device's state, and the Device does not close it. It is required unless DisableStore is set.
	Store store.Store
	// DisableStore replaces Store for a device whose keys and state may end with the process, which then cannot be
	// opened again. It saves the serialisation that store.NewMemory needs, and lets devices use the cache of Shared.
	DisableStore bool
	// SignIn is needed to enrol, link, recover, revoke and undo.
	SignIn SignInFunc
	// ShowRecoveryCode is called if Recover needs approval, with the code to give to the help desk or to
	// ApproveRecovery. Recover then waits, and signs in again. With nil it returns ErrApprovalRequired.
	ShowRecoveryCode func(code string)
	// Shared lets the devices of one process share public data. With nil, nothing is shared.
	Shared *Shared
	// RootKey pins the key that signs the service's list of issuer keys. It is root_key in the cluster's profile.
	// With nil, the device pins the root key of the first node that it reaches.
	RootKey ed25519.PublicKey
	// IssuerKeys, unless it is nil, replaces that list. Each key must then be added before it signs credentials.
	IssuerKeys []ed25519.PublicKey

	// KeyPackageCount is the size of the KeyPackage pool. Zero means 32. With a negative value the
	// device maintains only the last-resort package.
	KeyPackageCount int
	// SelfUpdateInterval is the minimum age at which a leaf is updated. Zero means 7 days. A negative
	// value disables self-updates, including the one after joining.
	SelfUpdateInterval time.Duration
	// TakeoverTimeout is how long a sibling's refresh may make no progress before this device takes
	// over. After 10 times as long it stops waiting for other members too, or after a quarter as long in the last 64
	// groups of its own report. Zero means 1.5 s.
	TakeoverTimeout time.Duration
	// MaxReplayRecords is the largest backlog that a refresh fetches before it commits, plus one
	// record for every 8 members. With a larger one it resyncs first. Zero means 4; see
	// journal/replay-or-resync.md.
	MaxReplayRecords uint64
	// MaxLoadedGroups bounds the groups whose state stays in memory if there is a Store. Zero means
	// 256. A higher value trades memory for refresh time; see journal/device-storage.md.
	MaxLoadedGroups int
	// DisableSharedRefresh makes this device ignore the service's invitations to commit for other members, which
	// slows their revocations. Set it on a metered link. See journal/replacement.md.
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
}

// startEngine calls start with the engine's form of config, if that is valid.
func startEngine[T any](ctx context.Context, config Config, start func(context.Context, engine.Config) (*T, error)) (*T, error) {
	if err := config.checkStore(); err != nil {
		return nil, err
	}
	return start(ctx, config.buildEngineConfig())
}

func (c Config) checkStore() error {
	if c.Store == nil && !c.DisableStore {
		return fmt.Errorf("%w: Config.Store is nil; use store.OpenSQLite, or store.NewMemory for a device that ends with the process",
			ErrInvalidArgument)
	} else if c.Store != nil && c.DisableStore {
		return fmt.Errorf("%w: Config.Store and Config.DisableStore are both set", ErrInvalidArgument)
	}
	return nil
}

func (c Config) buildEngineConfig() engine.Config {
	config := engine.Config{
		User:                 c.User,
		Name:                 c.Name,
		Client:               c.Client,
		Store:                c.Store,
		SignIn:               c.SignIn,
		ShowRecoveryCode:     c.ShowRecoveryCode,
		RootKey:              c.RootKey,
		IssuerKeys:           c.IssuerKeys,
		KeyPackageCount:      c.KeyPackageCount,
		SelfUpdateInterval:   c.SelfUpdateInterval,
		TakeoverTimeout:      c.TakeoverTimeout,
		MaxReplayRecords:     c.MaxReplayRecords,
		MaxLoadedGroups:      c.MaxLoadedGroups,
		DisableSharedRefresh: c.DisableSharedRefresh,
		DeliverOwnMessages:   c.DeliverOwnMessages,
		HandleEvent:          c.HandleEvent,
		Observe:              c.Observe,
		Logger:               c.Logger,
	}
	if c.Shared != nil {
		config.Shared = c.Shared.engine
	}
	return config
}

// Shared holds what the devices of one process and one service may share: trusted issuer keys,
// validated public trees, signature results and the CPU limiter. It holds no secret. Devices share
// keys and cached results only if their Config.RootKey and Config.IssuerKeys are equal.
type Shared struct{ engine *engine.Shared }

// NewShared returns a Shared whose cache holds cacheEntries results. Only devices with Config.DisableStore
// use the cache.
func NewShared(cacheEntries int) *Shared { return &Shared{engine.NewShared(cacheEntries)} }

// SetSlotCount bounds the concurrent computations to count, or to one if count is lower, and returns
// the previous bound. The default occupies every core during a backlog, which delays sends and the
// network. A process that shares its cores should set less than GOMAXPROCS; see journal/one-machine.md.
// Refreshes may exceed the bound by half.
func (s *Shared) SetSlotCount(count int) (previous int) { return s.engine.SetSlotCount(count) }
