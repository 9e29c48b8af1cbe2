package account

import (
	"bytes"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An account remembers the credentials that it has issued. Those from before cluster version 4 are only in its log.

func buildSigningKeyPrefix(user string, signingKey []byte) []byte {
	return tableCredential.buildUserKey(user, computeDigest(signingKey))
}

func buildCredentialKey(issued *credential.Credential) []byte {
	return append(buildSigningKeyPrefix(issued.User, issued.SigningKey), computeDigest(issued.Marshal())...)
}

// recordCredential takes an empty credential too.
func (e *editor) recordCredential(encoded []byte) (isRecorded bool) {
	issued, err := credential.Parse(encoded)
	if err != nil || e.store.GetCommandVersion() < shard.Version4 {
		return false
	}
	e.store.Set(buildCredentialKey(issued), nil)
	e.store.Set(tableEpochID.buildUserKey(e.user, issued.EpochID), []byte{1})
	return true
}

// JudgeCredential compares encoded with the credentials that the account of its user has issued.
func JudgeCredential(reader shard.Reader, encoded []byte) servicepb.CredentialVerdicts_Verdict {
	claimed, err := credential.Parse(encoded)
	if err != nil {
		return servicepb.CredentialVerdicts_FORGED
	} else if _, found := reader.Get(buildCredentialKey(claimed)); found {
		return servicepb.CredentialVerdicts_ISSUED
	}
	marker, isCertified := reader.Get(tableEpochID.buildUserKey(claimed.User, claimed.EpochID))
	if !isCertified && korvelv1.GetIncarnation(claimed.Epoch) < GetShardState(reader).RollbackIncarnation {
		return servicepb.CredentialVerdicts_UNVERIFIABLE
	} else if !isCertified || len(marker) > 0 {
		return servicepb.CredentialVerdicts_FORGED
	}
	logged := listLoggedCredentials(reader, claimed.User)
	index := slices.IndexFunc(logged, func(issued *credential.Credential) bool { return bytes.Equal(issued.EpochID, claimed.EpochID) })
	if index >= 0 && bytes.Equal(logged[index].Marshal(), encoded) {
		return servicepb.CredentialVerdicts_ISSUED
	} else if index < 0 && claimed.Epoch <= GetAccount(reader, claimed.User).GetCredentialEpoch() &&
		(len(logged) == 0 || claimed.Epoch < logged[0].Epoch) {
		return servicepb.CredentialVerdicts_UNVERIFIABLE
	}
	return servicepb.CredentialVerdicts_FORGED
}

// CredentialFilter finds the KeyPackages with a credential of a distrusted key that the account has no record of.
type CredentialFilter struct {
	Reader shard.Reader
	KeySet CredentialVerifier
	// verdicts is indexed by credential, since a pool shares one or two.
	verdicts map[string]servicepb.CredentialVerdicts_Verdict
}

// JudgeKeyPackage returns ISSUED for a credential of a trusted key.
func (f *CredentialFilter) JudgeKeyPackage(encoded []byte) servicepb.CredentialVerdicts_Verdict {
	keyPackage, err := mls.ParseKeyPackage(encoded)
	if err != nil || !f.KeySet.IsDistrusted(keyPackage.Leaf.Credential.Identity) {
		return servicepb.CredentialVerdicts_ISSUED
	}
	identity := keyPackage.Leaf.Credential.Identity
	verdict, found := f.verdicts[string(identity)]
	if !found {
		if verdict = JudgeCredential(f.Reader, identity); f.verdicts == nil {
			f.verdicts = map[string]servicepb.CredentialVerdicts_Verdict{}
		}
		f.verdicts[string(identity)] = verdict
	}
	return verdict
}

// ListRefusedKeyPackages returns the references of the stored KeyPackages of user that no group accepts.
func (f *CredentialFilter) ListRefusedKeyPackages(user string) (refs [][]byte) {
	prefix := tableKeyPackage.buildUserKey(user, nil)
	keyPackages := map[string][]byte{}
	f.Reader.Scan(prefix, shard.ComputePrefixEnd(prefix), func(key, value []byte) bool {
		keyPackages[string(key[len(prefix):])] = decodeRow[accountpb.KeyPackageRow](value).KeyPackage
		return true
	})
	for ref, keyPackage := range keyPackages {
		if f.JudgeKeyPackage(keyPackage) != servicepb.CredentialVerdicts_ISSUED {
			refs = append(refs, []byte(ref))
		}
	}
	return refs
}

func (e *editor) deleteKeyPackages(refs [][]byte) {
	for _, ref := range refs {
		if row := e.getKeyPackage(ref); row != nil {
			e.deleteRow(tableKeyPackage, ref)
			e.deleteRow(tableClaim, row.ClaimDigest)
			e.markVisibleChange()
		}
		if bytes.Equal(ref, e.LastResortRef) {
			e.LastResortRef, e.LastResortExpiryUnixMs = nil, 0
		}
	}
	e.dropDeletedPoolHeads()
}

// listLoggedCredentials returns the credentials in the log of user, oldest first.
func listLoggedCredentials(reader shard.Reader, user string) (logged []*credential.Credential) {
	scanRows(reader, tableRecord.buildUserKey(user, nil), nil, func(record *korvelv1.AccountRecord) bool {
		if issued, err := credential.Parse(record.Credential); err == nil {
			logged = append(logged, issued)
		}
		return true
	})
	return logged
}

// IsCredentialRequestSigned reports whether groupInfo claims to cover its request. Admission verifies that.
func IsCredentialRequestSigned(groupInfo []byte) bool {
	info, err := mls.ParseGroupInfo(groupInfo)
	if err != nil {
		return false
	}
	_, found := info.Extensions.Find(korvelv1.CredentialRequestExtension)
	return found
}

// CheckEndorsedRequest is for a request that IsCredentialRequestSigned does not cover. The SDK of 0.3.0 endorses the
// signing key of each inner commit with its device key. A key that the account knows already is a replay, and a revoked
// device may hold it.
func CheckEndorsedRequest(reader shard.Reader, user string, deviceKey []byte, request *korvelv1.CredentialRequest) error {
	key := request.GetSigningKey()
	if endorsed := korvelv1.VerifyKeyEndorsement(deviceKey, request.GetEscrowKeyEndorsement()); endorsed == nil || !bytes.Equal(endorsed, key) {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
			"device %x has signed neither credential in group_info nor its signing_key in escrow_key_endorsement", deviceKey)
	}
	prefix, isKnown := buildSigningKeyPrefix(user, key), false
	reader.Scan(prefix, shard.ComputePrefixEnd(prefix), func(_, _ []byte) bool { isKnown = true; return false })
	isKnown = isKnown || bytes.Equal(getDevice(reader, user, deviceKey).GetEscrowKey(), key) ||
		slices.ContainsFunc(listLoggedCredentials(reader, user), func(issued *credential.Credential) bool {
			return bytes.Equal(issued.SigningKey, key) || bytes.Equal(issued.EscrowKey, key)
		})
	if isKnown {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "signing_key %x already has a credential", key)
	}
	return nil
}
