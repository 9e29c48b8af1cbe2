package engine_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// compromisedDevice sends requests that the SDK never would, and whose defects
// the service cannot detect because it holds no group secret.
type compromisedDevice struct {
	*harness
	*engine.Secrets
	session *transport.Session
	group   engine.GroupID
}

func (h *harness) stealDevice(d *fixture.Device, group engine.GroupID) *compromisedDevice {
	secrets, err := d.ExportSecrets()
	h.requireNoError(errors.Join(err, d.Close()))
	return &compromisedDevice{h, secrets, h.OpenSession(secrets.User, secrets.DeviceKey), group}
}

func generateSecret() []byte { return ciphersuite.Default().RandomSecret() }

func (c *compromisedDevice) submitInnerCommit(commit *mls.Message, info *mls.GroupInfo, epochID, signingKey []byte) {
	c.requireSuccess(c.session.Call(c.ctx, &korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: &korvelv1.InnerCommitRequest{
		Commit: commit.Marshal(), GroupInfo: info.Marshal(), Credential: &korvelv1.CredentialRequest{
			EpochId: epochID, SigningKey: signingKey,
		},
	}}}))
}

func (c *compromisedDevice) submitOuterCommit(commit *mls.Message, info *mls.GroupInfo) {
	response, err := c.session.Call(c.ctx, &korvelv1.Request{GroupId: c.group[:], Body: &korvelv1.Request_Commit{
		Commit: &korvelv1.CommitRequest{Commit: commit.Marshal(), GroupInfo: info.Marshal()},
	}})
	c.requireNoError(err)
	if response.GetCommit().GetSequence() == 0 {
		c.Fatalf("commit was not accepted: %v", response)
	}
}

func (c *compromisedDevice) replaceSecret(config *mls.Config, group *mls.Group, replace func(*mls.MemberSecrets)) *mls.Group {
	secrets := group.ExportSecrets()
	replace(secrets)
	replaced, err := mls.ImportGroup(config, group.Context(), group.Tree(), secrets)
	c.requireNoError(err)
	return replaced
}

// createUnusableCommit returns a commit with a wrong confirmation tag.
func (c *compromisedDevice) createUnusableCommit(
	config *mls.Config, group *mls.Group, options mls.CommitOptions,
) *mls.CommitResult {
	result, err := c.replaceSecret(config, group, func(s *mls.MemberSecrets) { s.InitSecret = generateSecret() }).Commit(options)
	c.requireNoError(err)
	return result
}

func (c *compromisedDevice) createInnerCommit() *virtualclient.Transition {
	transition, err := c.Inner.Commit(virtualclient.InnerChange{})
	c.requireNoError(err)
	return transition
}

func (c *compromisedDevice) certifyOtherSigningKey() {
	valid := c.createInnerCommit()
	c.submitInnerCommit(valid.Commit, valid.GroupInfo, valid.Epoch.ID(), ciphersuite.Default().GenerateSigningKey().Public)
}

func (c *compromisedDevice) certifyOtherEpochID() {
	valid := c.createInnerCommit()
	c.submitInnerCommit(valid.Commit, valid.GroupInfo, generateSecret(), valid.Epoch.SigningPublicKey())
}

func (c *compromisedDevice) submitUnusableInnerCommitWithoutTree() {
	valid := c.createInnerCommit()
	result := c.createUnusableCommit(virtualclient.InnerConfig(), c.Inner.Group(),
		mls.CommitOptions{AuthenticatedData: valid.Commit.Public.AuthenticatedData})
	c.submitInnerCommit(result.Message, result.GroupInfo, valid.Epoch.ID(), valid.Epoch.SigningPublicKey())
}

func (c *compromisedDevice) installLeafOfUnknownEpoch() {
	leaf, err := c.Groups[c.group].Group.OwnLeaf()
	c.requireNoError(err)
	extensions := leaf.Extensions.WithComponent(virtualclient.ComponentID, wire.AppendVector(wire.AppendVector(nil, generateSecret()), nil))
	result, err := c.Groups[c.group].Group.Commit(mls.CommitOptions{Leaf: mls.LeafOptions{Extensions: extensions}})
	c.requireNoError(err)
	c.submitOuterCommit(result.Message, result.GroupInfo)
}

// installRandomLeafWithWrongExternalKey makes the sibling's resync unusable for the other member.
func (c *compromisedDevice) installRandomLeafWithWrongExternalKey() {
	result, err := c.Groups[c.group].Group.Commit(mls.CommitOptions{})
	c.requireNoError(err)
	info, err := c.replaceSecret(c.Config, result.Group, func(s *mls.MemberSecrets) { s.ExternalSecret = generateSecret() }).SignGroupInfo(mls.GroupInfoOptions{})
	c.requireNoError(err)
	c.submitOuterCommit(result.Message, info)
}

func (c *compromisedDevice) installLeafOfLastGeneration() {
	generation := virtualclient.Generation{EpochID: c.Keyring.Current().ID(), Number: virtualclient.MaxGenerations - 1}
	result, err := c.Keyring.Commit(generation, c.Groups[c.group].Group, mls.CommitOptions{})
	c.requireNoError(err)
	c.submitOuterCommit(result.Message, result.GroupInfo)
}

// submitLowOrderKeyPackage uploads a correctly signed KeyPackage to which nobody can encrypt.
func (c *compromisedDevice) submitLowOrderKeyPackage() error {
	epoch := c.Keyring.Current()
	batch, err := c.Keyring.CreateKeyPackages(virtualclient.Generation{EpochID: epoch.ID(), Number: 1000},
		virtualclient.KeyPackageOptions{Count: 1})
	c.requireNoError(err)
	keyPackage, suite := batch.KeyPackages[0], ciphersuite.Default()
	// The encoding ends with the signature and its two-byte length.
	encoded := bytes.Replace(keyPackage.Marshal(), keyPackage.InitKey, make([]byte, len(keyPackage.InitKey)), 1)
	unsigned := encoded[:len(encoded)-len(keyPackage.Signature)-2]
	signature, err := suite.SignWithLabel(suite.DeriveSigningKey(c.Groups[c.group].Group.ExportSecrets().SignatureKey),
		"KeyPackageTBS", unsigned)
	c.requireNoError(err)
	request := &korvelv1.UploadKeyPackagesRequest{
		Upload: batch.Upload, KeyPackages: [][]byte{wire.AppendVector(unsigned, signature)},
	}
	return getError(c.session.Call(c.ctx, &korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: request}}))
}

func TestLowOrderKeyIsRefused(t *testing.T) {
	h := newHarness(t)
	laptop := h.enrolUser()
	err := h.stealDevice(laptop, h.createGroup(laptop, h.enrolUser())).submitLowOrderKeyPackage()
	if korvelv1.GetErrorCode(err) != korvelv1.Error_INVALID_ARGUMENT || !strings.Contains(err.Error(), "init_key") {
		t.Fatalf("error is %v, expected a refusal of init_key", err)
	}
}

// The group's leader leaves the signatures of a KeyPackage to the account of its user.
func TestAddOfForgedKeyPackageIsRefused(t *testing.T) {
	h := newHarness(t)
	laptop := h.enrolUser()
	c := h.stealDevice(laptop, h.createGroup(laptop, h.enrolUser()))
	claimed, err := h.enrolUser().ClaimKeyPackage(c.ctx, h.enrolUser().User())
	c.requireNoError(err)
	config := *c.Config
	config.SkipsKeyPackageSignatures, config.Cache = true, nil
	group := c.replaceSecret(&config, c.Groups[c.group].Group, func(*mls.MemberSecrets) {})
	for index := range 2 {
		forged, err := mls.ParseKeyPackage(bytes.Clone(claimed.Data))
		c.requireNoError(err)
		[][]byte{forged.Signature, forged.Leaf.Signature}[index][0] ^= 1
		result, err := group.Commit(mls.CommitOptions{Proposals: []*mls.Proposal{mls.NewAddProposal(forged)}, OmitPath: true})
		c.requireNoError(err)
		request := &korvelv1.CommitRequest{
			Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(),
			Welcome: (&mls.Message{Welcome: result.Welcome}).Marshal(),
		}
		err = getError(c.session.Call(c.ctx, &korvelv1.Request{GroupId: c.group[:], Body: &korvelv1.Request_Commit{Commit: request}}))
		if korvelv1.GetErrorCode(err) != korvelv1.Error_KEY_PACKAGE_REJECTED {
			t.Errorf("signature %d: error is %v, expected KEY_PACKAGE_REJECTED", index, err)
		}
	}
}

// expireAccountLog makes the service delete the records that an offline sibling has not read.
func (c *compromisedDevice) expireAccountLog() {
	const maxLogRecords = 4096
	c.advanceInnerEpoch()
	c.requireNoError(fixture.RunParallel(c.ctx, maxLogRecords, func(ctx context.Context, _ int) error {
		request := &korvelv1.InnerMessageRequest{Message: generateSecret()}
		return getError(c.session.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_InnerMessage{InnerMessage: request}}))
	}))
}

// exceedRevokedBytes makes more inner commits than the service returns of a revoked device.
func (c *compromisedDevice) exceedRevokedBytes() {
	const maxRevokedBytes = 1 << 20
	for byteCount := 0; byteCount <= maxRevokedBytes; {
		byteCount += c.advanceInnerEpoch()
		c.restartTimeout() // The 2,000 sequential commits only prepare the test, and take minutes on a loaded machine.
	}
}

func (c *compromisedDevice) advanceInnerEpoch() (commitBytes int) {
	next := c.createInnerCommit()
	c.submitInnerCommit(next.Commit, next.GroupInfo, next.Epoch.ID(), next.Epoch.SigningPublicKey())
	c.Inner = next.Inner
	return len(next.Commit.Marshal())
}

func TestRevocationAfterUndetectableMisuse(t *testing.T) {
	tier.SkipIfShort(t)
	for name, misuse := range map[string]func(*compromisedDevice){
		"credential for another signing key": (*compromisedDevice).certifyOtherSigningKey,
		"credential for another epoch ID":    (*compromisedDevice).certifyOtherEpochID,
		"unusable inner commit without tree": (*compromisedDevice).submitUnusableInnerCommitWithoutTree,
		"leaf of an unknown epoch":           (*compromisedDevice).installLeafOfUnknownEpoch,
		"random leaf and wrong external key": (*compromisedDevice).installRandomLeafWithWrongExternalKey,
		"leaf of the last generation":        (*compromisedDevice).installLeafOfLastGeneration,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			laptop, colleague := h.enrolUser(), h.enrolUser()
			phone, tablet := h.linkDevice(laptop), h.linkDevice(laptop)
			group := h.createGroup(colleague, laptop)
			misuse(h.stealDevice(laptop, group))

			h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
			status, err := phone.WatchRevocation(h.ctx, laptop.ID(), nil)
			h.requireNoError(err)
			if status.RefreshedCount != 1 {
				t.Fatalf("status is %v, expected one refreshed group", status)
			}
			for _, member := range []*fixture.Device{colleague, phone, tablet} {
				h.requireNoError(member.Sync(h.ctx))
			}
			h.requireDelivery(group, colleague, phone, tablet)
			h.requireDelivery(group, tablet, colleague, phone)
			h.requireSuccess(fixture.VerifyAgreement(h.ctx, phone, tablet))
		})
	}
}

func TestRevocationAfterTheAccountLogWasFilled(t *testing.T) {
	tier.SkipIfShort(t)
	for name, fillLog := range map[string]func(*compromisedDevice){
		"omitted bodies":  (*compromisedDevice).exceedRevokedBytes,
		"expired records": (*compromisedDevice).expireAccountLog,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			laptop, colleague := h.enrolUser(), h.enrolUser()
			phone := h.linkDevice(laptop)
			group := h.createGroup(colleague, laptop)
			phone.Disconnect()
			c, key := h.stealDevice(laptop, group), laptop.ID()
			fillLog(c)
			h.requireSuccess(c.session.Call(h.ctx, &korvelv1.Request{
				Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: key[:]}},
			}))

			phone.Connect()
			h.requireSuccess(phone.WatchRevocation(h.ctx, key, nil))
			h.requireDelivery(group, colleague, phone)
		})
	}
}

func TestWrongExternalKeyIsReplaced(t *testing.T) {
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, laptop)
	phone.Disconnect()
	c := h.stealDevice(laptop, group)
	c.installRandomLeafWithWrongExternalKey()
	h.waitUntil("the colleague has committed", func() bool {
		state, err := colleague.GetGroup(group)
		return err == nil && state.Epoch == c.Groups[group].Group.Epoch()+2
	})

	phone.Connect()
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	h.requireSuccess(phone.WatchRevocation(h.ctx, laptop.ID(), nil))
	h.requireSuccess(phone.Send(h.ctx, group, nil))
	for _, expected := range []engine.EventKind{engine.EventJoined, engine.EventMessage} {
		if event, err := h.receiveOtherEvent(colleague); err != nil || event.Kind != expected {
			t.Fatalf("event is %+v, %v, expected kind %v", event, err, expected)
		}
	}
}

// A leaf of the SDK could never satisfy such a GroupContext, so the group would stay pending for good.
func TestGroupThatSiblingsCannotRefreshIsRefused(t *testing.T) {
	const privateExtension mls.ExtensionType = 0xf001
	h := newHarness(t)
	laptop := h.enrolUser()
	template, id := h.createGroup(laptop, h.enrolUser()), engine.NewGroupID()
	secrets, err := laptop.ExportSecrets()
	h.requireNoError(err)
	state := secrets.Groups[template].Group
	leaf, err := state.OwnLeaf()
	h.requireNoError(err)
	capabilities := leaf.Capabilities
	capabilities.Extensions = []mls.ExtensionType{privateExtension}
	created, err := mls.CreateGroup(secrets.Config, mls.CreateOptions{
		Suite: ciphersuite.Default(), GroupID: id[:],
		Leaf: mls.LeafOptions{Credential: leaf.Credential, SignatureKey: mls.KeyPair{Private: state.ExportSecrets().SignatureKey}, Capabilities: &capabilities},
		Extensions: state.Context().Extensions.With(mls.NewRequiredCapabilitiesExtension(mls.RequiredCapabilities{
			Extensions: capabilities.Extensions,
		})),
	})
	h.requireNoError(err)
	info, err := created.SignGroupInfo(mls.GroupInfoOptions{})
	h.requireNoError(err)
	tree, err := created.Tree().Marshal()
	h.requireNoError(err)
	_, err = h.OpenSession(secrets.User, secrets.DeviceKey).Call(h.ctx, &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_CreateGroup{
		CreateGroup: &korvelv1.CreateGroupRequest{GroupInfo: info.Marshal(), Tree: tree},
	}})
	if korvelv1.GetErrorCode(err) != korvelv1.Error_INVALID_ARGUMENT {
		t.Fatalf("error %v, expected INVALID_ARGUMENT", err)
	}
}
