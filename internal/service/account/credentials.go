package account

import (
	"bytes"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An account remembers the credentials that it has issued. Those from before cluster version 4 are only in its log.

func (e *editor) recordCredential(encoded []byte) {
	var marker []byte
	if issued, err := credential.Parse(encoded); err == nil && e.store.GetCommandVersion() >= shard.Version4 {
		e.store.Set(tableCredential.buildUserKey(e.user, issued.SigningKey), computeDigest(encoded))
		marker = []byte{1}
	}
	e.store.Set(tableEpochID.buildUserKey(e.user, e.EpochId), marker)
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
	_, isKnown := reader.Get(tableCredential.buildUserKey(user, key))
	isKnown = isKnown || bytes.Equal(getDevice(reader, user, deviceKey).GetEscrowKey(), key) ||
		slices.ContainsFunc(listLoggedCredentials(reader, user), func(issued *credential.Credential) bool {
			return bytes.Equal(issued.SigningKey, key) || bytes.Equal(issued.EscrowKey, key)
		})
	if isKnown {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "signing_key %x already has a credential", key)
	}
	return nil
}
