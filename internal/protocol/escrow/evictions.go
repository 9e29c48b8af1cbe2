package escrow

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/mls"
)

const cancellationLabel = "korvel cancel rejoin"

// Evictions holds, by user, the only recipients of a deposit's inner layer. A leave has the same
// proposal as an eviction, so it also holds users whom an honest service never lists.
type Evictions map[string]*escrowpb.Eviction

// IndexEvictions reverses [Evictions.List].
func IndexEvictions(list []*escrowpb.Eviction) Evictions {
	evictions := make(Evictions, len(list))
	for _, eviction := range list {
		evictions[eviction.User] = eviction
	}
	return evictions
}

// List returns the evictions, oldest first.
func (e Evictions) List() []*escrowpb.Eviction {
	return slices.SortedFunc(maps.Values(e), func(a, b *escrowpb.Eviction) int {
		return cmp.Or(cmp.Compare(a.FirstEpoch, b.FirstEpoch), cmp.Compare(a.User, b.User))
	})
}

// FindSigningKey returns nil unless user may get the message keys of epoch.
func (e Evictions) FindSigningKey(user string, epoch uint64) []byte {
	if e[user].GetFirstEpoch() > epoch {
		return nil
	}
	return e[user].GetSigningKey()
}

// AffectsEvictions reports whether [Evictions.ApplyCommit] needs the commit that summary describes.
func AffectsEvictions(summary *mls.CommitSummary) bool {
	return len(summary.Removed) > 0 || len(ParseCancellation(summary.AuthenticatedData)) > 0 ||
		bytes.HasPrefix(summary.AuthenticatedData, []byte(keyUpdateLabel))
}

// ApplyCommit applies the verified commit that started epoch. group may be of any epoch. A user who rejoins stays
// listed until that leaf is removed too, so the caller excludes the users who have a leaf.
func (e Evictions) ApplyCommit(group *mls.GroupContext, summary *mls.CommitSummary, epoch uint64) {
	proposalsByService := map[mls.LeafIndex]*mls.VerifiedProposal{}
	for index, entry := range summary.Proposals {
		if entry.Proposal.Type == mls.ProposalRemove && entry.Sender.Type == mls.SenderExternal {
			proposalsByService[entry.Proposal.Removed] = &summary.Proposals[index]
		}
	}
	for _, removal := range summary.Removed {
		owner, err := credential.Parse(removal.Old.Credential.Identity)
		switch proposal := proposalsByService[removal.Index]; {
		case err != nil: // No validated tree has such a leaf.
		case proposal != nil:
			e[owner.User] = &escrowpb.Eviction{
				User: owner.User, SigningKey: owner.GetEscrowKey(), FallbackKey: selectFallbackKey(owner, proposal, summary), FirstEpoch: epoch,
			}
		default:
			delete(e, owner.User)
		}
	}
	for _, user := range ParseCancellation(summary.AuthenticatedData) {
		delete(e, user)
	}
	for _, key := range VerifyKeyUpdate(summary.AuthenticatedData, group) {
		if eviction := e[key.User]; eviction != nil {
			eviction.FallbackKey, eviction.FirstEpoch = key.EscrowKey, epoch
		}
	}
}

// EncodeCancellation returns the authenticated data of a commit that ends the evictions of users.
func EncodeCancellation(users []string) []byte {
	encoded, _ := (&escrowpb.Cancellation{Users: users}).MarshalVT() // Its fields cannot fail to encode.
	return append([]byte(cancellationLabel), encoded...)
}

// ParseCancellation reverses EncodeCancellation. It returns nil for any other authenticatedData.
func ParseCancellation(authenticatedData []byte) []string {
	var cancellation escrowpb.Cancellation
	encoded, found := bytes.CutPrefix(authenticatedData, []byte(cancellationLabel))
	if !found || cancellation.UnmarshalVT(encoded) != nil {
		return nil
	}
	return cancellation.Users
}
