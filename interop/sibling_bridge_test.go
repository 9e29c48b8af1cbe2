//go:build interop

package interop

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

var (
	outerLeafExtensions = mls.Extensions{}.WithListedComponent(mls.ComponentAppComponents, virtualclient.ComponentID)
	innerLeafExtensions = outerLeafExtensions.WithListedComponent(mls.ComponentSafeAAD, virtualclient.ComponentID)
	// newEpochActions is the VirtualClientCommitData whose only action is new_derivation_epoch.
	newEpochActions = wire.AppendVector(nil, []byte{2})
)

// siblingBridge makes OpenMLS a device of Kofi. OpenMLS derives every secret. The embedded bridge
// is that of the inner group, and its cursor is in the account's log.
type siblingBridge struct {
	*bridge
	// identity is the virtual client in the current derivation epoch.
	identity peer
	groups   []*bridge
}

// linkOpenMLS requests a link, which approver grants by the link code.
func (s *testService) linkOpenMLS(approver *engine.Device) *siblingBridge {
	inner := startPeer(s.t, "openmls")
	session := s.client.OpenSession("kofi", ed25519.NewKeyFromSeed(inner.SigningSeed), transport.Handler{})
	b := &siblingBridge{bridge: &bridge{testService: s, peer: inner, session: session}, identity: *inner}
	inner.LeafExtensions, b.identity.LeafExtensions = innerLeafExtensions.Marshal(), outerLeafExtensions.Marshal()
	b.callService(&korvelv1.Request{Body: &korvelv1.Request_RequestLink{RequestLink: &korvelv1.RequestLinkRequest{
		SignIn: s.signInFor("kofi", korvelv1.SignIn_LINK, inner.SigningPublicKey, 0), DeviceName: "OpenMLS",
		KeyPackage: inner.runOperation("create_key_package", payload{}).parseMessage().KeyPackage.Marshal(),
	}}})
	digest := sha256.Sum256(slices.Concat([]byte("korvel link code v1"), inner.SigningPublicKey, []byte("kofi")))
	requireValue(approver.ApproveLink(s.ctx, base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ").EncodeToString(digest[:10])))
	link := b.callService(&korvelv1.Request{Body: &korvelv1.Request_GetLink{GetLink: &korvelv1.GetLinkRequest{}}}).GetLink()
	inner.runOperation("join_group", payload{Message: link.Welcome, Tree: link.Tree})
	b.registerEpoch()
	b.adoptCredential(link.Record.Credential)
	b.cursor = link.Record.Sequence
	session.Reauthenticate()
	return b
}

// addGroup returns the bridge of an outer group that OpenMLS has yet to create or join.
func (b *siblingBridge) addGroup(id engine.GroupID) *bridge {
	group := &bridge{testService: new(*b.testService), peer: new(b.identity), session: b.session}
	group.groupID, group.peer.Group = id, id.String()
	b.groups = append(b.groups, group)
	return group
}

// registerEpoch starts a derivation epoch in the current inner epoch.
func (b *siblingBridge) registerEpoch() {
	epoch := b.peer.runOperation("register_epoch", payload{})
	key := suite.DeriveSigningKey(epoch.SigningSeed)
	b.identity.DerivationEpoch, b.identity.SigningSeed, b.identity.SigningPublicKey = epoch.Data, key.Private, key.Public
}

func (b *siblingBridge) adoptCredential(issued []byte) {
	b.identity.Credential = issued
	for _, group := range b.groups {
		*group.peer = b.identity
		group.peer.Group = group.groupID.String()
	}
}

// processAccountLog passes the other devices' inner commits and KeyPackage uploads to OpenMLS.
func (b *siblingBridge) processAccountLog() {
	request := &korvelv1.SyncAccountRequest{AfterSequence: b.cursor}
	for _, record := range b.callService(&korvelv1.Request{Body: &korvelv1.Request_SyncAccount{SyncAccount: request}}).GetAccount().Records {
		switch b.cursor = record.Sequence; {
		case bytes.Equal(record.DeviceKey, b.peer.SigningPublicKey):
		case record.Kind == korvelv1.AccountRecord_INNER_COMMIT:
			b.peer.runOperation("process_message", payload{Message: record.Body})
			b.registerEpoch()
		case record.Kind == korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD:
			b.peer.runOperation("process_upload", payload{Data: b.convertUpload(record.Body, false)})
		}
		if len(record.Credential) > 0 {
			b.adoptCredential(record.Credential)
		}
	}
}

func (b *siblingBridge) uploadKeyPackage() {
	created := b.identity.runOperation("create_key_package", payload{})
	b.callService(&korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: &korvelv1.UploadKeyPackagesRequest{
		Upload: b.convertUpload(created.Data, true), KeyPackages: [][]byte{created.parseMessage().KeyPackage.Marshal()},
	}}})
}

// convertUpload adds or removes the extension list of each KeyPackageInfo, which OpenMLS lacks.
func (b *siblingBridge) convertUpload(upload []byte, isFromOpenMLS bool) []byte {
	const leafAndGenerationSize, suiteAndIndexSize = 8, 6
	var epochID, position, infos, converted []byte
	input := cryptobyte.String(upload)
	isValid := wire.ReadVector(&input, &epochID) && input.ReadBytes(&position, leafAndGenerationSize) &&
		wire.ReadVector(&input, &infos)
	for input = infos; isValid && !input.Empty(); {
		var reference, suiteAndIndex, extensions []byte
		isValid = wire.ReadVector(&input, &reference) && input.ReadBytes(&suiteAndIndex, suiteAndIndexSize) &&
			(isFromOpenMLS || wire.ReadVector(&input, &extensions))
		if converted = append(wire.AppendVector(converted, reference), suiteAndIndex...); isFromOpenMLS {
			converted = wire.AppendVector(converted, nil)
		}
	}
	if !isValid {
		b.t.Fatalf("malformed KeyPackageUpload %x", upload)
	}
	return wire.AppendVector(append(wire.AppendVector(nil, epochID), position...), converted)
}

// commitInnerGroup starts a derivation epoch, and removes the device removedKey unless that is nil.
func (b *siblingBridge) commitInnerGroup(removedKey []byte) {
	b.processAccountLog()
	commit := b.peer.runOperation("create_commit", payload{Data: newEpochActions, RemovedKey: removedKey})
	b.registerEpoch()
	b.callService(&korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: &korvelv1.InnerCommitRequest{
		Commit: commit.Message, GroupInfo: b.exportGroupInfo(),
		Credential: &korvelv1.CredentialRequest{EpochId: b.identity.DerivationEpoch, SigningKey: b.identity.SigningPublicKey},
	}}})
	b.processAccountLog()
}

// revokeDevice records the revocation, makes the inner Remove and refreshes every group.
func (b *siblingBridge) revokeDevice(id engine.ID, revocationCount uint64) {
	signIn := b.signInFor("kofi", korvelv1.SignIn_REVOKE, id[:], revocationCount)
	b.callService(&korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{SignIn: signIn, DeviceKey: id[:]}}})
	b.commitInnerGroup(id[:])
	for _, group := range b.groups {
		group.submitCommit(payload{})
	}
}
