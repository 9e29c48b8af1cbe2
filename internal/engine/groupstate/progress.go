package groupstate

import (
	"cmp"

	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// phase values up to phaseRemoved are stored.
type phase uint8

const (
	// phaseNew: the device has never held the group's secrets.
	phaseNew phase = iota
	phaseActive
	// phaseLost: the user has a leaf whose secrets the device cannot compute.
	phaseLost
	phaseRemoved
	// phaseDesynchronized is phaseLost for a cause that may affect every member, so one of them repairs the group.
	phaseDesynchronized
)

// PendingRepair holds the reasons for which other members may be desynchronized. Zero means none.
type PendingRepair struct {
	// UnrepairedEpoch was started by a commit or Welcome that this device found malformed.
	UnrepairedEpoch uint64
	// UnconfirmedEpoch was started by an external commit that no earlier member is known to have followed.
	UnconfirmedEpoch uint64
	// AfterRevokedCommit follows REPAIR_REQUIRED. It is not stored, because the service repeats that refusal.
	AfterRevokedCommit bool
}

// IsPending reports whether r has a reason.
func (r PendingRepair) IsPending() bool { return r != PendingRepair{} }

// Contains reports whether r has every reason of other.
func (r PendingRepair) Contains(other PendingRepair) bool {
	return (other.UnrepairedEpoch == 0 || other.UnrepairedEpoch == r.UnrepairedEpoch) &&
		(other.UnconfirmedEpoch == 0 || other.UnconfirmedEpoch == r.UnconfirmedEpoch) && (r.AfterRevokedCommit || !other.AfterRevokedCommit)
}

// EpochRange includes both bounds.
type EpochRange struct{ First, Last uint64 }

// Progress is the device's position in a group's log. It is comparable.
type Progress struct {
	phase       phase
	MemberCount uint32
	// Sequence is the cursor: the last record that was applied or reported as a gap.
	Sequence uint64
	// Epoch is the highest epoch that the device has seen.
	Epoch uint64
	// RevocationCount and CredentialEpoch are those of the own leaf's credential.
	RevocationCount, CredentialEpoch uint64
	// RepairTime is when a lost group resyncs, or an active group commits the service's proposals or replaces a wrong
	// GroupInfo. UpdateTime is when the leaf is updated. Both are Unix milliseconds of the service, or zero.
	RepairTime, UpdateTime int64
	// desynchronizedEpoch is the epoch at which the latest phaseDesynchronized began.
	desynchronizedEpoch uint64
	Repair              PendingRepair
	// Verified holds only epochs that did not start with a wrong update path of the user.
	Verified EpochRange
	// UnreportedEpoch was started by the latest commit of a sibling that is verified but not reported. Zero means none.
	UnreportedEpoch uint64
	// JoinSequence is the record after which the device has verified every commit. It is zero from the creation.
	JoinSequence uint64
	// LastEpochs is an encoded storepb.LastEpochs, or empty.
	LastEpochs string
	// MayReuseGenerations reports that an earlier release entered Epoch. It may have skipped siblings' expired messages
	// without setting RepairTime, so a commit must precede the next message (P7).
	MayReuseGenerations bool
	// HasRemovedLeaves reports that a restore has brought back the leaves of ended memberships, until the rebuild.
	HasRemovedLeaves bool
	// SomeMembers has the IDs of a few members, each after its length in one byte. It is empty until it is computed.
	SomeMembers string
}

// IsNew reports that the device has never held the group's secrets, and has no cursor.
func (p Progress) IsNew() bool { return p.phase == phaseNew }

// IsActive reports that the device holds the secrets of Epoch.
func (p Progress) IsActive() bool { return p.phase == phaseActive }

// IsLost reports that the user has a leaf whose secrets the device cannot compute.
func (p Progress) IsLost() bool { return p.phase == phaseLost || p.phase == phaseDesynchronized }

// IsDesynchronized is IsLost for a cause that may affect every member.
func (p Progress) IsDesynchronized() bool { return p.phase == phaseDesynchronized }

// IsRemoved reports that the user has no leaf at the cursor.
func (p Progress) IsRemoved() bool { return p.phase == phaseRemoved }

// GetSeenEpoch returns the highest epoch that the device has seen in the history that leads to sequence.
func (p Progress) GetSeenEpoch(sequence uint64) uint64 {
	if IsLaterIncarnation(sequence, p.Sequence) {
		return 0
	}
	return p.Epoch
}

// AcceptsJoin reports whether a join at sequence, which starts epoch, follows everything that the device has seen.
// The creation is the only join of epoch 0, and precedes every state of its incarnation.
func (p Progress) AcceptsJoin(sequence, epoch uint64) bool {
	start := korvelv1.ComputeIncarnationStart(korvelv1.GetIncarnation(sequence))
	isRecreation := epoch == 0 && start > 0 && p.Sequence <= start && sequence == start+1
	return sequence >= p.Sequence && (p.IsNew() || isRecreation || epoch > p.GetSeenEpoch(sequence))
}

// Join starts a membership in epoch, after the record at sequence. EnterEpoch must follow.
func (p *Progress) Join(sequence, epoch, unconfirmedEpoch uint64) {
	p.phase, p.Sequence, p.LastEpochs, p.Repair.UnconfirmedEpoch = phaseActive, sequence, "", unconfirmedEpoch
	if epoch > 0 {
		p.JoinSequence = sequence
	}
}

// EnterEpoch follows Join, or a commit in an active group. Any commit has the effect that RepairTime asks for.
func (p *Progress) EnterEpoch(epoch uint64, memberCount uint32) {
	p.Epoch, p.MemberCount, p.RepairTime = epoch, memberCount, 0
	p.MayReuseGenerations = false
}

// AddVerifiedEpoch extends Verified, or starts it again if an epoch was omitted.
func (p *Progress) AddVerifiedEpoch(epoch uint64) {
	if epoch != p.Verified.Last+1 {
		p.Verified.First = epoch
	}
	p.Verified.Last = epoch
}

// ConfirmReport follows the service's acknowledgement of reported.
func (p *Progress) ConfirmReport(reported EpochRange) {
	if p.UnreportedEpoch <= reported.Last {
		p.UnreportedEpoch = 0
	}
}

// LoseSecrets makes the group resync at retryTime, unless it finds a join first.
func (p *Progress) LoseSecrets(retryTime int64) { p.deactivate(phaseLost, retryTime) }

// Remove ends the membership. If that turns out to be an eviction, the group rejoins at retryTime.
func (p *Progress) Remove(retryTime int64) { p.deactivate(phaseRemoved, retryTime) }

func (p *Progress) deactivate(next phase, retryTime int64) {
	p.phase, p.RepairTime, p.UpdateTime, p.LastEpochs = next, retryTime, 0, ""
}

// Desynchronize makes a lost group ask for a repair. A malformed commit or Welcome has started epoch.
func (p *Progress) Desynchronize(epoch uint64) {
	p.phase, p.desynchronizedEpoch, p.Repair.UnrepairedEpoch = phaseDesynchronized, epoch, epoch
}

// ConfirmRepair follows the service's answer that repair concerns no member. Any other reason stays.
func (p *Progress) ConfirmRepair(repair PendingRepair) {
	if p.Repair.UnrepairedEpoch == repair.UnrepairedEpoch {
		p.Repair.UnrepairedEpoch = 0
	}
	if p.Repair.UnconfirmedEpoch == repair.UnconfirmedEpoch {
		p.Repair.UnconfirmedEpoch = 0
	}
	p.Repair.AfterRevokedCommit = p.Repair.AfterRevokedCommit && !repair.AfterRevokedCommit
}

// ImportCursor adopts the cursor of a sibling that could not transfer the secrets.
func (p *Progress) ImportCursor(sequence uint64, isRemoved bool) {
	p.phase, p.Sequence = phaseLost, sequence
	if isRemoved {
		p.phase = phaseRemoved
	}
}

// SurvivesRestore reports whether the secrets are those of a log that was restored to previousSequence and epoch.
func (p Progress) SurvivesRestore(previousSequence, epoch uint64) bool {
	return korvelv1.GetIncarnation(p.Sequence) == korvelv1.GetIncarnation(previousSequence) && p.Epoch == epoch
}

// RollBack follows LoseSecrets at a RESTORE record of epoch. Other members may have lost their secrets too.
func (p *Progress) RollBack(epoch uint64) {
	p.Epoch, p.RevocationCount, p.desynchronizedEpoch = epoch, 0, epoch
	if epoch > 0 {
		p.phase = phaseDesynchronized
	}
}

// EnterIncarnation ends each transaction whose cursor has passed a restore since previous. hasRecord means that it
// has applied the RESTORE record, and hasNewSecrets that it has replaced the secrets. If the result is true, the
// secrets are from the lost history: the caller deletes them and calls LoseSecrets.
func (p *Progress) EnterIncarnation(previous Progress, hasRecord, hasNewSecrets bool) (losesSecrets bool) {
	p.Verified, p.UnreportedEpoch = EpochRange{}, 0 // The same epochs can now start with other commits.
	p.Repair.UnrepairedEpoch = 0                    // The rebuild replaces every leaf.
	if hasRecord || !hasNewSecrets {
		p.Repair.UnconfirmedEpoch = 0
	}
	// Only an active group calls SurvivesRestore and RollBack, which replace the epoch of the lost history.
	if hasNewSecrets || hasRecord && previous.IsActive() {
		return false
	}
	losesSecrets = p.IsActive()
	if losesSecrets || p.IsDesynchronized() {
		p.phase = phaseLost
	}
	p.Epoch, p.RevocationCount = 0, 0
	return losesSecrets
}

// IsLaterIncarnation reports that a restore lies between earlierSequence and sequence.
func IsLaterIncarnation(sequence, earlierSequence uint64) bool {
	return korvelv1.GetIncarnation(sequence) > korvelv1.GetIncarnation(earlierSequence)
}

// Encode returns the stored form of p.
func (p Progress) Encode() *storepb.Progress {
	stored := &storepb.Progress{
		Status: uint32(p.phase), Sequence: p.Sequence, Epoch: p.Epoch, MemberCount: p.MemberCount,
		RevocationCount: p.RevocationCount, CredentialEpoch: p.CredentialEpoch,
		RepairUnixMs: p.RepairTime, UpdateUnixMs: p.UpdateTime, UnconfirmedEpoch: p.Repair.UnconfirmedEpoch,
		JoinSequence: new(p.JoinSequence), LastEpochs: []byte(p.LastEpochs),
		FirstVerifiedEpoch: p.Verified.First, LastVerifiedEpoch: p.Verified.Last, UnreportedEpoch: p.UnreportedEpoch,
		KnowsUsedGenerations: !p.MayReuseGenerations, HasRemovedLeaves: p.HasRemovedLeaves, SomeMembers: []byte(p.SomeMembers),
	}
	if p.Repair.UnrepairedEpoch != 0 {
		stored.UnrepairedEpoch = new(p.Repair.UnrepairedEpoch)
	}
	if p.IsDesynchronized() {
		stored.Status, stored.DesynchronizedEpoch = uint32(phaseLost), new(p.desynchronizedEpoch)
	}
	return stored
}

// DecodeProgress reverses Progress.Encode, also for earlier store formats.
func DecodeProgress(stored *storepb.Progress) Progress {
	p := Progress{
		phase: phase(stored.Status), Sequence: stored.Sequence, Epoch: stored.Epoch, MemberCount: stored.MemberCount,
		RevocationCount: stored.RevocationCount, CredentialEpoch: stored.CredentialEpoch,
		RepairTime: stored.RepairUnixMs, UpdateTime: stored.UpdateUnixMs,
		Repair:       PendingRepair{UnrepairedEpoch: stored.GetUnrepairedEpoch(), UnconfirmedEpoch: stored.UnconfirmedEpoch},
		JoinSequence: *cmp.Or(stored.JoinSequence, &stored.Sequence), LastEpochs: string(stored.LastEpochs),
		Verified: EpochRange{stored.FirstVerifiedEpoch, stored.LastVerifiedEpoch}, UnreportedEpoch: stored.UnreportedEpoch,
		MayReuseGenerations: !stored.KnowsUsedGenerations, HasRemovedLeaves: stored.HasRemovedLeaves, SomeMembers: string(stored.SomeMembers),
	}
	if p.phase == phaseLost && stored.DesynchronizedEpoch != nil {
		p.phase, p.desynchronizedEpoch = phaseDesynchronized, *stored.DesynchronizedEpoch
	}
	// Release 0.1.0 skips a RESTORE record. It keeps the lost history's secrets until the next commit, and then its epoch.
	if incarnation := korvelv1.GetIncarnation(p.Sequence); stored.JoinSequence == nil && incarnation > 0 {
		if p.Sequence == korvelv1.ComputeIncarnationStart(incarnation) {
			p.Sequence--
		} else if !p.IsActive() {
			p.Epoch, p.RevocationCount = 0, 0
		}
	}
	return p
}
