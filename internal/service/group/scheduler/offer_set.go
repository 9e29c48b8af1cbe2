package scheduler

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// offerLifetime outlasts one lost repetition.
	offerLifetime = 2 * servicepb.MaxOfferInterval
	// MaxInvitations is the number of members that an inviter tries in one epoch. No further invitation delays a commit.
	MaxInvitations = 2
	// An invited member has baseInvitationTerm, plus the time to compute and upload one path ciphertext for each member.
	baseInvitationTerm      = 300 * time.Millisecond
	invitationTermPerMember = 150 * time.Microsecond
	// Each offer after the first adds the time to verify it, and to transfer its 3 KB at 20 Mbit/s.
	invitationTermPerOffer = 1500 * time.Microsecond
)

// OfferSet holds the Replacements for one group, and the invitation to commit them. During that invitation's term, other
// commits wait. It is soft state of the leader, and the caller serializes its methods.
type OfferSet struct {
	// Version changes when a waiting request should call the methods again.
	Version uint64
	offers  map[string]*group.Offer
	// evictions are the proposals of the current epoch's invitations.
	evictions group.HeldProposals
	// hasInviter is set between StartInviter and StopInviter. hasNewOffer is set until the next ListOffers.
	hasInviter, hasNewOffer bool

	// The latest invitation is for epoch, and lasts until deadline. It replaces soleUser, unless it has several users.
	epoch    uint64
	deadline time.Time
	// queueTime is added to deadline.
	queueTime   time.Duration
	soleUser    string
	isExclusive bool
	// isForJob means that it has only offers of jobs. wasJobOvertaken is set from a commit that has passed such an
	// invitation until one that carries a job's offer, so that a stream of other revocations cannot starve a job.
	isForJob, wasJobOvertaken bool
	// invitedUsers have had an invitation in epoch, since the last StartInviter. invitationCount includes earlier ones.
	invitedUsers    []string
	invitationCount int
}

// AddOffer keeps the user's offer with the highest revocation count.
func (s *OfferSet) AddOffer(offer *group.Offer) {
	if s.offers == nil {
		s.offers = map[string]*group.Offer{}
	}
	if known := s.offers[offer.User]; known == nil || known.RevocationCount < offer.RevocationCount {
		s.offers[offer.User], s.hasNewOffer = offer, true
		s.Version++
	} else if known.RevocationCount == offer.RevocationCount {
		s.offers[offer.User] = offer
	}
}

// ListOffers returns the offers in the order of their users.
func (s *OfferSet) ListOffers() []*group.Offer {
	s.hasNewOffer = false
	return slices.SortedFunc(maps.Values(s.offers), func(a, b *group.Offer) int { return strings.Compare(a.User, b.User) })
}

// RemoveOffers removes those of listed, a result of ListOffers, that usable lacks.
func (s *OfferSet) RemoveOffers(listed, usable []*group.Offer) {
	for _, offer := range listed {
		if len(usable) > 0 && usable[0] == offer {
			usable = usable[1:]
		} else if s.offers[offer.User] == offer {
			delete(s.offers, offer.User)
		}
	}
}

// HasOffers reports whether a leaf may await a Replacement.
func (s *OfferSet) HasOffers() bool { return len(s.offers) > 0 }

// HasOtherOffer is HasOffers for the leaves of other users than user.
func (s *OfferSet) HasOtherOffer(user string) bool {
	return len(s.offers) > 1 || s.HasOffers() && s.offers[user] == nil
}

// HasNewOffer reports an AddOffer, other than a repetition, since the last ListOffers.
func (s *OfferSet) HasNewOffer() bool { return s.hasNewOffer }

// AwaitsEviction reports whether the inviter is working on the eviction of user.
func (s *OfferSet) AwaitsEviction(user string) bool {
	return s.hasInviter && s.offers[user] != nil && s.offers[user].IsEviction()
}

// HoldEvictions takes the proposals of an invitation for the current epoch.
func (s *OfferSet) HoldEvictions(evictions group.HeldProposals) {
	for _, eviction := range evictions {
		s.evictions.Add(eviction)
	}
}

// GetEvictions returns the proposals of HoldEvictions, which the caller must not retain.
func (s *OfferSet) GetEvictions() group.HeldProposals { return s.evictions }

// CheckReplacements returns the users whose Replacements or held evictions commit carries. Only accounts verify a
// KeyPackage, so it returns group.ErrConflict for one that is not offered, or was offered to an earlier leader.
func (s *OfferSet) CheckReplacements(commit *group.Handshake) (users []string, _ error) {
	for _, keyPackage := range commit.ListReplacements() {
		user := pendingchange.ReadUser(keyPackage.Leaf)
		if offer := s.offers[user]; offer == nil || !bytes.Equal(offer.Replacement.GetKeyPackage(), keyPackage.Marshal()) {
			return nil, group.ErrConflict
		}
		users = append(users, user)
	}
	return append(users, s.evictions.ListEvictedUsers(commit)...), nil
}

// StartInviter returns true if the caller must now invite members, and later call StopInviter.
func (s *OfferSet) StartInviter() (isStarted bool) {
	isStarted = !s.hasInviter && s.HasOffers()
	if isStarted { // The earlier invitees may have become responsive.
		s.hasInviter, s.invitedUsers = true, nil
	}
	return isStarted
}

// StopInviter lets waiting senders take over.
func (s *OfferSet) StopInviter() {
	s.hasInviter, s.queueTime = false, 0
	s.Version++
}

// StartInvitation starts the term of an invitation to commit offers in epoch.
func (s *OfferSet) StartInvitation(epoch uint64, offers []*group.Offer, memberCount int, now time.Time) {
	if s.epoch != epoch {
		s.epoch, s.invitedUsers, s.invitationCount = epoch, nil, 0
	}
	term := baseInvitationTerm + invitationTermPerMember*time.Duration(memberCount) +
		invitationTermPerOffer*time.Duration(max(0, min(len(offers), group.MaxInvitedReplacements)-1))
	s.deadline, s.soleUser = now.Add(term), ""
	s.isExclusive = s.invitationCount < MaxInvitations
	s.isForJob = !slices.ContainsFunc(offers, func(offer *group.Offer) bool { return !offer.IsJob })
	if len(offers) == 1 {
		s.soleUser = offers[0].User
	}
}

// SetQueueTime takes a result of [InvitationLoad.EstimateQueueTime].
func (s *OfferSet) SetQueueTime(queueTime time.Duration) { s.queueTime = queueTime }

// RecordInvitee follows StartInvitation. An empty user, which means that nobody was invited, ends the term.
func (s *OfferSet) RecordInvitee(user string) {
	if user == "" {
		s.deadline = time.Time{}
		s.Version++
	} else {
		s.invitedUsers, s.invitationCount = append(s.invitedUsers, user), s.invitationCount+1
	}
}

// ListInvitees returns the users who have been invited in epoch.
func (s *OfferSet) ListInvitees(epoch uint64) []string {
	if s.epoch != epoch {
		return nil
	}
	return slices.Clone(s.invitedUsers)
}

// GetRemainingTerm returns for how long an invitation still holds epoch, or zero.
func (s *OfferSet) GetRemainingTerm(epoch uint64, now time.Time) time.Duration {
	if s.epoch != epoch || s.deadline.IsZero() {
		return 0
	}
	return max(0, s.deadline.Add(s.queueTime).Sub(now))
}

// GetDelay returns for how long a commit of epoch without a Replacement must still wait. refreshedUser is its sender if
// it is a refresh, which need not wait if it makes the invitation unnecessary, answers it, or may overtake a job.
func (s *OfferSet) GetDelay(epoch uint64, refreshedUser string, now time.Time) time.Duration {
	if !s.isExclusive || refreshedUser != "" && refreshedUser == s.soleUser || slices.Contains(s.invitedUsers, refreshedUser) {
		return 0
	}
	if refreshedUser != "" && s.isForJob && !s.wasJobOvertaken && !s.hasJobOffer(refreshedUser) {
		return 0
	}
	return s.GetRemainingTerm(epoch, now)
}

func (s *OfferSet) hasJobOffer(user string) bool {
	return s.offers[user] != nil && s.offers[user].IsJob
}

// IsIdle reports whether s holds no state that needs to be kept.
func (s *OfferSet) IsIdle(now time.Time) bool {
	maps.DeleteFunc(s.offers, func(_ string, offer *group.Offer) bool { return now.Sub(offer.ReceiptTime) >= offerLifetime })
	return len(s.offers) == 0 && !s.hasInviter
}

// cancelInvitation lets the members who were invited in this epoch be invited again. Their commits wait for a hold.
func (s *OfferSet) cancelInvitation() {
	s.deadline, s.invitedUsers, s.invitationCount = time.Time{}, nil, 0
	s.Version++
}

// endEpoch forgets the offers that changes have made unnecessary.
func (s *OfferSet) endEpoch(changes []*grouppb.MemberChange) {
	s.wasJobOvertaken, s.isForJob = s.wasJobOvertaken || s.isForJob, false
	for _, change := range changes {
		hasNoLeaf := change.State != korvelv1.Membership_MEMBER
		if offer := s.offers[change.User]; offer != nil && (change.RevocationCount >= offer.RevocationCount || hasNoLeaf) {
			delete(s.offers, change.User)
			s.wasJobOvertaken = s.wasJobOvertaken && !offer.IsJob
		}
	}
	s.evictions = nil
	s.Version++
}
