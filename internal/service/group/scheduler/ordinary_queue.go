package scheduler

import (
	"cmp"
	"slices"
	"time"

	"korvel.example/korvel/internal/service/group"
)

const (
	// maxDeviceWait bounds the time for which the group waits for one distant device, whatever that claims.
	maxDeviceWait = 5 * time.Second
	// A turn lasts two of the holder's turnarounds, since a reply of many changes may not fit the link's window, plus
	// the time to compute and upload a commit.
	baseTurnTerm      = 250 * time.Millisecond
	turnTermPerMember = 100 * time.Microsecond
	// operationLifetime is the time for which an operation keeps its position once its next request is overdue.
	operationLifetime = 10 * time.Second
	// For reorderingPeriod after its arrival, an operation can be passed by older ones. A new leader thereby
	// restores the previous one's order, and a device that overstates its wait cannot starve others.
	reorderingPeriod = 5 * time.Second
	// For lateCollectionPeriod, a collection takes the older updates that were absent at its start, as after a change of
	// the leader. The next one may be a whole starvation time away.
	lateCollectionPeriod = maxDeviceWait / 2
	// maxOfferedUsers bounds the Adds and Removes that one turn is asked to carry.
	maxOfferedUsers = 512
	// maxRepairCount allows for a resync and the replacements after it. Any member can claim to repair.
	maxRepairCount = 2
)

// ordinaryQueue holds the operations that are no refresh and have lost an epoch. In each epoch it gives one of them
// the turn, and that commit carries the others: their edits by value, and their Updates by reference.
// See journal/pending-changes.md.
type ordinaryQueue struct {
	version     uint64
	memberCount int
	operations  []*operation
	byKey       map[string]*operation
	// repairCount is the number of repairs that have committed since another of these operations did.
	repairCount int
	// followsExternal reports that the latest of those others was an external commit.
	followsExternal bool
	// The latest commit was appended at epochStart, and the latest that was no refresh at lastTurnTime.
	epochStart, lastTurnTime time.Time

	// The remaining fields belong to the current epoch. While holder is set, no other operation gets a turn.
	holder  *operation
	turnEnd time.Time
	// held has the proposals that the turns were given.
	held group.HeldProposals
	// collectionStart is zero unless Update proposals have been asked for.
	collectionStart time.Time
	// lateUsers have let a turn expire.
	lateUsers []string
}

// operation is one call of a device, over all its requests. Its Arrival is the latest.
type operation struct {
	Arrival
	// arrivalTime is that of the first request, and startTime the start of the call.
	arrivalTime, startTime time.Time
	// lostTime is the part of the call's age that it has spent in epochs which a refresh has ended.
	lostTime time.Duration
	// requestCount is the number of requests between Enter and Exit. Without one, the next is due by dueTime.
	requestCount      int
	exitTime, dueTime time.Time
	// turnaround is the latest time from a reply to the next request, and at least the reported round trip.
	turnaround time.Duration
	// isDone means that the requests up to doneEpoch need no turn.
	isDone    bool
	doneEpoch uint64
	// wasOmitted is set once an epoch has ended without the edit, although a turn was given it.
	wasOmitted bool
	// Until deferralEnd, only the author commits the edit.
	deferralEnd time.Time

	// These belong to the current epoch. A granted operation may commit, even after its turn.
	isGranted, isOffered, owesProposal, isAsked bool
	wasGivenProposals, isTurnRepeated           bool
}

func (o *operation) isActive(now time.Time) bool {
	return !o.isDone && (o.requestCount > 0 || now.Before(o.dueTime))
}

func (o *operation) isStarved() bool {
	switch {
	case o.OnlyEndsEpoch:
		return false
	case o.IsRepair && o.Waited >= messageStarvationTime: // Its call is a message's, and every other message waits too.
		return true
	case o.CanPropose, o.IsExternal && !o.IsRepair:
		return o.lostTime >= updateStarvationTime
	}
	return o.lostTime >= editStarvationTime
}

func (q *ordinaryQueue) hasStarvedOperation(now time.Time) bool {
	return slices.ContainsFunc(q.operations, func(o *operation) bool { return o.isActive(now) && o.isStarved() })
}

// getCollectedTurnEnd returns zero unless the current turn carries other devices' Updates.
func (q *ordinaryQueue) getCollectedTurnEnd() time.Time {
	if q.holder == nil || !q.holder.wasGivenProposals {
		return time.Time{}
	}
	return q.turnEnd
}

func (o *operation) needsProposal() bool {
	return o.CanPropose && !o.OnlyEndsEpoch && o.Proposal == nil
}

func (o *operation) canOfferEdit(now time.Time) bool {
	return o.Edit != nil && !now.Before(o.deferralEnd)
}

// needsTurn is false if the commit of any other turn is expected to complete o.
func (o *operation) needsTurn(now time.Time) bool {
	return !o.OnlyEndsEpoch && o.Proposal == nil && (!o.canOfferEdit(now) || o.wasOmitted)
}

func (q *ordinaryQueue) computeTerm(o *operation) time.Duration {
	perMember := turnTermPerMember
	if o.IsRepair { // Its commit may replace every leaf.
		perMember = termPerMember
	}
	return min(2*o.turnaround, maxDeviceWait) + baseTurnTerm + perMember*time.Duration(q.memberCount)
}

// limitTurnaround lets the term of a device that reports its round trip only double with each request. One long
// absence, as during a repair, would otherwise make the group wait for maxDeviceWait at the next.
func (q *ordinaryQueue) limitTurnaround(o *operation, observed time.Duration) time.Duration {
	if o.RoundTrip == 0 || o.IsRepair {
		return observed
	}
	return min(observed, q.computeTerm(o))
}

func (q *ordinaryQueue) listActive(now time.Time) []*operation {
	return slices.DeleteFunc(slices.Clone(q.operations), func(o *operation) bool { return !o.isActive(now) })
}

func (q *ordinaryQueue) enter(arrival Arrival, now time.Time) {
	q.removeExpired(now)
	o := q.byKey[arrival.Key]
	switch {
	case o == nil:
		o = &operation{}
		q.insertOperation(o, arrival, now)
	case o.isDone && arrival.Epoch > o.doneEpoch: // It is the device's next call.
		q.operations = slices.DeleteFunc(q.operations, func(other *operation) bool { return other == o })
		*o = operation{requestCount: o.requestCount}
		q.insertOperation(o, arrival, now)
	case o.requestCount == 0:
		o.turnaround = q.limitTurnaround(o, now.Sub(o.exitTime))
	}
	arrival.Proposal, arrival.CarriesEdits = cmp.Or(arrival.Proposal, o.Proposal), arrival.CarriesEdits || o.CarriesEdits
	arrival.RoundTrip = cmp.Or(arrival.RoundTrip, o.RoundTrip)
	o.Arrival, o.turnaround = arrival, max(o.turnaround, arrival.RoundTrip)
	o.requestCount++
	if o.owesProposal && (o.isAsked || !o.needsProposal()) {
		o.owesProposal = false
		q.version++
	} else if q.isLateForCollection(o, now) {
		o.owesProposal = true
	}
}

func (q *ordinaryQueue) isLateForCollection(o *operation, now time.Time) bool {
	isOpen := now.Sub(q.collectionStart) < lateCollectionPeriod && q.holder == nil && len(q.lateUsers) == 0
	return isOpen && o.needsProposal() && !o.isAsked && !o.isDone && o.startTime.Before(q.collectionStart)
}

func (q *ordinaryQueue) insertOperation(o *operation, arrival Arrival, now time.Time) {
	o.arrivalTime, o.startTime = now, now.Add(-arrival.Waited)
	o.lostTime = now.Sub(selectLater(o.startTime, q.lastTurnTime))
	index := len(q.operations)
	for ; index > 0; index-- {
		previous := q.operations[index-1]
		if !o.startTime.Before(previous.startTime) || now.Sub(previous.arrivalTime) >= reorderingPeriod {
			break
		}
	}
	if q.byKey == nil {
		q.byKey = map[string]*operation{}
	}
	q.operations, q.byKey[arrival.Key] = slices.Insert(q.operations, index, o), o
}

func (q *ordinaryQueue) exit(key string, now time.Time) {
	o := q.byKey[key]
	o.requestCount--
	o.exitTime, o.dueTime = now, now.Add(q.computeTerm(o))
}

// release ends the turn of an operation that has failed, and withdraws its edit.
func (q *ordinaryQueue) release(key string) {
	if o := q.byKey[key]; o != nil {
		o.Edit, o.dueTime, o.owesProposal = nil, o.exitTime, false
		if o == q.holder {
			q.holder = nil
		}
		q.version++
	}
}

func (q *ordinaryQueue) removeExpired(now time.Time) {
	q.operations = slices.DeleteFunc(q.operations, func(o *operation) bool {
		isExpired := o.requestCount == 0 && now.Sub(o.dueTime) >= operationLifetime
		if isExpired {
			delete(q.byKey, o.Key)
		}
		return isExpired
	})
}

// blocks reports whether a commit of the operation key must wait for a turn.
func (q *ordinaryQueue) blocks(key string, now time.Time) bool {
	own := q.byKey[key]
	if own != nil && own.isGranted {
		return false
	}
	return slices.ContainsFunc(q.operations, func(o *operation) bool { return o != own && o.isActive(now) })
}

// poll starts no turn or collection before suspensionEnd, and ends no turn in a pause that lasts until pauseEnd.
func (q *ordinaryQueue) poll(key string, suspensionEnd, pauseEnd, now time.Time) Turn {
	o := q.byKey[key]
	if o.isDone {
		return Turn{}
	} else if now.Before(suspensionEnd) {
		return Turn{PollAt: suspensionEnd}
	}
	if q.holder != nil && q.turnEnd.Before(pauseEnd.Add(baseTurnTerm)) {
		q.turnEnd = pauseEnd.Add(baseTurnTerm)
	}
	deadline := q.advance(now)
	switch {
	case o.owesProposal:
		o.isAsked = true
		return Turn{SubmitProposal: true}
	case o == q.holder && !o.isGranted:
		o.isGranted, q.turnEnd = true, now.Add(q.computeTerm(o))
	case !o.isGranted:
		return Turn{PollAt: deadline}
	}
	return q.buildTurn(o, now)
}

// advance ends an expired turn, and starts the collection or the next turn. It returns when that ends at the latest.
func (q *ordinaryQueue) advance(now time.Time) (deadline time.Time) {
	if q.holder != nil && !q.holder.IsRepair && slices.ContainsFunc(q.operations, q.canPreempt) {
		q.holder = nil // If it has been granted, it races the repair.
	} else if q.holder != nil && now.Before(q.turnEnd) {
		return q.turnEnd
	} else if q.holder != nil {
		q.holder, q.lateUsers = nil, append(q.lateUsers, q.holder.User)
	}
	active := q.listActive(now)
	next := q.selectHolder(active, now)
	if next == nil {
		return now.Add(baseTurnTerm)
	} else if q.collectionStart.IsZero() && next.needsProposal() {
		q.startCollection(active, now)
	}
	for _, o := range active {
		if o.owesProposal && !q.canPreempt(next) {
			if o.requestCount > 0 {
				return now.Add(baseTurnTerm) // Its request is about to be answered.
			}
			return o.dueTime
		}
	}
	for _, o := range q.operations {
		o.owesProposal = false
	}
	q.holder, q.turnEnd = next, next.dueTime
	if next.requestCount > 0 {
		q.turnEnd = now.Add(q.computeTerm(next))
	}
	q.version++
	return q.turnEnd
}

// canPreempt reports that o is a repair, for which every message waits, and that it waits for no other turn.
func (q *ordinaryQueue) canPreempt(o *operation) bool {
	return o.IsRepair && q.repairCount < maxRepairCount && o.requestCount > 0 && !o.isGranted && !o.isDone &&
		!slices.Contains(q.lateUsers, o.User)
}

// startCollection asks for Update proposals if one commit could not complete the waiting updates otherwise.
func (q *ordinaryQueue) startCollection(active []*operation, now time.Time) {
	updates := slices.DeleteFunc(slices.Clone(active), func(o *operation) bool { return !o.needsProposal() || o.isGranted })
	if len(updates) > 1 {
		for _, o := range updates {
			o.owesProposal = true
		}
		q.collectionStart = now
		q.version++
	}
}

// rankClass lets the commits that carry nothing alternate with those that do. Repairs get up to maxRepairCount turns in
// succession, and external commits every other one of the rest.
func (q *ordinaryQueue) rankClass(o *operation) time.Duration {
	switch {
	case o.IsRepair && q.repairCount < maxRepairCount:
		return 0
	case o.IsRepair:
		return 3
	case o.IsExternal != q.followsExternal:
		return 1
	}
	return 2
}

// selectHolder returns the oldest operation of the next class that needs a turn, or else the waiting one with the
// shortest turnaround. It avoids a user who has wasted a turn of this epoch, or whose commit would leave out what the
// others wait for.
func (q *ordinaryQueue) selectHolder(active []*operation, now time.Time) (best *operation) {
	isRemoved, hasProposal := map[string]bool{}, false
	for _, o := range active {
		if hasProposal = hasProposal || o.Proposal != nil; o.canOfferEdit(now) && !o.wasOmitted {
			for _, user := range o.Edit.GetEdit().RemovedUsers {
				isRemoved[user] = true
			}
		}
	}
	var bestRank [5]time.Duration
	for _, o := range active {
		// An update that has missed this epoch's collection is in the next one.
		needsTurn := o.needsTurn(now) && (!hasProposal || !o.needsProposal())
		// An external commit's sender backs off between its requests, and another implementation need not repeat its own.
		if o.isGranted || (!needsTurn || !o.CarriesEdits) && o.requestCount == 0 {
			continue
		}
		rank := [5]time.Duration{1: q.rankClass(o)}
		if slices.Contains(q.lateUsers, o.User) {
			rank[0] = 2
		} else if isRemoved[o.User] && rank[1] > 0 {
			rank[0] = 1
		}
		if hasProposal && !o.CanPropose && !o.CarriesEdits {
			rank[2] = 1
		}
		if !needsTurn {
			rank[3], rank[4] = 1, o.turnaround
		}
		if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank = o, rank
		}
	}
	return best
}

// buildTurn lists what the commit of holder should carry, oldest first.
func (q *ordinaryQueue) buildTurn(holder *operation, now time.Time) Turn {
	turn, userCount := Turn{CommitLease: q.computeTerm(holder)}, 0
	for _, o := range q.listActive(now) {
		switch {
		case o == holder || holder.IsRepair: // A repair would have to be built and uploaded again.
		case o.Proposal != nil && (holder.CanPropose || holder.CarriesEdits):
			q.held.Add(o.Proposal)
			holder.wasGivenProposals = true
			turn.Proposals = append(turn.Proposals, o.Proposal.Record)
		case o.canOfferEdit(now) && userCount+len(o.Edit.Users) <= maxOfferedUsers:
			if o.isOffered, userCount = true, userCount+len(o.Edit.Users); holder.CarriesEdits {
				turn.Changes = append(turn.Changes, o.Edit.Offered)
			}
		}
	}
	return turn
}

// recordWinner takes the commit that ends the epoch.
func (q *ordinaryQueue) recordWinner(commit Commit, now time.Time) {
	winner := q.byKey[commit.Key]
	if winner != nil && !winner.isDone && winner.IsRepair {
		q.repairCount++
	} else if winner != nil && !winner.isDone {
		q.repairCount, q.followsExternal = 0, commit.IsExternal
	}
	if commit.IsRefresh && (winner == nil || !winner.isGranted) {
		for _, o := range q.operations {
			o.lostTime += now.Sub(selectLater(o.arrivalTime, q.epochStart))
		}
	} else {
		q.lastTurnTime = now
	}
	q.epochStart = now
}

// endEpoch completes the operations for which isCompleted is true. epoch is the one that has ended.
func (q *ordinaryQueue) endEpoch(epoch uint64, isCompleted func(*operation) bool) {
	for _, o := range q.operations {
		if !o.isDone && (o.OnlyEndsEpoch || isCompleted(o)) {
			o.isDone, o.doneEpoch, o.Edit = true, epoch, nil
		}
		o.wasOmitted, o.Proposal = o.wasOmitted || o.isOffered, nil
		o.isGranted, o.isOffered, o.owesProposal, o.isAsked = false, false, false, false
		o.wasGivenProposals, o.isTurnRepeated = false, false
	}
	q.holder, q.held, q.collectionStart, q.lateUsers = nil, nil, time.Time{}, nil
	q.version++
}
