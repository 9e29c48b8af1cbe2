package accountservice

import (
	"errors"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// One user may claim claimBurst KeyPackages of another at once, then claimsPerSecond.
const (
	claimBurst      = 4096
	claimsPerSecond = 20
)

// uploadRetryDelayMs tells a claimer that the user has a connected device, which is about to upload.
const uploadRetryDelayMs = 200

// anyName is the target of the claims whose user must be looked up.
const anyName = "*"

type claimPair struct{ claimer, target string }

// claimLimiter holds a token bucket for each recently active pair of users.
type claimLimiter struct{ *limiterCache[claimPair] }

func newClaimLimiter() claimLimiter {
	return claimLimiter{newLimiterCache[claimPair](claimsPerSecond, claimBurst)}
}

func (l claimLimiter) takeToken(pair claimPair, now time.Time) error {
	if l.takeTokens(pair, 1, now) {
		return nil
	}
	err := korvelv1.Errorf(korvelv1.Error_OVERLOADED, "claims of user %q exceed %d per second after a burst of %d",
		pair.target, claimsPerSecond, claimBurst)
	err.RetryAfterMs = 1000
	return err
}

func (c deviceCall) claimKeyPackage(request *korvelv1.ClaimKeyPackageRequest) (*korvelv1.Response, error) {
	if err := account.CheckClaim(request); err != nil {
		return nil, err
	}
	user, err := c.resolveClaimedUser(request)
	if err != nil {
		return nil, err
	} else if user != request.User {
		return c.forwardClaim(user, request.ClaimId)
	}
	if err := c.claims.takeToken(claimPair{c.caller.User, request.User}, time.Now()); err != nil {
		return nil, err
	}
	result, err := c.claimIssuedKeyPackage(request)
	if refusal, _ := errors.AsType[*korvelv1.Error](err); refusal.GetCode() == korvelv1.Error_NO_KEY_PACKAGE &&
		c.config.IsOnline(c.replica.ShardID(), request.User) {
		refusal.RetryAfterMs = uploadRetryDelayMs
	}
	if err != nil {
		return nil, err
	}
	return &korvelv1.Response{Body: &korvelv1.Response_KeyPackage{KeyPackage: result.Claim}}, nil
}

// resolveClaimedUser returns the ID of the user whom request means. A user of an organization that the caller
// cannot reach takes the same steps as an unknown one.
func (c deviceCall) resolveClaimedUser(request *korvelv1.ClaimKeyPackageRequest) (string, error) {
	organizations := c.config.Partners.ListReachable(c.caller.Organization)
	entry, err := c.readDirectoryEntry(request.User)
	if err != nil {
		return "", err
	} else if request.MinCredentialEpoch > 0 {
		return request.User, c.checkReachable(request.User, entry, organizations)
	} else if entry != nil && entry.Organization == c.caller.Organization && account.HoldsName(entry, request.User) {
		return request.User, nil
	}
	// All of a claimer's lookups share one bucket, because each calls every account shard.
	if err := c.claims.takeToken(claimPair{c.caller.User, anyName}, time.Now()); err != nil {
		return "", err
	}
	entries, err := lookUpInAllShards(c.ctx, c.router, &servicepb.LookupRequest{Name: request.User})
	if err != nil {
		return "", err
	}
	return account.SelectNamedUser(entries, request.User, organizations)
}

// checkReachable reads entry again before a refusal, because it may be stale.
func (c deviceCall) checkReachable(user string, entry *servicepb.DirectoryEntry, organizations []string) error {
	isReachable := func(entry *servicepb.DirectoryEntry) bool {
		return entry != nil && slices.Contains(organizations, entry.Organization)
	}
	if isReachable(entry) {
		return nil
	}
	current, err := c.lookUpAccounts(c.ctx, &servicepb.LookupRequest{User: user})
	if err == nil && !slices.ContainsFunc(current.Entries, isReachable) {
		return account.NewNoAccountError(user)
	}
	return err
}

func (c deviceCall) forwardClaim(user string, claimID []byte) (*korvelv1.Response, error) {
	// Credential epochs start at 1, so this excludes no KeyPackage.
	claim := &korvelv1.ClaimKeyPackageRequest{User: user, ClaimId: claimID, MinCredentialEpoch: 1}
	request := &korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{ClaimKeyPackage: claim}}
	id := servicepb.LocateAccount(c.router.Layout(), user)
	response, err := servicepb.ServeDevice.Call(c.ctx, c.router, id, &servicepb.DeviceRequest{Caller: c.caller, Request: request})
	if errors.Is(err, shard.ErrNotApplied) {
		return nil, newShardError(id, err)
	} else if err != nil {
		return nil, korvelv1.Errorf(korvelv1.Error_OUTCOME_UNKNOWN, "shard %s has not confirmed the claim: %v", id, err)
	} else if claimed := response.GetKeyPackage(); claimed != nil {
		claimed.User = user
	}
	response.LogReceipt = nil // The caller has presented none to that shard.
	return response, nil
}

func (c deviceCall) uploadKeyPackages(request *korvelv1.UploadKeyPackagesRequest) (*korvelv1.Response, error) {
	var upload *accountpb.Upload
	err := c.runInSlot(c.uploadSlots, func() (err error) {
		upload, err = c.admitter.AdmitUpload(c.caller.User, request, c.config.ObtainTime())
		return err
	})
	if err == nil {
		err = c.checkUploadedCredentials(c.ctx, upload)
	}
	if err == nil && len(request.Upload) > 0 {
		err = c.checkUploadOrigin(request.Upload)
	}
	if err == nil {
		_, err = c.proposeAsCaller(&accountpb.Command{Body: &accountpb.Command_Upload{Upload: upload}})
	}
	return &korvelv1.Response{}, err
}

// checkUploadOrigin passes the retry of a logged upload, whose derivation epoch may have ended.
func (c deviceCall) checkUploadOrigin(upload []byte) error {
	snapshot, err := readAuthorized(c, func(reader shard.Reader, _ *accountpb.Account) (*account.InnerSnapshot, error) {
		if account.HasUploadRecord(reader, c.caller.User, upload) {
			return nil, nil
		}
		return account.ReadInnerSnapshot(reader, c.caller), nil
	})
	if snapshot == nil || err != nil {
		return err
	}
	return snapshot.CheckUploadOrigin(upload)
}

func (c deviceCall) countKeyPackages() (*korvelv1.Response, error) {
	return readAuthorized(c, func(_ shard.Reader, state *accountpb.Account) (*korvelv1.Response, error) {
		head := account.BuildHead(state, c.readUnixMs())
		count := &korvelv1.CountKeyPackagesResponse{
			AvailableCount: head.KeyPackageCount, HasLastResort: head.HasLastResort,
			IsLastResortShortLived: head.IsLastResortShortLived,
		}
		return &korvelv1.Response{Body: &korvelv1.Response_KeyPackageCount{KeyPackageCount: count}}, nil
	})
}
