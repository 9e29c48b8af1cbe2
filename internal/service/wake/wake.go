package wake

import (
	"cmp"
	"context"
	"encoding/hex"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// DefaultInterval is the default of Config.Interval.
	DefaultInterval = 30 * time.Second
	// flushInterval is the period at which a leader looks for wakes that are due.
	flushInterval = 250 * time.Millisecond
	retryDelay    = time.Second
	// failoverMargin covers an unanswered post and an election.
	failoverMargin = 15 * time.Second
	// maxBatchSize bounds the wakes of one post.
	maxBatchSize = 500
)

// Wake names the devices of one user that should connect.
type Wake struct {
	User string `json:"user"`
	// Devices holds hexadecimal device keys.
	Devices []string `json:"devices"`
	Reasons []string `json:"reasons"`
}

// reasonSet is a bit mask of indexes in reasonNames.
type reasonSet uint8

const (
	reasonRevocation reasonSet = 1 << iota
	reasonMessage
	reasonMembership
	reasonKeyPackages
	reasonSibling
)

var reasonNames = []string{"revocation", "message", "membership", "key_packages", "sibling"}

// appendWake appends nothing if deviceKeys is empty.
func appendWake(wakes []Wake, user string, deviceKeys [][]byte, reasons reasonSet) []Wake {
	if len(deviceKeys) == 0 {
		return wakes
	}
	wake := Wake{User: user}
	for _, key := range deviceKeys {
		wake.Devices = append(wake.Devices, hex.EncodeToString(key))
	}
	for index, name := range reasonNames {
		if reasons&(1<<index) != 0 {
			wake.Reasons = append(wake.Reasons, name)
		}
	}
	return append(wakes, wake)
}

// Config configures a Hook.
type Config struct {
	// PostWakes delivers a batch that is not empty. After an error, its wakes are posted again.
	PostWakes func(context.Context, []Wake) error
	// ListConnectedDevices returns, by user, the keys of the devices that have a session.
	ListConnectedDevices func(ctx context.Context, id shard.ID, users []string) map[string][][]byte
	// ConfirmPushes is ListConnectedDevices that has the users reported again if a listed device misses its pushes.
	// It defaults to ListConnectedDevices.
	ConfirmPushes func(ctx context.Context, id shard.ID, users []string) map[string][][]byte
	// Interval is the minimum time between two wakes of one user, except for revocations.
	Interval time.Duration
}

// Hook produces the wakes of the shards that one node leads.
type Hook struct {
	config        Config
	groupServices sync.Map // shard.ID to *groupService
}

// NewHook returns a Hook.
func NewHook(config Config) *Hook {
	config.Interval = cmp.Or(config.Interval, DefaultInterval)
	if config.ConfirmPushes == nil {
		config.ConfirmPushes = config.ListConnectedDevices
	}
	return &Hook{config: config}
}

// runConcurrently returns when every loop has returned.
func runConcurrently(ctx context.Context, loops ...func(context.Context)) {
	var running sync.WaitGroup
	for _, loop := range loops {
		running.Go(func() { loop(ctx) })
	}
	running.Wait()
}
