package account

import (
	"bytes"
	"cmp"
	"sort"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// MaxPoolSize bounds the unclaimed KeyPackages of an account.
	MaxPoolSize = 16384
	// maxScannedPoolEntries is the number of unclaimable packages after which a claim uses a binary search.
	maxScannedPoolEntries = 16

	// A last-resort package is reported as missing from maxLastResortAge after its upload, and from
	// lastResortRenewalMargin before its expiry. A user who goes offline thus has most of its lifetime left.
	maxLastResortAge        = 60 * 24 * time.Hour
	lastResortRenewalMargin = 30 * 24 * time.Hour
	// A package with less than minLastResortLifetime is not reported as missing, because its uploader would
	// replace it without end.
	minLastResortLifetime = 300 * 24 * time.Hour
	// replacedLastResortLifetime is how long a commit may use a last-resort package after its
	// replacement. Devices keep its secrets for longer.
	replacedLastResortLifetime = 30 * 24 * time.Hour
	// minClaimedLifetime is the remaining lifetime below which a package is not handed out.
	minClaimedLifetime = 10 * time.Minute
)

func (e *editor) getKeyPackage(ref []byte) *accountpb.KeyPackageRow {
	return getRow[accountpb.KeyPackageRow](e.store, tableKeyPackage.buildUserKey(e.user, ref))
}

// uploadKeyPackages never returns a package to the pool: its row outlives its use until the
// package becomes stale or DeletedExpiryUnixMs covers it. Neither is undone by a clock jump.
func (e *editor) uploadKeyPackages(upload *accountpb.Upload) error {
	if err := cmp.Or(e.checkCaller(), checkCredentialCount(upload.RevocationCount, e.RevocationCount)); err != nil {
		return err
	}
	knownCount := 0
	for _, entry := range upload.Entries {
		if entry.Row.CredentialEpoch < e.MinCredentialEpoch {
			return korvelv1.Errorf(korvelv1.Error_STALE_CREDENTIAL, "KeyPackage %x has a credential from before a restore",
				entry.Ref)
		} else if e.hasRow(tableKeyPackage, entry.Ref) {
			knownCount++
		} else if entry.Row.ExpiryUnixMs <= e.DeletedExpiryUnixMs {
			return korvelv1.Errorf(korvelv1.Error_EXPIRED,
				"KeyPackage %x expires no later than one that the service has deleted as expired", entry.Ref)
		}
	}
	switch poolSize := int(e.PoolEnd - e.PoolStart); {
	case upload.Replacement != nil:
		e.storeReplacement(upload)
		return nil
	case knownCount == len(upload.Entries):
		return nil
	case knownCount > 0:
		return korvelv1.Errorf(korvelv1.Error_ALREADY_EXISTS, "%d of the %d KeyPackages were uploaded before",
			knownCount, len(upload.Entries))
	case upload.ReplacesPool:
		for e.PoolStart < e.PoolEnd {
			e.dropPoolHead()
		}
	case poolSize+len(upload.Entries) > MaxPoolSize:
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "%d unclaimed and %d new KeyPackages exceed the limit of %d",
			poolSize, len(upload.Entries), MaxPoolSize)
	}
	expiry, expiryUnixMs := &accountpb.Expiry{}, int64(0)
	for _, entry := range upload.Entries {
		e.setRow(tableKeyPackage, entry.Ref, entry.Row)
		if entry.Row.LastResort {
			e.replaceLastResort(entry)
			continue
		}
		e.store.Set(tablePool.buildUserKey(e.user, encodeUint64(e.PoolEnd)), entry.Ref)
		e.PoolEnd++
		expiry.KeyPackageRefs, expiryUnixMs = append(expiry.KeyPackageRefs, entry.Ref), max(expiryUnixMs, entry.Row.ExpiryUnixMs)
	}
	if len(expiry.KeyPackageRefs) > 0 {
		e.scheduleExpiry(expiryUnixMs, expiry)
	}
	e.appendRecord(&korvelv1.AccountRecord{Kind: korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD, Body: upload.Upload})
	return nil
}

func (e *editor) replaceLastResort(entry *accountpb.Upload_Entry) {
	if len(e.LastResortRef) > 0 && e.LastResortExpiryUnixMs <= e.DeletedExpiryUnixMs {
		e.deleteRow(tableKeyPackage, e.LastResortRef)
	} else if len(e.LastResortRef) > 0 {
		expiryUnixMs := min(e.LastResortExpiryUnixMs, e.unixMs+replacedLastResortLifetime.Milliseconds())
		e.scheduleExpiry(expiryUnixMs, &accountpb.Expiry{KeyPackageRefs: [][]byte{e.LastResortRef}})
	}
	e.LastResortUploadUnixMs = e.unixMs
	e.LastResortRef, e.LastResortExpiryUnixMs, e.LastResortCredentialEpoch = entry.Ref, entry.Row.ExpiryUnixMs, entry.Row.CredentialEpoch
}

// hasCurrentLastResort requires the newest credential, so that the package can replace any of the
// user's leaves (I3).
func hasCurrentLastResort(account *accountpb.Account, unixMs int64) bool {
	return account.GetLastResortExpiryUnixMs() > unixMs+lastResortRenewalMargin.Milliseconds() &&
		account.LastResortUploadUnixMs > unixMs-maxLastResortAge.Milliseconds() &&
		account.LastResortCredentialEpoch >= account.CredentialEpoch
}

func isLastResortShortLived(account *accountpb.Account) bool {
	return len(account.GetLastResortRef()) > 0 &&
		account.LastResortExpiryUnixMs-account.LastResortUploadUnixMs < minLastResortLifetime.Milliseconds()
}

// claimKeyPackage runs on the claimed user's account. The caller belongs to any account.
func (e *editor) claimKeyPackage(request *korvelv1.ClaimKeyPackageRequest) error {
	if err := checkAccountExists(e.Account, e.user); err != nil {
		return err
	}
	digest := computeDigest(request.ClaimId, []byte(e.caller.User))[:claimIDBytes]
	var row *accountpb.KeyPackageRow
	if ref, isRetry := e.store.Get(tableClaim.buildUserKey(e.user, digest)); isRetry {
		row = e.getKeyPackage(ref)
	} else if ref, row = e.findPoolHead(request.MinCredentialEpoch); row != nil {
		e.dropPoolHead()
		row.ClaimDigest = digest
		e.setRow(tableKeyPackage, ref, row)
		e.store.Set(tableClaim.buildUserKey(e.user, digest), ref)
	} else {
		row = e.getKeyPackage(e.LastResortRef)
	}
	if !e.isClaimable(row) || row.CredentialEpoch < request.MinCredentialEpoch {
		err := korvelv1.Errorf(korvelv1.Error_NO_KEY_PACKAGE, "user %q has no current KeyPackage", e.user)
		err.User = e.user
		return err
	}
	e.result.Claim = &korvelv1.ClaimKeyPackageResponse{KeyPackage: row.KeyPackage, LastResort: row.LastResort}
	return nil
}

func (e *editor) isClaimable(row *accountpb.KeyPackageRow) bool {
	return row.GetExpiryUnixMs() > e.unixMs+minClaimedLifetime.Milliseconds()
}

func (e *editor) getPoolEntry(index uint64) (ref []byte, row *accountpb.KeyPackageRow) {
	ref, _ = e.store.Get(tablePool.buildUserKey(e.user, encodeUint64(index)))
	return ref, e.getKeyPackage(ref)
}

// findPoolHead returns the oldest claimable package and drops the expired ones before it. If there
// is none, or it is below minCredentialEpoch, it writes nothing.
func (e *editor) findPoolHead(minCredentialEpoch uint64) (ref []byte, row *accountpb.KeyPackageRow) {
	index := e.PoolStart
	for ; index < e.PoolEnd; index = e.selectNextPoolIndex(index) {
		if ref, row = e.getPoolEntry(index); e.isClaimable(row) {
			break
		}
	}
	if index == e.PoolEnd || row.CredentialEpoch < minCredentialEpoch {
		return nil, nil
	}
	for e.PoolStart < index {
		e.dropPoolHead()
	}
	return ref, row
}

// selectNextPoolIndex returns the entry to try after the unclaimable one at index. A refused claim drops nothing,
// since the clock may be wrong, so it must not scan the pool. The binary search ends at a claimable entry or at
// PoolEnd. It finds the first claimable one if later uploads expire no earlier, as those of the SDK do.
func (e *editor) selectNextPoolIndex(index uint64) uint64 {
	next := index + 1
	if next-e.PoolStart < maxScannedPoolEntries || e.store.GetCommandVersion() < shard.Version3 {
		return next
	}
	return next + uint64(sort.Search(int(e.PoolEnd-next), func(offset int) bool {
		_, row := e.getPoolEntry(next + uint64(offset))
		return e.isClaimable(row)
	}))
}

func (e *editor) dropPoolHead() {
	e.deleteRow(tablePool, encodeUint64(e.PoolStart))
	e.PoolStart++
	e.markVisibleChange()
}

// deleteExpiredKeyPackages keeps the current last-resort package, which an offline user could not
// replace after a wrong clock is corrected.
func (e *editor) deleteExpiredKeyPackages(refs [][]byte, expiryUnixMs int64) {
	for _, ref := range refs {
		row := e.getKeyPackage(ref)
		if row == nil {
			continue
		}
		e.DeletedExpiryUnixMs, e.isModified = max(e.DeletedExpiryUnixMs, expiryUnixMs), true
		if !bytes.Equal(ref, e.LastResortRef) {
			e.deleteRow(tableKeyPackage, ref)
			e.deleteRow(tableClaim, row.ClaimDigest)
		}
	}
	e.dropDeletedPoolHeads()
}

func (e *editor) dropDeletedPoolHeads() {
	for e.PoolStart < e.PoolEnd {
		if _, row := e.getPoolEntry(e.PoolStart); row != nil {
			break
		}
		e.dropPoolHead()
	}
}

// voidKeyPackages deletes every package: unclaimed, claimed, last resort and the Replacement (P2).
func (e *editor) voidKeyPackages() {
	for _, t := range []table{tableKeyPackage, tablePool, tableClaim} {
		deletePrefix(e.store, t.buildUserKey(e.user, nil))
	}
	e.deleteRow(tableReplacement, nil)
	e.PoolStart, e.LastResortRef, e.LastResortExpiryUnixMs, e.DeletedExpiryUnixMs = e.PoolEnd, nil, 0, 0
}
