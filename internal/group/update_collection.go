package group

import (
	"slices"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A group accepts one commit for each turnaround of a device. When more leaf updates arrive, the
// CommitQueue collects them as proposals for one commit. See journal/reservations.md.
const (
	// An Update proposal blanks its path, which makes later commits larger, the more so in a large group.
	// So up to maxSerialUpdates, plus one for every membersPerSerialUpdate, commit one after another.
	maxSerialUpdates       = 4
	membersPerSerialUpdate = 64
	// A user who has missed maxInvitations collections gets a turn of its own.
	maxInvitations = 2
)

// startCollection invites every waiting leaf update, if there are many and next is one of them.
func (q *CommitQueue) startCollection(next *committer, now time.Time) (isStarted bool) {
	if !next.canPropose || next.invitationCount >= maxInvitations {
		return false
	}
	invited := slices.DeleteFunc(slices.Clone(q.committers), func(c *committer) bool { return !c.canPropose || c.requestCount == 0 })
	if len(invited) <= maxSerialUpdates+q.memberCount/membersPerSerialUpdate {
		return false
	}
	for _, c := range invited {
		c.isInvited = true
		c.invitationCount++
	}
	q.collectionEnd = now.Add(computeReservationTerm(q.memberCount, 0))
	q.Version++
	return true
}

// collectProposal takes the answer to an invitation, which is nil if the user sent no current Update.
func (q *CommitQueue) collectProposal(c *committer, proposal *HeldProposal, now time.Time) {
	c.isInvited, c.proposal = false, proposal
	if end := now.Add(baseCollectionTime); proposal != nil && end.Before(q.collectionEnd) {
		q.collectionEnd = end
		q.Version++
	}
}

// advanceCollection waits for the invited users, and then grants the turn to the first with a proposal.
// It returns false if it does neither.
func (q *CommitQueue) advanceCollection(now time.Time) bool {
	if now.Before(q.collectionEnd) && slices.ContainsFunc(q.committers, func(c *committer) bool { return c.isInvited }) {
		return true
	}
	q.collectionEnd = time.Time{}
	index := slices.IndexFunc(q.committers, func(c *committer) bool { return c.requestCount > 0 && c.proposal != nil })
	if index >= 0 {
		// Any other commit would void the proposals, so this is never a first turn.
		c := q.committers[index]
		c.turnCount, c.proposal = max(c.turnCount, 1), nil
		q.grantTurn(c, now)
	}
	return index >= 0
}

func (q *CommitQueue) handOverProposals() (records []*korvelv1.Record) {
	for _, c := range q.committers {
		if c.proposal != nil {
			q.Held.add(c.proposal)
			records = append(records, c.proposal.Record)
		}
	}
	return records
}

// EndEpoch forgets the epoch's proposals, and the proposers whom its commit has covered.
func (q *CommitQueue) EndEpoch(proposers []string) {
	for _, user := range proposers {
		q.RemoveUser(user)
	}
	for _, c := range q.committers {
		c.isInvited, c.proposal = false, nil
	}
	q.Held, q.collectionEnd = nil, time.Time{}
	q.Version++
}
