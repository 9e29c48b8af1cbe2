package account

import (
	"cmp"
	"errors"
	"math"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Limits of the fields of requests.
const (
	claimIDBytes          = 16
	maxSmallRequestBytes  = 1 << 10
	maxKeyPackageBytes    = 4 << 10
	maxKeyPackageLifetime = 366 * 24 * time.Hour
	maxUploadBytes        = 256 << 10
	// maxHandshakeBytes bounds an inner commit, GroupInfo or tree. It exceeds MaxDevices leaves of
	// maxKeyPackageBytes, so no device can inflate the tree until its siblings' commits are refused.
	maxHandshakeBytes    = 256 << 10
	maxInnerMessageBytes = 8 << 20
	// maxLinkBytes bounds a Welcome and its link data together.
	maxLinkBytes = 24 << 20
)

// CredentialIssuer is implemented by *credential.Issuer.
type CredentialIssuer interface {
	Issue(credential.Credential) (*credential.Credential, error)
	SignErasureNotice(user string, device credential.DeviceID) ([]byte, error)
}

// CredentialVerifier is implemented by *credential.KeySet.
type CredentialVerifier interface {
	VerifyLeaf(identity, leafSignatureKey []byte) (*credential.Credential, error)
	IsDistrusted(identity []byte) bool
	CountDistrustedKeys() int
}

// Admitter turns requests into commands. It does all their public-key work, so that Apply does none.
// Its errors are of type *korvelv1.Error.
type Admitter struct {
	Issuer CredentialIssuer
	KeySet CredentialVerifier
}

func newInvalidError(format string, arguments ...any) error {
	return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, format, arguments...)
}

func checkSize(field string, size, limit int) error {
	if size > limit {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "%s has size %d, the limit is %d", field, size, limit)
	}
	return nil
}

func checkName(field, name string) error {
	if err := checkSize(field, len(name), korvelv1.MaxNameBytes); err != nil {
		return err
	}
	if !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return newInvalidError("%s %q contains invalid UTF-8 or a control character", field, name)
	}
	return nil
}

// CheckUser returns an error unless user is a valid user name.
func CheckUser(user string) error {
	if user == "" {
		return newInvalidError("user is empty")
	}
	return checkName("user", user)
}

// CheckClaim validates the fields of a claim.
func CheckClaim(request *korvelv1.ClaimKeyPackageRequest) error {
	if len(request.ClaimId) != claimIDBytes {
		return newInvalidError("claim_id has %d bytes, expected %d", len(request.ClaimId), claimIDBytes)
	}
	return cmp.Or(CheckUser(request.User), checkSize("request", request.SizeVT(), maxSmallRequestBytes))
}

// CheckInnerMessage validates the size of an opaque message to the siblings.
func CheckInnerMessage(request *korvelv1.InnerMessageRequest) error {
	return checkSize("message", request.SizeVT(), maxInnerMessageBytes)
}

func parseKeyPackage(config *mls.Config, data []byte) (*mls.KeyPackage, error) {
	if err := checkSize("key_package", len(data), maxKeyPackageBytes); err != nil {
		return nil, err
	}
	keyPackage, err := mls.ParseKeyPackage(data)
	if err != nil {
		return nil, newInvalidError("key_package: %v", err)
	}
	if err := checkSuite(keyPackage.Suite); err != nil {
		return nil, err
	}
	if err := mls.VerifyKeyPackage(config, keyPackage); err != nil {
		return nil, newInvalidError("key_package: %v", err)
	}
	return keyPackage, nil
}

func checkSuite(suite *ciphersuite.Suite) error {
	if expected := ciphersuite.Default(); suite != expected {
		return newInvalidError("cipher suite is %d, expected %d", suite.ID(), expected.ID())
	}
	return nil
}

// AdmitUpload verifies the KeyPackages of user.
func (a *Admitter) AdmitUpload(user string, request *korvelv1.UploadKeyPackagesRequest, now time.Time) (*accountpb.Upload, error) {
	if request.Replacement != nil {
		return a.admitReplacement(user, request, now)
	} else if len(request.KeyPackages) == 0 {
		return nil, newInvalidError("key_packages is empty")
	}
	err := cmp.Or(checkSize("key_packages", len(request.KeyPackages), korvelv1.MaxKeyPackagesPerUpload),
		checkSize("upload", len(request.Upload), maxUploadBytes))
	if err != nil {
		return nil, err
	}
	upload := &accountpb.Upload{Upload: request.Upload, RevocationCount: math.MaxUint64, ReplacesPool: request.ReplacesPool}
	seenRefs, hasLastResort := map[string]bool{}, false
	for index, data := range request.KeyPackages {
		entry, revocationCount, err := a.admitKeyPackage(user, data, false, now)
		if err != nil {
			return nil, err
		}
		if seenRefs[string(entry.Ref)] || hasLastResort && entry.Row.LastResort {
			return nil, newInvalidError("key_packages[%d] is a duplicate or a second last-resort package", index)
		}
		seenRefs[string(entry.Ref)], hasLastResort = true, hasLastResort || entry.Row.LastResort
		upload.Entries, upload.RevocationCount = append(upload.Entries, entry), min(upload.RevocationCount, revocationCount)
	}
	return upload, nil
}

func (a *Admitter) admitKeyPackage(
	user string, data []byte, isReplacement bool, now time.Time,
) (entry *accountpb.Upload_Entry, revocationCount uint64, err error) {
	keyPackage, err := parseKeyPackage(&mls.Config{Now: func() time.Time { return now }}, data)
	if err != nil {
		return nil, 0, err
	}
	leaf := keyPackage.Leaf
	issued, err := a.KeySet.VerifyLeaf(leaf.Credential.Identity, leaf.SignatureKey)
	if refusal, found := errors.AsType[*korvelv1.Error](err); found {
		return nil, 0, refusal
	}
	switch {
	case err != nil:
		return nil, 0, newInvalidError("key_package: %v", err)
	case issued.User != user:
		return nil, 0, newInvalidError("key_package has the credential of user %q, expected %q", issued.User, user)
	case virtualclient.IsReplacement(keyPackage) != isReplacement:
		return nil, 0, newInvalidError("key_package is marked as a replacement: %t, expected %t", !isReplacement, isReplacement)
	case leaf.Lifetime.NotAfter > uint64(now.Add(maxKeyPackageLifetime).Unix()):
		return nil, 0, newInvalidError("key_package has not_after %d, more than %s from now", leaf.Lifetime.NotAfter, maxKeyPackageLifetime)
	case leaf.Lifetime.NotAfter-leaf.Lifetime.NotBefore > uint64(korvelv1.MaxKeyPackageLifetime.Seconds()):
		return nil, 0, newInvalidError("key_package has not_before %d, more than %s before not_after",
			leaf.Lifetime.NotBefore, korvelv1.MaxKeyPackageLifetime)
	}
	row := &accountpb.KeyPackageRow{
		KeyPackage: data, LastResort: keyPackage.IsLastResort(), ExpiryUnixMs: int64(leaf.Lifetime.NotAfter+1) * 1000,
		CredentialEpoch: issued.Epoch,
	}
	return &accountpb.Upload_Entry{Ref: keyPackage.Ref(), Row: row}, issued.RevocationCount, nil
}
