package account

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The default quotas. journal/quotas.md derives them.
const (
	DefaultBytesPerDay        = 256 << 20
	DefaultMembershipsPerDay  = korvelv1.MaxGroupMembers + CreationCost // One user can create and fill the largest group.
	DefaultReplacementsPerDay = replacementsPerMembership * DefaultMembershipsPerDay
)

const (
	// CreationCost is the number of memberships charged for a new group. It bounds the number of groups
	// that a thief adds to a revocation, as the quota itself bounds their sizes.
	CreationCost = 20
	// replacementsPerMembership derives the quota of replaced leaves from that of memberships. A resync downloads
	// each replaced leaf, so the quota bounds the download that a thief adds to a revocation.
	replacementsPerMembership = 8
	// slotLimitDivisor derives servicepb.Inviter.SlotLimit from the quota of memberships.
	slotLimitDivisor = 10

	quotaPeriod = 24 * time.Hour
	// maxLeaderClockSkew is the step back of the commands' clock up to which a bucket keeps its content.
	maxLeaderClockSkew = time.Hour
	maxRecentCharges   = 16
)

// tokenBucket holds up to limit tokens and gains limit of them in each quotaPeriod. Its only state is the
// time at which it is full again.
type tokenBucket struct {
	limit      uint64
	unixNs     int64
	fullUnixNs *int64
}

// multiplyDivide returns a*b/divisor, which must fit in 64 bits.
func multiplyDivide(a, b, divisor uint64) uint64 {
	high, low := bits.Mul64(a, b)
	quotient, _ := bits.Div64(high, low, divisor)
	return quotient
}

func (b tokenBucket) getRefillTime() time.Duration {
	refillTime := time.Duration(*b.fullUnixNs - b.unixNs)
	if refillTime < 0 || refillTime > quotaPeriod+maxLeaderClockSkew {
		return 0
	}
	return min(refillTime, quotaPeriod)
}

func (b tokenBucket) countTokens() uint64 {
	return multiplyDivide(uint64(quotaPeriod-b.getRefillTime()), b.limit, uint64(quotaPeriod))
}

// takeTokens requires a count of at most countTokens.
func (b tokenBucket) takeTokens(count uint64) {
	*b.fullUnixNs = b.unixNs + int64(b.getRefillTime()) + int64(multiplyDivide(count, uint64(quotaPeriod), b.limit))
}

// loadQuota returns the account's row, and buckets that modify it.
func (e *editor) loadQuota(defaults *servicepb.Quota) (row *accountpb.QuotaRow, bytes, memberships tokenBucket) {
	row = cmp.Or(getRow[accountpb.QuotaRow](e.store, tableQuota.buildUserKey(e.user, nil)), &accountpb.QuotaRow{})
	unixNs := e.unixMs * int64(time.Millisecond)
	byteLimit := cmp.Or(row.BytesPerDay, defaults.GetBytesPerDay())
	membershipLimit := cmp.Or(row.MembershipsPerDay, defaults.GetMembershipsPerDay())
	return row, tokenBucket{byteLimit, unixNs, &row.BytesFullUnixNs}, tokenBucket{membershipLimit, unixNs, &row.MembershipsFullUnixNs}
}

func (e *editor) applyCharge(request *servicepb.ChargeRequest, defaults *servicepb.Quota) error {
	if err := checkCaller(e.store, e.Account, &servicepb.Caller{User: e.user, DeviceKey: request.DeviceKey}); err != nil {
		return err
	}
	if len(request.ChargeId) > 0 {
		return e.chargeLeaves(request, defaults)
	}
	row, bytes, _ := e.loadQuota(defaults)
	e.result.Charge = &servicepb.ChargeResponse{ChargedByteCount: min(request.ByteCount, bytes.countTokens())}
	bytes.takeTokens(e.result.Charge.ChargedByteCount)
	e.setRow(tableQuota, nil, row)
	return nil
}

func (e *editor) checkTokens(bucket tokenBucket, count uint64, unit string) error {
	if available := bucket.countTokens(); count > available {
		return korvelv1.Errorf(korvelv1.Error_QUOTA_EXCEEDED,
			"the request needs %d %s, and user %q has %d left of a quota of %d a day", count, unit, e.user, available, bucket.limit)
	}
	return nil
}

// chargeLeaves charges the memberships and replacements of request, or neither. Replacements are free during a
// recovery hold, because the owner may then have to repair or refill every group.
func (e *editor) chargeLeaves(request *servicepb.ChargeRequest, defaults *servicepb.Quota) error {
	row, _, memberships := e.loadQuota(defaults)
	replacementLimit := min(memberships.limit, math.MaxUint64/replacementsPerMembership) * replacementsPerMembership
	replacements := tokenBucket{replacementLimit, memberships.unixNs, &row.ReplacementsFullUnixNs}
	replacementCount := request.ReplacementCount
	if e.isRecoveryHeld() {
		replacementCount = 0
	}
	if chargeID := request.ChargeId; !containsKey(row.RecentChargeIds, chargeID) {
		err := cmp.Or(e.checkTokens(memberships, request.MembershipCount, "memberships"),
			e.checkTokens(replacements, replacementCount, "replaced leaves"))
		if err != nil {
			return err
		}
		memberships.takeTokens(request.MembershipCount)
		if e.store.GetCommandVersion() >= shard.Version3 {
			replacements.takeTokens(replacementCount)
		}
		row.RecentChargeIds = append(row.RecentChargeIds[max(0, len(row.RecentChargeIds)+1-maxRecentCharges):], chargeID)
		e.setRow(tableQuota, nil, row)
	}
	e.result.Charge = &servicepb.ChargeResponse{Inviter: &servicepb.Inviter{
		User: e.user, SlotLimit: memberships.limit / slotLimitDivisor, Organizations: []string{GetOrganization(e.Account)},
	}}
	return nil
}

// chargeCreation does nothing for other joins, or for a command of format version 1, which has no defaults.
func (t *transaction) chargeCreation(joins []*servicepb.PrepareJoin, defaults *servicepb.Quota) error {
	if len(joins) != 1 || joins[0].CreatorTag == 0 || defaults == nil {
		return nil
	}
	request := &servicepb.ChargeRequest{MembershipCount: CreationCost, ChargeId: joins[0].Attempt.GroupId}
	return t.editAccount(joins[0].Attempt.User).chargeLeaves(request, defaults)
}

// refillQuotas returns what a revoked device may have spent, at most once in a quotaPeriod.
func (e *editor) refillQuotas() {
	row, bytes, memberships := e.loadQuota(nil)
	sinceRefill := time.UnixMilli(e.unixMs).Sub(time.UnixMilli(row.RefilledUnixMs)).Abs()
	if sinceRefill >= quotaPeriod && bytes.getRefillTime()+memberships.getRefillTime() > 0 {
		row.BytesFullUnixNs, row.MembershipsFullUnixNs, row.RefilledUnixMs = 0, 0, e.unixMs
		e.setRow(tableQuota, nil, row)
	}
}

// setQuota fills the bucket of each limit that request sets.
func (e *editor) setQuota(request *servicepb.SetQuotaRequest, defaults *servicepb.Quota) error {
	if err := checkAccountExists(e.Account, e.user); err != nil {
		return err
	}
	row, _, _ := e.loadQuota(defaults)
	if request.BytesPerDay != nil {
		row.BytesPerDay, row.BytesFullUnixNs = *request.BytesPerDay, 0
	}
	if request.MembershipsPerDay != nil {
		row.MembershipsPerDay, row.MembershipsFullUnixNs, row.ReplacementsFullUnixNs = *request.MembershipsPerDay, 0, 0
	}
	e.setRow(tableQuota, nil, row)
	_, bytes, memberships := e.loadQuota(defaults)
	e.result.Quota = &servicepb.QuotaStatus{
		Limit:     &servicepb.Quota{BytesPerDay: bytes.limit, MembershipsPerDay: memberships.limit},
		Available: &servicepb.Quota{BytesPerDay: bytes.countTokens(), MembershipsPerDay: memberships.countTokens()},
	}
	return nil
}
