package group

import "time"

// repairTermFactor is the first term of a RepairLease in units of a refresh's first reservation.
const repairTermFactor = 3

// minRebuildTerm allows for the load after a restore, which each further holder would only raise.
const minRebuildTerm = 15 * time.Second

// expiryResetDelay is the time after the last term at which a RepairLease forgets the expired ones.
const expiryResetDelay = 30 * time.Second

// RepairLease selects one device to restore the members whom a malformed commit has locked out of a
// group. It blocks no request and grants no right, so a holder that does nothing only makes the
// locked-out devices wait for its term. A user whose term has expired gets no other, and each expiry
// doubles the next term. Like [CommitScheduler], it is soft state of the leader, and the caller serializes
// its methods.
type RepairLease struct {
	// deviceKey is empty while no device holds the lease.
	user, deviceKey string
	deadline        time.Time
	expiredUsers    map[string]bool
}

// Acquire reports whether the device may repair now, which it may unless another one holds the lease.
func (l *RepairLease) Acquire(user string, deviceKey []byte, memberCount int, now time.Time) bool {
	return l.acquireTerm(user, deviceKey, memberCount, 0, now)
}

// AcquireForRebuild is Acquire with a term of at least minRebuildTerm.
func (l *RepairLease) AcquireForRebuild(user string, deviceKey []byte, memberCount int, now time.Time) bool {
	return l.acquireTerm(user, deviceKey, memberCount, minRebuildTerm, now)
}

func (l *RepairLease) acquireTerm(user string, deviceKey []byte, memberCount int, minTerm time.Duration, now time.Time) bool {
	l.expireHolder(now)
	if l.deviceKey != "" {
		return l.deviceKey == string(deviceKey)
	}
	if !l.expiredUsers[user] {
		l.user, l.deviceKey = user, string(deviceKey)
		term := min(repairTermFactor*computeReservationTerm(memberCount, len(l.expiredUsers)), maxTerm)
		l.deadline = now.Add(max(term, minTerm))
	}
	return true
}

// Release ends the term of the device, if it holds the lease.
func (l *RepairLease) Release(deviceKey []byte) {
	if l.deviceKey == string(deviceKey) {
		l.deviceKey = ""
	}
}

// IsIdle reports whether the lease holds no state that needs to be kept.
func (l *RepairLease) IsIdle(now time.Time) bool {
	l.expireHolder(now)
	return l.deviceKey == "" && len(l.expiredUsers) == 0
}

func (l *RepairLease) expireHolder(now time.Time) {
	if !now.Before(l.deadline.Add(expiryResetDelay)) {
		*l = RepairLease{}
	} else if l.deviceKey != "" && !now.Before(l.deadline) {
		if l.expiredUsers == nil {
			l.expiredUsers = map[string]bool{}
		}
		l.expiredUsers[l.user], l.deviceKey = true, ""
	}
}
