package engine

import (
	"context"
	"slices"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
)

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
	HandleRefreshStart func(api.GroupID)
	// MaxTransferBytes replaces maxTransferBytes, which only an account with thousands of groups reaches.
	MaxTransferBytes int
	// ClientVersion, unless zero, is announced instead of korvelv1.ClientVersion.
	ClientVersion uint32
}

func (h *Hooks) delayInvitedRequest(ctx context.Context, byteCount int) {
	if h.DelayInvitedRequest != nil {
		h.DelayInvitedRequest(ctx, byteCount)
	}
}

// servesOtherUser reports whether a commit has a proposal of the service, or raises the revocation count of
// another user's leaf by an Update or by a Remove and an Add.
func servesOtherUser(summary *mls.CommitSummary) bool {
	previousCounts := map[string]uint64{}
	for _, change := range slices.Concat(summary.Removed, summary.Updated) {
		if change.New == nil || change.Index != summary.Committer {
			previous := trust.ReadCredential(change.Old.Credential)
			previousCounts[previous.User] = previous.RevocationCount
		}
	}
	isRefresh := func(change mls.LeafChange) bool {
		next := trust.ReadCredential(change.New.Credential)
		previousCount, hadLeaf := previousCounts[next.User]
		return hadLeaf && next.RevocationCount > previousCount
	}
	isByService := func(proposal mls.VerifiedProposal) bool { return proposal.Sender.Type == mls.SenderExternal }
	return slices.ContainsFunc(summary.Proposals, isByService) ||
		len(previousCounts) > 0 && slices.ContainsFunc(slices.Concat(summary.Added, summary.Updated), isRefresh)
}
