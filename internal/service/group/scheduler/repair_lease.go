package scheduler

import "time"

// repairTermFactor is the first term of a repairLease in units of a refresh's first commit lease.
const repairTermFactor = 3

// minRebuildTerm allows for the load after a restore, which each further holder would only raise.
const minRebuildTerm = 15 * time.Second

// expiryResetDelay is the time after the last term at which a repairLease forgets the expired ones.
const expiryResetDelay = 30 * time.Second

// A device that cannot commit recovery entries replaces every leaf. So in a group of more than maxReplacedMembers it gets
// no lease for outdatedClaimDelay, in which a newer device can take it.
const (
	maxReplacedMembers = 256
	outdatedClaimDelay = 2 * time.Second
)

// repairLease selects one device to restore the members whom a malformed commit has desynchronized in a
// group. It blocks no request, so a holder that does nothing only makes the desynchronized devices wait for
// its term. A user whose term has expired gets no other, and each expiry doubles the next term.
type repairLease struct {
	// deviceKey is empty while no device holds the lease.
	user, deviceKey string
	deadline        time.Time
	expiredUsers    map[string]bool
	// outdatedClaimTime is zero unless such a device has asked since the latest release.
	outdatedClaimTime time.Time
}

// RepairClaim asks for a group's repair lease.
type RepairClaim struct {
	User        string
	DeviceKey   []byte
	MemberCount int
	// IsRebuild asks for a term of at least minRebuildTerm.
	IsRebuild bool
	// IsEvicted marks a user who must first rejoin and read a backlog, for which no member should wait.
	IsEvicted bool
	// IsOutdated marks a device that cannot commit recovery entries.
	IsOutdated bool
}

// AcquireRepair reports whether the device may repair now, which it may unless another one holds the lease.
func (s *Scheduler) AcquireRepair(claim RepairClaim, now time.Time) bool {
	s.seal.extendWait(now)
	l := &s.repair
	l.expireHolder(now)
	if l.deviceKey != "" {
		return l.deviceKey == string(claim.DeviceKey)
	} else if claim.IsOutdated && !claim.IsRebuild && claim.MemberCount > maxReplacedMembers {
		if l.outdatedClaimTime.IsZero() {
			l.outdatedClaimTime, l.deadline = now, now
		}
		if s.AwaitsNewerRepairer(now) {
			return false
		}
	}
	if !l.expiredUsers[claim.User] && !claim.IsEvicted {
		l.user, l.deviceKey = claim.User, string(claim.DeviceKey)
		term := min(repairTermFactor*computeLeaseTerm(claim.MemberCount, len(l.expiredUsers)), maxTerm)
		if claim.IsRebuild {
			term = max(term, minRebuildTerm)
		}
		l.deadline = now.Add(term)
	}
	return true
}

// AwaitsNewerRepairer reports that the lease is free, and withheld from a device that cannot commit recovery entries.
func (s *Scheduler) AwaitsNewerRepairer(now time.Time) bool {
	return s.repair.deviceKey == "" && now.Before(s.repair.outdatedClaimTime.Add(outdatedClaimDelay))
}

// ReleaseRepair ends the term of the device, if it holds the lease.
func (s *Scheduler) ReleaseRepair(deviceKey []byte) {
	if s.repair.deviceKey == string(deviceKey) {
		s.repair.deviceKey, s.repair.outdatedClaimTime = "", time.Time{}
	}
}

func (l *repairLease) wasGrantedTo(user string) bool {
	return l.deviceKey != "" && l.user == user || l.expiredUsers[user]
}

func (l *repairLease) isIdle(now time.Time) bool {
	l.expireHolder(now)
	return l.deviceKey == "" && len(l.expiredUsers) == 0 && l.outdatedClaimTime.IsZero()
}

func (l *repairLease) expireHolder(now time.Time) {
	if !now.Before(l.deadline.Add(expiryResetDelay)) {
		*l = repairLease{}
	} else if l.deviceKey != "" && !now.Before(l.deadline) {
		if l.expiredUsers == nil {
			l.expiredUsers = map[string]bool{}
		}
		l.expiredUsers[l.user], l.deviceKey = true, ""
	}
}
