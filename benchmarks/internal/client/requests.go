package client

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const (
	// MinMessageBytes is the least size that EncodeMessage accepts.
	MinMessageBytes   = 128
	generationIDBytes = 32
	senderDataBytes   = 28
	// framingBytes is the size of an MLSMessage with a PrivateMessage, less its two ciphertexts.
	framingBytes = 34
)

// groupConfig trusts KeyPackages, because the benchmarks add only their own.
var groupConfig = &mls.Config{SkipsKeyPackageSignatures: true}

// FillPayload writes incompressible bytes that depend only on seed.
func FillPayload(payload []byte, seed uint64) []byte {
	random := rand.NewPCG(seed, 1)
	for offset := 0; offset+8 <= len(payload); offset += 8 {
		binary.LittleEndian.PutUint64(payload[offset:], random.Uint64())
	}
	return payload
}

// EncodeMessage returns a PrivateMessage of size bytes whose ciphertexts are pseudorandom, which a
// server cannot tell.
func EncodeMessage(groupID []byte, epoch, seed uint64, size int) (encoded, generationID []byte) {
	payload := FillPayload(make([]byte, size-framingBytes), seed)
	return (&mls.Message{Private: &mls.PrivateMessage{
		GroupID: groupID, Epoch: epoch, ContentType: mls.ContentApplication,
		EncryptedSenderData: payload[:senderDataBytes], Ciphertext: payload[senderDataBytes:],
	}}).Marshal(), payload[:generationIDBytes]
}

// device is what authenticates a session.
type device struct {
	user string
	key  ed25519.PrivateKey
}

func (c *Connection) buildAuthentication(d device) *korvelv1.Request {
	return &korvelv1.Request{Body: &korvelv1.Request_Authenticate{Authenticate: &korvelv1.AuthenticateRequest{
		ClientVersion: korvelv1.ClientVersion3,
		User:          d.user, DeviceKey: d.key.Public().(ed25519.PublicKey), HandlesDeposits: true,
		Signature: ed25519.Sign(d.key, korvelv1.BuildAuthenticationMessage(c.hello.Challenge, d.user)),
	}}}
}

// ResumeSession opens a session of the user whom previous enrolled under sessionID.
func (c *Connection) ResumeSession(ctx context.Context, previous *Connection, sessionID uint32) error {
	enrolled, _ := previous.devices.Load(sessionID)
	c.devices.Store(sessionID, enrolled)
	_, err := c.CallService(ctx, sessionID, c.buildAuthentication(enrolled.(device)))
	return err
}

// EnrolMember is EnrolUser for a user whom others add. It returns the user's last-resort KeyPackage.
func (c *Connection) EnrolMember(ctx context.Context, sessionID uint32) (*mls.KeyPackage, error) {
	leaf, err := c.EnrolUser(ctx, sessionID)
	if err != nil {
		return nil, err
	}
	keyPackage, _, err := mls.NewKeyPackage(ciphersuite.Default(), mls.KeyPackageOptions{Leaf: leaf, LastResort: true})
	if err != nil {
		return nil, err
	}
	upload := &korvelv1.UploadKeyPackagesRequest{KeyPackages: [][]byte{keyPackage.Marshal()}}
	_, err = c.CallService(ctx, sessionID, &korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: upload}})
	return keyPackage, err
}

// BuildCommitRequest returns the request that submits result.
func BuildCommitRequest(result *mls.CommitResult, afterSequence uint64) *korvelv1.Request {
	commit := &korvelv1.CommitRequest{
		Commit: result.Message.Marshal(), CompactGroupInfo: result.GroupInfo.MarshalCompact(), AfterSequence: afterSequence,
	}
	if result.Welcome != nil {
		commit.Welcome = (&mls.Message{Welcome: result.Welcome}).Marshal()
	}
	return &korvelv1.Request{GroupId: result.GroupInfo.Context.GroupID, Body: &korvelv1.Request_Commit{Commit: commit}}
}

// EnrolUser opens a session of a new account and returns the options of its leaves.
func (c *Connection) EnrolUser(ctx context.Context, sessionID uint32) (leaf mls.LeafOptions, err error) {
	suite, name := ciphersuite.Default(), fmt.Sprintf("%016x@example.com", rand.Uint64())
	deviceKey, signingKey := ed25519.NewKeyFromSeed(suite.RandomSecret()), suite.GenerateSigningKey()
	publicKey, signIn := deviceKey.Public().(ed25519.PublicKey), &korvelv1.SignIn{Salt: suite.RandomSecret()[:16]}
	inner, err := virtualclient.CreateInnerGroup(suite.RandomSecret()[:korvelv1.GroupIDBytes], deviceKey)
	if err != nil {
		return leaf, err
	}
	tree, treeErr := inner.Inner.Group().Tree().Marshal()
	signIn.IdToken, err = signin.FetchDevelopmentToken(ctx, c.issuerURL, name, korvelv1.ComputeSignInNonce(korvelv1.SignIn_ENROL, publicKey, 0, signIn.Salt))
	if err = errors.Join(err, treeErr); err != nil {
		return leaf, err
	}
	c.devices.Store(sessionID, device{name, deviceKey})
	authenticate := c.buildAuthentication(device{name, deviceKey})
	enrol := &korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: &korvelv1.EnrolRequest{
		SignIn: signIn, DeviceName: "generator", GroupInfo: inner.GroupInfo.Marshal(), Tree: tree,
		Credential: &korvelv1.CredentialRequest{EpochId: inner.Epoch.ID(), SigningKey: signingKey.Public},
	}}}
	for _, request := range []*korvelv1.Request{authenticate, enrol, authenticate} {
		response, err := c.CallService(ctx, sessionID, request)
		if err != nil {
			return leaf, err
		}
		for _, record := range response.GetAccount().GetRecords() {
			leaf = mls.LeafOptions{Credential: mls.NewBasicCredential(record.Credential), SignatureKey: signingKey}
		}
	}
	return leaf, nil
}

// CreateGroup creates a group with a random ID and one member.
func (c *Connection) CreateGroup(ctx context.Context, sessionID uint32, leaf mls.LeafOptions) ([]byte, *mls.Group, error) {
	groupID := ciphersuite.Default().RandomSecret()[:korvelv1.GroupIDBytes]
	extensions := mls.Extensions{{Type: mls.ExtensionExternalSenders, Data: c.hello.ExternalSenders}}
	created, err := mls.CreateGroup(groupConfig, mls.CreateOptions{Suite: ciphersuite.Default(), GroupID: groupID, Leaf: leaf, Extensions: extensions})
	if err != nil {
		return nil, nil, err
	}
	info, infoErr := created.SignGroupInfo(mls.GroupInfoOptions{})
	tree, treeErr := created.Tree().Marshal()
	if err := errors.Join(infoErr, treeErr); err != nil {
		return nil, nil, err
	}
	body := &korvelv1.Request_CreateGroup{CreateGroup: &korvelv1.CreateGroupRequest{GroupInfo: info.Marshal(), Tree: tree}}
	_, err = c.CallService(ctx, sessionID, &korvelv1.Request{GroupId: groupID, Body: body})
	return groupID, created, err
}
