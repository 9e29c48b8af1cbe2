package deviceengine

import "context"

// Hooks holds every setting that exists only for tests and the simulator. The zero value is the
// behaviour that applications get.
type Hooks struct {
	// DisableRefresh stops all background commits and uploads, so that a test can hold groups
	// pending. A revocation does not complete through such a device.
	DisableRefresh bool
	// DelegateRefreshes makes every refresh try a delegation first.
	DelegateRefreshes bool
	// DelayInvitedRequest precedes each request for a commit that the service has invited, so that the
	// simulator can charge a device without an emulated link for a round trip and byteCount bytes.
	DelayInvitedRequest func(ctx context.Context, byteCount int)
	// HandleRefreshStart is called for each refresh attempt, in the order of their starts. It must not block.
	HandleRefreshStart func(GroupID)
	// MaxTransferBytes replaces maxTransferBytes, which only an account with thousands of groups reaches.
	MaxTransferBytes int
}

func (h *Hooks) delayInvitedRequest(ctx context.Context, byteCount int) {
	if h.DelayInvitedRequest != nil {
		h.DelayInvitedRequest(ctx, byteCount)
	}
}
