package account

import (
	"cmp"
	"crypto/ed25519"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An account stores one Replacement, from its upload until the revocation is done or the next one is recorded. Groups
// use it without a PrepareJoin, because it only replaces leaves that the index lists. See journal/replacement.md.

// admitReplacement verifies the KeyPackage. Only members can verify an endorsement, against their tree.
func (a *Admitter) admitReplacement(
	user string, request *korvelv1.UploadKeyPackagesRequest, now time.Time,
) (*accountpb.Upload, error) {
	replacement := request.Replacement
	if len(request.KeyPackages) > 0 {
		return nil, newInvalidError("key_packages has %d elements, expected none with a replacement", len(request.KeyPackages))
	}
	err := cmp.Or(checkSize("endorsements", len(replacement.Endorsements), korvelv1.MaxEndorsements),
		checkSize("upload", len(request.Upload), maxSmallRequestBytes))
	if err != nil {
		return nil, err
	}
	stored := &korvelv1.Replacement{KeyPackage: replacement.KeyPackage}
	for index, endorsement := range replacement.Endorsements {
		key, signature := endorsement.SignatureKey, endorsement.Signature
		if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
			return nil, newInvalidError("endorsements[%d] has a key of %d and a signature of %d bytes, expected %d and %d",
				index, len(key), len(signature), ed25519.PublicKeySize, ed25519.SignatureSize)
		}
		stored.Endorsements = append(stored.Endorsements, &korvelv1.Endorsement{SignatureKey: key, Signature: signature})
	}
	entry, revocationCount, err := a.admitKeyPackage(user, replacement.KeyPackage, true, now)
	if err != nil {
		return nil, err
	}
	entry.Row.KeyPackage = nil
	return &accountpb.Upload{
		Upload: request.Upload, RevocationCount: revocationCount, Entries: []*accountpb.Upload_Entry{entry}, Replacement: stored,
	}, nil
}

// storeReplacement keeps an earlier Replacement. It is then offered again, for the sibling that has just connected.
func (e *editor) storeReplacement(upload *accountpb.Upload) {
	if !e.mayHaveLeafBelow(e.RevocationCount) {
		return
	}
	e.isModified, e.change.HasReplacement = true, true
	if e.hasRow(tableReplacement, nil) {
		return
	}
	e.setRow(tableReplacement, nil, upload.Replacement)
	e.ReplacementCount = e.RevocationCount
	e.appendRecord(&korvelv1.AccountRecord{Kind: korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD, Body: upload.Upload})
}

func (e *editor) mayHaveLeafBelow(revocationCount uint64) bool {
	return CountBelow(e.Leaves, revocationCount)+CountBelow(e.Intents, revocationCount) > 0
}

// voidReplacement is called when the revocation count has risen. A group shard that was offered the Replacement
// accepts it until the new seal, so that counts as an open join attempt on each shard (P2).
func (e *editor) voidReplacement() {
	if e.mayHaveLeafBelow(e.ReplacementCount) {
		e.VoidingCount = e.RevocationCount
	}
}

// BuildOffers returns the request for each group shard in which the stored Replacement of user can replace a leaf.
func BuildOffers(reader shard.Reader, user string, layout shard.Layout) map[shard.ID]*servicepb.OfferRequest {
	replacement := getRow[korvelv1.Replacement](reader, tableReplacement.buildUserKey(user, nil))
	if replacement == nil {
		return nil
	}
	count, offers := GetAccount(reader, user).GetReplacementCount(), map[shard.ID]*servicepb.OfferRequest{}
	for _, membership := range ListStaleLeaves(reader, user, count) {
		id := servicepb.LocateGroup(layout, membership.GroupId)
		if offers[id] == nil {
			offers[id] = &servicepb.OfferRequest{User: user, RevocationCount: count, Replacement: replacement}
		}
		offers[id].GroupIds = append(offers[id].GroupIds, membership.GroupId)
	}
	return offers
}
