package scheduler

import "time"

// minOverdueTime is the time that a sibling has for an urgent refresh however long a sender has waited.
const minOverdueTime = 2 * SealPollInterval

// sealDeadline bounds the total time for which successive seals block one message. The message is overdue
// after two thirds of the limit. Each user may then block it for a third of the time that remains, over all of
// that user's revocations. See journal/seal.md.
type sealDeadline struct {
	// longestWait is the maximum that a sender has reported since the last poll.
	longestWait time.Duration
	// Senders have waited since firstPoll, with no gap of a whole limit. That allows for long round trips and for the
	// requests between two seals. The state is needed until expiry.
	firstPoll, expiry time.Time
	// lastFailure is the time of the latest poll that an account's shard did not answer.
	lastFailure time.Time
	// overdueTimes has the time for which each user has blocked an overdue message.
	overdueTimes map[string]time.Duration
}

// recordSender takes the total time for which a sender reports that seals have blocked its message.
func (d *sealDeadline) recordSender(waitTime time.Duration) {
	d.longestWait = max(d.longestWait, waitTime)
}

// recordFailure restarts the wait, because no sibling can refresh while its account's shard is unavailable.
func (d *sealDeadline) recordFailure(now time.Time) { d.lastFailure = now }

// selectEvictions returns the awaitedUsers whose time is used up. The caller calls it for each poll of a
// sender. The time for which this leader has seen senders wait bounds what they report.
func (d *sealDeadline) selectEvictions(awaitedUsers []string, limit time.Duration, now time.Time) (users []string) {
	if !now.Before(d.expiry) {
		d.firstPoll = now
	}
	d.expiry = now.Add(limit)
	waitTime := min(d.longestWait, now.Sub(d.firstPoll), now.Sub(d.lastFailure))
	d.longestWait = 0
	if waitTime < limit/3*2 {
		d.overdueTimes = nil
		return nil
	} else if d.overdueTimes == nil {
		d.overdueTimes = map[string]time.Duration{}
	}
	for _, user := range awaitedUsers {
		if d.overdueTimes[user] >= max((limit-waitTime)/3, minOverdueTime) {
			users = append(users, user)
		}
		d.overdueTimes[user] += SealPollInterval
	}
	return users
}
