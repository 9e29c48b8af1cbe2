package engine

import "context"

// Hooks holds every setting that exists only for tests and the simulator. The zero value is the
// behaviour that applications get.
type Hooks struct {
	// DisableRefresh stops all background commits and uploads, so that a test can hold groups
	// pending. A revocation does not complete through such a device.
	DisableRefresh bool
	// DisableReplacement makes the device commit in every group itself.
	DisableReplacement bool
	// DisableHedging makes a device that reports a theft commit only where no other member does.
	DisableHedging bool
	// IgnoreUnattendedGroups makes the device wait for the other members even where the service reports that none commits.
	IgnoreUnattendedGroups bool
	// DelayInvitedRequest precedes each request for a commit that the service has invited, and each other
	// commit that refreshes or evicts another user. The simulator can then charge a device without an emulated
	// link for a round trip and byteCount bytes.
	DelayInvitedRequest func(ctx context.Context, byteCount int)
	// HandleRefreshStart is called for each refresh attempt, in the order of their starts. It must not block.
	HandleRefreshStart func(GroupID)
	// MaxTransferBytes replaces the limit of a link's transfer, which only an account with thousands of groups reaches.
	MaxTransferBytes int
	// ClientVersion, unless zero, is announced instead of korvelv1.ClientVersion.
	ClientVersion uint32
}
