package accountservice

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/account"
	"korvel.example/korvel/internal/account/accountpb"
	"korvel.example/korvel/internal/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// One user may claim claimBurst KeyPackages of another at once, then claimsPerSecond.
const (
	claimBurst      = 4096
	claimsPerSecond = 20
	maxClaimPairs   = 1 << 15
)

type claimPair struct{ claimer, target string }

// claimLimiter holds a token bucket for each recently active pair of users.
type claimLimiter struct {
	buckets *lru.Cache[claimPair, *rate.Limiter]
}

func newClaimLimiter() *claimLimiter {
	buckets, _ := lru.New[claimPair, *rate.Limiter](maxClaimPairs) // Fails only for a size below 1.
	return &claimLimiter{buckets}
}

func (l *claimLimiter) takeToken(pair claimPair, now time.Time) error {
	bucket, found := l.buckets.Get(pair)
	if !found {
		bucket = rate.NewLimiter(claimsPerSecond, claimBurst)
		l.buckets.ContainsOrAdd(pair, bucket)
	}
	if bucket.AllowN(now, 1) {
		return nil
	}
	err := korvelv1.Errorf(korvelv1.Error_OVERLOADED, "claims of user %q exceed %d per second after a burst of %d", pair.target, claimsPerSecond, claimBurst)
	err.RetryAfterMs = 1000
	return err
}

func (c deviceCall) claimKeyPackage(request *korvelv1.ClaimKeyPackageRequest) (*korvelv1.Response, error) {
	if err := account.CheckClaim(request); err != nil {
		return nil, err
	}
	if err := c.claims.takeToken(claimPair{c.caller.User, request.User}, time.Now()); err != nil {
		return nil, err
	}
	result, err := c.proposeAsCaller(&accountpb.Command{Body: &accountpb.Command_Claim{Claim: request}})
	if err != nil {
		return nil, err
	}
	return &korvelv1.Response{Body: &korvelv1.Response_KeyPackage{KeyPackage: result.Claim}}, nil
}

func (c deviceCall) uploadKeyPackages(request *korvelv1.UploadKeyPackagesRequest) (*korvelv1.Response, error) {
	c.uploadSlots <- struct{}{}
	upload, err := c.admitter.AdmitUpload(c.caller.User, request, time.Now())
	<-c.uploadSlots
	if err == nil {
		_, err = c.proposeAsCaller(&accountpb.Command{Body: &accountpb.Command_Upload{Upload: upload}})
	}
	return &korvelv1.Response{}, err
}

func (c deviceCall) countKeyPackages() (*korvelv1.Response, error) {
	return readAuthorized(c, func(_ shard.Reader, state *accountpb.Account) (*korvelv1.Response, error) {
		head := account.BuildHead(state, time.Now().UnixMilli())
		count := &korvelv1.CountKeyPackagesResponse{AvailableCount: head.KeyPackageCount, HasLastResort: head.HasLastResort}
		return &korvelv1.Response{Body: &korvelv1.Response_KeyPackageCount{KeyPackageCount: count}}, nil
	})
}
