package account

import (
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Each revocation seals all of a user's groups, yet none may be refused. So a device reserves a token when it
// is added, and its revocation spends that token. See journal/link-quota.md.

// DefaultLinksPerDay lets a user with the most devices replace all of them twice in a day.
const DefaultLinksPerDay = 3 * korvelv1.MaxDevices

// getLinkBucket returns a zero limit for a command without a quota of links, as earlier releases logged it.
func (e *editor) getLinkBucket() tokenBucket {
	return tokenBucket{e.linksPerDay, e.unixMs * int64(time.Millisecond), &e.LinksFullUnixNs}
}

// checkLinkQuota requires a token besides those that deviceCount devices have reserved.
func (e *editor) checkLinkQuota(deviceCount int) error {
	bucket := e.getLinkBucket()
	if bucket.limit == 0 || bucket.countTokens() > uint64(deviceCount) {
		return nil
	}
	missingCount := uint64(deviceCount) + 1 - bucket.countTokens()
	delay := time.Duration(multiplyDivide(missingCount, uint64(quotaPeriod), bucket.limit))
	return korvelv1.Errorf(korvelv1.Error_QUOTA_EXCEEDED,
		"user %q has used up the quota of %d new devices a day; retry in %s", e.user, bucket.limit, delay.Round(time.Second))
}

// spendLinkTokens follows revocationCount revocations. Those of the help desk are free.
func (e *editor) spendLinkTokens(revocationCount int) {
	if bucket := e.getLinkBucket(); bucket.limit > 0 && e.caller.Administrator == "" {
		bucket.takeTokens(min(uint64(revocationCount), bucket.countTokens()))
	}
}
