package group

import (
	"encoding/binary"
	"maps"
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A member whom a commit has desynchronized holds the external key of the epoch before it, so one recovery entry serves
// all of them. It works once the committer's leaf is replaced. A member needs a new leaf instead if its Welcome is in
// doubt, if the commit's key cannot be listed, or if one of its devices cannot use entries.

const (
	// maxScannedRecipients bounds the rows of earlier key tables that one plan reads.
	maxScannedRecipients = 8 * korvelv1.MaxKeyTableEntries
	// maxOffenderCommits bounds the commits of a malformed commit's sender whose keys are listed with it. Its revocation
	// lists the others.
	maxOffenderCommits = 64
	// recentEpochCount is the number of epochs before a resync whose keys are listed, and before a useless key table
	// whose committers count as offenders.
	recentEpochCount = 8
)

// RepairPlan is what a repair has yet to do, as of one snapshot.
type RepairPlan struct {
	Epoch, Head uint64
	// RevokedCommits is that of the group, if the request concerns it.
	RevokedCommits *grouppb.DeviceCommits
	// RecoverableUsers need no new leaf if all their devices can use recovery entries.
	RecoverableUsers []string
	// Origin identifies the causes of the repair.
	Origin RepairOrigin
	// NeedsConfirmation reports that a commit with confirms_epoch would shorten the list of unjoined users.
	NeedsConfirmation bool
	// AwaitsRefresh reports that entries would be useless, because the leaf of a revoked committer remains.
	AwaitsRefresh bool

	unjoinedUsers []string
	// keyOnlyUsers are those of RecoverableUsers for whom only an external_pub is in doubt. That concerns no user who
	// cannot use entries. With replacesKeyOnlyUsers the others get a new leaf, because the caller can commit no entry.
	keyOnlyUsers         map[string]bool
	replacesKeyOnlyUsers bool
	// recoveryKeys has no key once a commit has had the entries.
	recoveryKeys *korvelv1.RecoveryKeys
}

// RepairOrigin is equal for two plans of a group only if the second concerns no later commit than the first.
type RepairOrigin struct{ revokedEpoch, unrepairedEpoch uint64 }

// BuildResponse takes those of RecoverableUsers who have a device that cannot use recovery entries, in ascending order.
func (p *RepairPlan) BuildResponse(outdatedUsers []string) *korvelv1.LeaseRepairResponse {
	response := &korvelv1.LeaseRepairResponse{UnjoinedUsers: slices.Clone(p.unjoinedUsers)}
	for _, user := range p.RecoverableUsers {
		_, isOutdated := slices.BinarySearch(outdatedUsers, user)
		if isKeyOnly := p.keyOnlyUsers[user]; isOutdated && !isKeyOnly || !isOutdated && isKeyOnly && p.replacesKeyOnlyUsers {
			response.UnjoinedUsers = append(response.UnjoinedUsers, user)
		}
	}
	slices.Sort(response.UnjoinedUsers)
	if len(p.recoveryKeys.Keys) > 0 && len(p.RecoverableUsers) > len(outdatedUsers) {
		response.RecoveryKeys = p.recoveryKeys
	}
	return response
}

// repairPlanner holds the intermediate values of PlanRepair.
type repairPlanner struct {
	*View
	plan        *RepairPlan
	id          ID
	group       *grouppb.Group
	usesEntries bool
	// keyEpochs are the epochs whose external keys need an entry.
	keyEpochs map[uint64]bool
	// replaced holds the commits after which a member needs a new leaf, and so does a member who has not joined since
	// replacedJoinEpoch.
	replaced          *grouppb.DeviceCommits
	replacedJoinEpoch uint64
	// externalKeyEpoch is that of the revoked commits, until a commit has had their entries.
	externalKeyEpoch uint64
	isOffender       func(user string, member *grouppb.Member) bool
}

func (v *View) newRepairPlanner(id ID, row *grouppb.Group, usesEntries bool) *repairPlanner {
	return &repairPlanner{
		View: v, id: id, group: row, usesEntries: usesEntries, keyEpochs: map[uint64]bool{},
		plan:     &RepairPlan{Epoch: row.GetEpoch(), Head: v.GetPosition(id).Head, recoveryKeys: &korvelv1.RecoveryKeys{}, keyOnlyUsers: map[string]bool{}},
		replaced: &grouppb.DeviceCommits{}, isOffender: func(string, *grouppb.Member) bool { return false },
	}
}

// PlanRepair answers a request of caller for unjoined users. usesEntries reports that its device can commit recovery entries.
func (v *View) PlanRepair(id ID, caller string, request *korvelv1.LeaseRepairRequest, usesEntries bool) (*RepairPlan, error) {
	callerRow, err := v.GetEntitledMember(id, caller)
	row := v.GetGroup(id)
	if err != nil {
		return nil, err
	} else if row.GetRebuild() != nil {
		return nil, korvelv1.Errorf(korvelv1.Error_REBUILD_REQUIRED, "the restored group must be rebuilt before a repair")
	}
	p := v.newRepairPlanner(id, row, usesEntries)
	plan := p.plan
	if request.AfterRevokedCommit && row.RevokedCommits != nil {
		p.addRevokedCommits(row.RevokedCommits)
	}
	// No member can follow an expired commit, whatever its defects. The caller's own resync still needs a confirmation.
	unrepairedEpoch := request.UnrepairedEpoch
	if unrepairedEpoch != 0 && v.mayHaveExpired(id, unrepairedEpoch) {
		unrepairedEpoch = 0
	} else if unrepairedEpoch != 0 {
		p.addMalformedCommit(unrepairedEpoch, getLatestJoin(callerRow))
	}
	unconfirmedEpoch := request.UnconfirmedEpoch
	if v.isEpochConfirmed(id, unconfirmedEpoch) {
		unconfirmedEpoch = 0
	}
	if plan.RevokedCommits != nil || unrepairedEpoch != 0 || unconfirmedEpoch != 0 {
		p.classifyMembers(caller, unrepairedEpoch, unconfirmedEpoch)
	}
	if len(plan.RecoverableUsers) > 0 {
		p.readRecoveryKeys()
	}
	return plan, nil
}

// mayHaveExpired reports that the commit which started epoch is older than the retention period, as its entries may be.
func (v *View) mayHaveExpired(id ID, epoch uint64) bool {
	encoded, found := v.getEncodedRecord(id, v.getEpochRow(id, epoch).GetSequence())
	return !found || v.parseRecord(encoded).clock < v.readCounters().ExpiryCutoff
}

func getLatestJoin(member *grouppb.Member) *grouppb.Join { return member.Joins[len(member.Joins)-1] }

func (p *repairPlanner) addKeyBefore(epoch uint64) { p.keyEpochs[epoch-1] = true }

func (p *repairPlanner) addRevokedCommits(revoked *grouppb.DeviceCommits) {
	p.plan.RevokedCommits, p.plan.Origin.revokedEpoch = revoked, max(revoked.PathEpoch, revoked.ExternalKeyEpoch)
	p.replaced = &grouppb.DeviceCommits{
		PathEpoch: getUnchainedEpoch(revoked), WelcomeEpochs: slices.Clone(revoked.WelcomeEpochs), OverflowWelcomeEpoch: revoked.OverflowWelcomeEpoch,
	}
	if len(revoked.Chains) == 0 || revoked.HasEntries {
		return
	}
	if p.externalKeyEpoch = revoked.ExternalKeyEpoch; !p.usesEntries {
		p.replaced.PathEpoch, p.plan.replacesKeyOnlyUsers = max(p.replaced.PathEpoch, revoked.PathEpoch), true
		return
	}
	// The malformed commit of the same request needs fewer keys than the remainder.
	rowBudget := korvelv1.MaxKeyTableEntries / 2
	for _, chain := range revoked.Chains {
		p.replaced.PathEpoch = max(p.replaced.PathEpoch, p.visitChain(p.id, chain, &rowBudget, p.addKeyBefore))
	}
	if !p.repeatEntries(revoked.FirstPathEpoch) {
		p.replaced.PathEpoch = max(revoked.PathEpoch, revoked.ExternalKeyEpoch)
	}
	p.plan.AwaitsRefresh = p.hasRevokedLeaf(revoked)
}

// hasRevokedLeaf reports that the sender of one of revoked may still have its direct path in the tree.
func (p *repairPlanner) hasRevokedLeaf(revoked *grouppb.DeviceCommits) bool {
	if !IsSealed(p.group) {
		return false
	}
	isRevoked := map[uint64]bool{}
	for _, chain := range revoked.Chains {
		isRevoked[chain.UserDigest] = true
	}
	users := p.ListStaleUsers(p.id)
	for _, removal := range p.ListRemovals(p.id, p.group) {
		if removal.IsExpelled {
			users = append(users, removal.User)
		}
	}
	return slices.ContainsFunc(users, func(user string) bool { return isRevoked[hashChainUser(user)] })
}

// repeatEntries adds each key that has had an entry since a commit started firstEpoch. Its sender may have forged the
// entry, or withheld a key that the entry's reader needed. The result is false if the keys are too many.
func (p *repairPlanner) repeatEntries(firstEpoch uint64) (isComplete bool) {
	const maxKeyCount = korvelv1.MaxKeyTableEntries - maxOffenderCommits - recentEpochCount - 1
	scannedCount := 0
	isComplete = true
	p.scanKeyTableRecipients(p.id, p.getEpochRow(p.id, firstEpoch).GetSequence(), func(recipient []byte) bool {
		scannedCount++
		if isComplete = scannedCount <= maxScannedRecipients && len(p.keyEpochs) < maxKeyCount; isComplete {
			p.keyEpochs[binary.BigEndian.Uint64(recipient)] = true
		}
		return isComplete
	})
	return isComplete
}

// addMalformedCommit takes the epoch that the commit started, and the latest join of the member that failed to follow it.
func (p *repairPlanner) addMalformedCommit(epoch uint64, callerJoin *grouppb.Join) {
	p.plan.Origin.unrepairedEpoch = epoch
	row := p.getEpochRow(p.id, epoch)
	if row.GetCommitter() == "" {
		p.replacedJoinEpoch = epoch
		return
	}
	committer := p.GetMember(p.id, row.Committer)
	for _, welcomeEpoch := range append(findDeviceCommits(committer, row.CommitterKeyDigest).GetWelcomeEpochs(), epoch) {
		if welcomeEpoch <= epoch || welcomeEpoch < callerJoin.Epoch {
			p.replaced.WelcomeEpochs = append(p.replaced.WelcomeEpochs, welcomeEpoch)
		}
	}
	// Only a table that the caller has followed counts. If it had to resync after one, other members have too.
	previous := p.findLastEntry(epoch-1, row.Sequence)
	if previous.sequence >= callerJoin.Sequence {
		return
	} else if !p.usesEntries || !p.repeatEntries(epoch) {
		p.replacedJoinEpoch = epoch
		return
	}
	p.addKeyBefore(epoch)
	// The caller's resync has desynchronized every member if the published external_pub was wrong.
	lastOffendingEpoch, isCovered := max(epoch, previous.epoch), callerJoin.Epoch <= epoch+recentEpochCount
	for recent := callerJoin.Epoch; recent > epoch && recent+recentEpochCount > callerJoin.Epoch; recent-- {
		p.addKeyBefore(recent)
		if later := p.getEpochRow(p.id, recent); later.GetCommitterKeyDigest() == row.CommitterKeyDigest && recent < callerJoin.Epoch {
			lastOffendingEpoch = max(lastOffendingEpoch, recent)
		} else if recent < callerJoin.Epoch || callerJoin.Kind != korvelv1.GetJoinResponse_EXTERNAL_COMMIT {
			isCovered = false // The caller cannot tell whether that commit was malformed too.
		}
	}
	p.plan.recoveryKeys.ConfirmsEpoch = isCovered && callerJoin.Epoch > epoch
	chain := &grouppb.CommitChain{HeadEpoch: max(epoch, getChainHead(committer)), LastEpoch: p.group.Epoch}
	p.visitChain(p.id, chain, new(maxOffenderCommits), p.addKeyBefore)
	p.isOffender = func(user string, member *grouppb.Member) bool {
		joinEpoch, commitEpoch := getLatestJoin(member).Epoch, member.LastCommitEpoch
		isRecent := epoch <= commitEpoch && commitEpoch <= previous.epoch && previous.epoch < commitEpoch+recentEpochCount
		return user == row.Committer && joinEpoch <= lastOffendingEpoch || isRecent && joinEpoch <= previous.epoch
	}
}

// findLastEntry returns the latest table after afterSequence that has an entry for the key of keyEpoch.
func (p *repairPlanner) findLastEntry(keyEpoch, afterSequence uint64) keyTablePosition {
	position := keyTablePosition{sequence: p.group.LastKeyTableSequence + 1}
	for range maxSearchedKeyTables {
		if position = p.findPreviousKeyTable(p.id, position.sequence); position.sequence <= afterSequence {
			break
		} else if p.getKeyTableEntry(p.id, position.sequence, korvelv1.EncodeRecoveryRecipient(keyEpoch)) != nil {
			return position
		}
	}
	return keyTablePosition{}
}

// classifyMembers ignores an unrepairedEpoch or unconfirmedEpoch of zero.
func (p *repairPlanner) classifyMembers(caller string, unrepairedEpoch, unconfirmedEpoch uint64) {
	plan := p.plan
	p.visitMembers(p.id, func(user string, member *grouppb.Member) {
		switch joinEpoch := getLatestJoin(member).Epoch; {
		case user == caller:
		case p.isOffender(user, member):
			plan.unjoinedUsers, plan.recoveryKeys.Offenders = append(plan.unjoinedUsers, user), append(plan.recoveryKeys.Offenders, user)
		case p.replacedJoinEpoch != 0 && joinEpoch <= p.replacedJoinEpoch, mayBeDesynchronized(member, p.replaced):
			plan.unjoinedUsers = append(plan.unjoinedUsers, user)
		case joinEpoch < unconfirmedEpoch:
			plan.unjoinedUsers, plan.NeedsConfirmation = append(plan.unjoinedUsers, user), true
		case unrepairedEpoch != 0 && joinEpoch <= unrepairedEpoch, mayBeDesynchronized(member, plan.RevokedCommits):
			plan.RecoverableUsers = append(plan.RecoverableUsers, user)
		case p.externalKeyEpoch != 0 && max(joinEpoch, member.LastCommitEpoch) <= p.externalKeyEpoch:
			plan.RecoverableUsers, plan.keyOnlyUsers[user] = append(plan.RecoverableUsers, user), true
		}
	})
}

// readRecoveryKeys omits the epochs that have expired.
func (p *repairPlanner) readRecoveryKeys() {
	keys := p.plan.recoveryKeys
	for _, epoch := range slices.Sorted(maps.Keys(p.keyEpochs)) {
		if key := p.getExternalKey(p.id, epoch); key != nil {
			keys.Epochs, keys.Keys = append(keys.Epochs, epoch), append(keys.Keys, key)
		}
	}
}
