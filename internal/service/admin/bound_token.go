package admin

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/admin/devicelist"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// A gateway sees each token that passes through it. The nonce of a bound token names a key of the client, and the token
// then changes nothing without that key's signature of the request. See journal/bound-tokens.md.

const (
	boundNoncePrefix = "korvel-key-"
	// seedSeparator occurs in no JWT.
	seedSeparator            = "~"
	signedRequestMetadataKey = "korvel-request-bin"
	signedRequestLabel       = "korvel administrator's request "
)

func formatBoundNonce(key ed25519.PrivateKey) string {
	return boundNoncePrefix + base64.RawURLEncoding.EncodeToString(key.Public().(ed25519.PublicKey))
}

// ObtainBoundToken calls signIn with the nonce of a new key, and returns the ID token followed by the private key.
// A client that cannot sign may send all of that as its bearer token.
func ObtainBoundToken(ctx context.Context, signIn func(ctx context.Context, nonce string) (string, error)) (string, error) {
	_, key, _ := ed25519.GenerateKey(nil) // The default reader does not fail.
	idToken, err := signIn(ctx, formatBoundNonce(key))
	if err != nil {
		return "", err
	}
	return idToken + seedSeparator + base64.RawURLEncoding.EncodeToString(key.Seed()), nil
}

// splitToken returns a nil key unless token is from ObtainBoundToken.
func splitToken(token string) (idToken string, key ed25519.PrivateKey) {
	idToken, encodedSeed, _ := strings.Cut(token, seedSeparator)
	if seed, err := base64.RawURLEncoding.DecodeString(encodedSeed); err == nil && len(seed) == ed25519.SeedSize {
		key = ed25519.NewKeyFromSeed(seed)
	}
	return idToken, key
}

// AttachSignedRequest is AttachToken for the one call with request. It sends a signature instead of a bound token's key.
func AttachSignedRequest(ctx context.Context, token string, request proto.Message) (context.Context, error) {
	idToken, key := splitToken(token)
	ctx = AttachToken(ctx, idToken)
	if key != nil && korvelgrpc.HasList(request) {
		request = computeRequestDigest(request)
	}
	if key == nil || proto.Size(request) > maxRequestBytes { // The service refuses such a request by its size.
		return ctx, nil
	}
	wrapped, err := anypb.New(request)
	if err != nil {
		return nil, err
	}
	encoded, err := proto.Marshal(wrapped)
	signature := ed25519.Sign(key, slices.Concat([]byte(signedRequestLabel), encoded))
	return metadata.AppendToOutgoingContext(ctx, signedRequestMetadataKey, string(slices.Concat(signature, encoded))), err
}

// computeRequestDigest returns what is signed in place of a request that is too large for metadata.
func computeRequestDigest(request proto.Message) *korvelv1.RequestDigest {
	encoded, _ := request.(interface{ MarshalVT() ([]byte, error) }).MarshalVT() // It has no failing case.
	digest := sha256.Sum256(slices.Concat([]byte(proto.MessageName(request)), []byte{0}, encoded))
	return &korvelv1.RequestDigest{Sha256: digest[:]}
}

// readSignedRequest returns the request that the key in nonce has signed. It returns nil if the token needs no
// signature, because it is not bound or proof has its private key.
func readSignedRequest(nonce string, proof *servicepb.AdministratorProof) (proto.Message, error) {
	encodedKey, isBound := strings.CutPrefix(nonce, boundNoncePrefix)
	if _, key := splitToken(proof.IdToken); !isBound || key != nil && formatBoundNonce(key) == nonce {
		return nil, nil
	}
	key, err := base64.RawURLEncoding.DecodeString(encodedKey)
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("claim nonce has no Ed25519 key after %q", boundNoncePrefix)
	}
	split := min(len(proof.SignedRequest), ed25519.SignatureSize)
	signature, encoded := proof.SignedRequest[:split], proof.SignedRequest[split:]
	if !ed25519.Verify(key, slices.Concat([]byte(signedRequestLabel), encoded), signature) {
		return nil, errors.New("it has no signature by the key in the token's nonce")
	}
	wrapped := &anypb.Any{}
	if err := proto.Unmarshal(encoded, wrapped); err != nil {
		return nil, err
	}
	return wrapped.UnmarshalNew()
}

// checkTokenBinding takes a request that needs a recent sign-in, and returns a gRPC status error.
func checkTokenBinding(identity *signin.Identity, proof *servicepb.AdministratorProof, request sizedRequest) error {
	if body, _ := request.(*korvelv1.Request); body.GetRequestErasure() != nil {
		return checkErasureNonce(identity, request)
	} else if !strings.HasPrefix(identity.Nonce, boundNoncePrefix) && !strings.HasPrefix(identity.Nonce, korvelv1.DirectNoncePrefix) {
		// A gateway may have seen it: in a read, or when the administrator has linked or revoked an own device.
		return status.Errorf(codes.Unauthenticated, "%s: claim nonce must start with %q and a key, or with %q if only data nodes get the token",
			staleSignInPrefix, boundNoncePrefix, korvelv1.DirectNoncePrefix)
	}
	signed, err := readSignedRequest(identity.Nonce, proof)
	if err == nil && signed != nil && !coversRequest(signed, request) {
		err = fmt.Errorf("the signed %s is another request", proto.MessageName(signed))
	} else if approval, isApproval := signed.(*korvelv1.ApproveAccountRecoveryRequest); isApproval && approval.RequestedUnixMs == 0 {
		err = errors.New("the signed approval has no requested_unix_ms")
	}
	if err != nil {
		return status.Errorf(codes.Unauthenticated, "metadata %s: %v", signedRequestMetadataKey, err)
	}
	return nil
}

// checkSignedTarget repeats, for the account's shard, a gateway's resolution of the user and the device in a signed request.
// It follows checkTokenBinding.
func checkSignedTarget(ctx context.Context, router shard.Router, identity *signin.Identity, input *servicepb.DeviceRequest) error {
	signed, _ := readSignedRequest(identity.Nonce, input.AdministratorProof)
	if erasure := input.Request.GetRequestErasure(); erasure != nil {
		signed = erasure
	}
	if request, isSelecting := signed.(selectingRequest); isSelecting && request.GetSelector() != "" {
		target := buildTarget(request)
		target.User = input.Caller.User
		return accountservice.CheckSelections(ctx, router, identity.Organization, []*korvelv1.DeviceReference{target},
			devicelist.NewReselector(input.Request))
	}
	request, isSigned := signed.(interface{ GetUser() string })
	if !isSigned {
		return nil
	}
	user, err := accountservice.ResolveUser(ctx, router, identity.Organization, request.GetUser(), false)
	if korvelv1.GetErrorCode(err) == korvelv1.Error_NOT_FOUND { // The account decides: a restore may have lost its organization.
		user, err = request.GetUser(), nil
	}
	if err == nil && user != input.Caller.User {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "the signed request is for user %q, not %q", user, input.Caller.User)
	}
	return err
}

// coversRequest reports whether Server turns signed into request. checkSignedTarget compares the account.
func coversRequest(signed proto.Message, request sizedRequest) bool {
	body, _ := request.(*korvelv1.Request)
	switch signed := signed.(type) {
	case *korvelv1.RevokeDeviceRequest:
		return body.GetRevoke() != nil && bytes.Equal(signed.DeviceKey, body.GetRevoke().DeviceKey)
	case *korvelv1.RequestDigest:
		return korvelgrpc.HasList(request) && proto.Equal(signed, computeRequestDigest(request.(proto.Message)))
	case *korvelv1.DecideReviewRequest:
		return proto.Equal(signed, body.GetDecideReview())
	case *korvelv1.UndoMembershipChangesRequest:
		return proto.Equal(signed, body.GetUndoMembershipChanges())
	case *korvelv1.ApproveAccountRecoveryRequest:
		if fingerprint := body.GetApproveRecovery().GetKeyFingerprint(); len(fingerprint) == korvelv1.KeyFingerprintBytes {
			return signed.RequestedUnixMs == body.GetApproveRecovery().RequestedUnixMs &&
				strings.HasPrefix(korvelv1.NormaliseCode(signed.RecoveryCode), korvelv1.FormatLinkCode(fingerprint))
		}
		approval, _ := request.(*korvelv1.ApproveAccountRecoveryRequest)
		return proto.Equal(signed, approval)
	case *korvelv1.DeactivateAccountRequest:
		deactivation, isDeactivation := request.(*korvelv1.DeactivateAccountRequest) // It is nil on the shard.
		return isDeactivation && (deactivation == nil || signed.User == deactivation.User)
	}
	return false
}
