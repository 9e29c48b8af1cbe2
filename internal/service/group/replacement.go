package group

import (
	"bytes"
	"slices"
	"time"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A commit carries a Replacement as a Remove and an Add of the same user. It is a join, for a device that cannot replay
// the log, but needs no PrepareJoin: the user's account already lists the leaf. See journal/replacement.md.

// MaxInvitedReplacements keeps an invitation, and the commit that answers it, well within one frame.
const MaxInvitedReplacements = 1024

// ListReplacements returns the KeyPackages of h's Adds that are marked as a Replacement.
func (h *Handshake) ListReplacements() (keyPackages []*mls.KeyPackage) {
	if !h.IsCommit() {
		return nil
	}
	for _, entry := range h.message.Public.Commit.Proposals {
		if p := entry.Proposal; p != nil && p.Type == mls.ProposalAdd && virtualclient.IsReplacement(p.KeyPackage) {
			keyPackages = append(keyPackages, p.KeyPackage)
		}
	}
	return keyPackages
}

// HasReplacement reports whether h is a commit that adds a Replacement.
func (h *Handshake) HasReplacement() bool { return len(h.ListReplacements()) > 0 }

// addReplacement is addJoin for a KeyPackage of ListReplacements. Without a Remove of a leaf with a lower revocation
// count, a replay could return an updated leaf to the key that all groups share.
func (a *Admission) addReplacement(added mls.LeafChange, summary *mls.CommitSummary) (*grouppb.MemberChange, error) {
	next := parseCredential(added.New.Credential)
	if !slices.ContainsFunc(summary.Removed, func(removed mls.LeafChange) bool {
		previous := parseCredential(removed.Old.Credential)
		return previous.User == next.User && next.Refreshes(previous)
	}) {
		return nil, newReplacementError(next.User, "replaces no leaf with a lower revocation count")
	}
	change := a.addChange(next.User, korvelv1.Membership_MEMBER, next.RevocationCount)
	change.JoinKind, change.IsDelegated = korvelv1.GetJoinResponse_WELCOME, true
	return change, nil
}

func newReplacementError(user, cause string) error {
	refusal := korvelv1.Errorf(korvelv1.Error_KEY_PACKAGE_REJECTED, "the replacement of user %q %s", user, cause)
	refusal.User = user
	return refusal
}

func isReplacement(change *grouppb.MemberChange) bool {
	return change.IsDelegated && change.JoinKind == korvelv1.GetJoinResponse_WELCOME
}

// hasIntent reports whether the user's account has recorded change as a join attempt (I5).
func hasIntent(change *grouppb.MemberChange) bool {
	return change.JoinKind != korvelv1.GetJoinResponse_UNSPECIFIED && !isReplacement(change)
}

// checkReplacements refuses a commit with a Replacement that a seal has voided (P2), or whose user is no member (I5).
func (t *transaction) checkReplacements(id ID, commit *grouppb.Commit) error {
	for _, change := range commit.Changes {
		if isReplacement(change) && !t.acceptsReplacement(id, change.User, change.RevocationCount) {
			return newReplacementError(change.User, "is void")
		}
	}
	return nil
}

func (v *View) acceptsReplacement(id ID, user string, revocationCount uint64) bool {
	member := v.GetMember(id, user)
	return member.GetState() == korvelv1.Membership_MEMBER && member.RevocationCount < revocationCount &&
		v.GetMinimum(user).GetRevocationCount() <= revocationCount
}

// ListUsableOffers returns those of offers that a commit of the group can carry. It omits an eviction that the log
// proposes.
func (v *View) ListUsableOffers(id ID, offers []*Offer) (usable []*Offer) {
	hasRemovals := slices.ContainsFunc(offers, (*Offer).IsEviction) && v.GetGroup(id).GetHasRemovals()
	for _, offer := range offers {
		isProposed := hasRemovals && offer.IsEviction() && v.GetRemoval(id, offer.User) != nil
		if !isProposed && v.acceptsReplacement(id, offer.User, offer.RevocationCount) {
			usable = append(usable, offer)
		}
	}
	return usable
}

// BuildInvitation returns the invitation to commit a prefix of offers in epoch, and the proposals of its evictions.
func (a *Admitter) BuildInvitation(epoch *Epoch, offers []*Offer) (_ *korvelv1.CommitInvitation, evictions HeldProposals, _ error) {
	invitation := &korvelv1.CommitInvitation{Epoch: epoch.Public.Epoch()}
	for _, offer := range offers[:min(len(offers), MaxInvitedReplacements)] {
		if offer.IsEviction() {
			eviction, err := a.buildEviction(epoch, offer)
			if err != nil {
				return nil, nil, err
			}
			evictions.Add(eviction)
			invitation.Replacements = append(invitation.Replacements, &korvelv1.Replacement{Eviction: eviction.Record.Body})
			continue
		}
		_, leaf, err := epoch.Public.Tree().FindLeaf([]byte(offer.User))
		if err != nil {
			return nil, nil, err
		}
		invitation.Replacements = append(invitation.Replacements, selectEndorsement(offer.OfferRequest, leaf))
	}
	return invitation, evictions, nil
}

func selectEndorsement(offer *servicepb.OfferRequest, leaf *mls.LeafNode) *korvelv1.Replacement {
	selected := &korvelv1.Replacement{KeyPackage: offer.Replacement.GetKeyPackage()}
	for _, endorsement := range offer.Replacement.GetEndorsements() {
		if leaf != nil && bytes.Equal(endorsement.SignatureKey, leaf.SignatureKey) {
			selected.Endorsements = []*korvelv1.Endorsement{endorsement}
		}
	}
	return selected
}

// Offer is a Replacement that an account has offered to one shard, or else a revocation job's eviction.
type Offer struct {
	*servicepb.OfferRequest
	ReceiptTime time.Time
	// IsJob marks an offer of a revocation job.
	IsJob bool
	// ReportUnattended takes a group in which no other member commits the offer. It tells the siblings, or proposes the
	// eviction in the log, and does not block.
	ReportUnattended func(ID)
}

// IsEviction reports whether o removes a leaf below RevocationCount without replacing it.
func (o *Offer) IsEviction() bool { return o.Replacement == nil }
