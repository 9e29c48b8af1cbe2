package device_test

import (
	"errors"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/fixture"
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
	*device.Secrets
	session *transport.Session
	group   device.GroupID
}

func generateSecret() []byte { return ciphersuite.Default().RandomSecret() }

func (c *compromisedDevice) submitInnerCommit(commit *mls.Message, info *mls.GroupInfo, epochID, signingKey []byte) {
	c.requireSuccess(c.session.Call(c.ctx, &korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: &korvelv1.InnerCommitRequest{
		Commit: commit.Marshal(), GroupInfo: info.Marshal(), Credential: &korvelv1.CredentialRequest{EpochId: epochID, SigningKey: signingKey},
	}}}))
}

func (c *compromisedDevice) submitOuterCommit(commit *mls.Message, info *mls.GroupInfo) {
	response, err := c.session.Call(c.ctx, &korvelv1.Request{GroupId: c.group[:], Body: &korvelv1.Request_Commit{
		Commit: &korvelv1.CommitRequest{Commit: commit.Marshal(), GroupInfo: info.Marshal()},
	}})
	if c.requireNoError(err); response.GetCommit().GetSequence() == 0 {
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
func (c *compromisedDevice) createUnusableCommit(config *mls.Config, group *mls.Group, options mls.CommitOptions) *mls.CommitResult {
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
	result := c.createUnusableCommit(virtualclient.InnerConfig(), c.Inner.Group(), mls.CommitOptions{AuthenticatedData: valid.Commit.Public.AuthenticatedData})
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

func TestRevocationAfterUndetectableMisuse(t *testing.T) {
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
			secrets, err := laptop.ExportSecrets()
			h.requireNoError(err)
			h.requireNoError(laptop.Close())
			misuse(&compromisedDevice{h, secrets, h.OpenSession(secrets.User, secrets.DeviceKey), group})

			h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
			status, err := phone.WatchRevocation(h.ctx, laptop.ID(), nil)
			if h.requireNoError(err); status.RefreshedCount != 1 {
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

// The service omits the bodies of a revoked device's records after the first MiB.
func TestRevocationAfterTheAccountLogWasFilled(t *testing.T) {
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, laptop)
	phone.Disconnect()
	secrets, err := laptop.ExportSecrets()
	h.requireNoError(errors.Join(err, laptop.Close()))
	c := &compromisedDevice{h, secrets, h.OpenSession(secrets.User, secrets.DeviceKey), group}
	for byteCount := 0; byteCount < 1<<20+1<<12; {
		next := c.createInnerCommit()
		c.submitInnerCommit(next.Commit, next.GroupInfo, next.Epoch.ID(), next.Epoch.SigningPublicKey())
		c.Inner, byteCount = next.Inner, byteCount+len(next.Commit.Marshal())
	}
	key := laptop.ID()
	h.requireSuccess(c.session.Call(h.ctx, &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: key[:]}}}))

	phone.Connect()
	h.requireSuccess(phone.WatchRevocation(h.ctx, key, nil))
	h.requireDelivery(group, colleague, phone)
}

func TestWrongExternalKeyIsReplaced(t *testing.T) {
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, laptop)
	phone.Disconnect()
	secrets, err := laptop.ExportSecrets()
	h.requireNoError(errors.Join(err, laptop.Close()))
	(&compromisedDevice{h, secrets, h.OpenSession(secrets.User, secrets.DeviceKey), group}).installRandomLeafWithWrongExternalKey()
	h.waitUntil("the colleague has committed", func() bool {
		state, err := colleague.GetGroup(group)
		return err == nil && state.Epoch == secrets.Groups[group].Group.Epoch()+2
	})

	phone.Connect()
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	h.requireSuccess(phone.WatchRevocation(h.ctx, laptop.ID(), nil))
	h.requireSuccess(phone.Send(h.ctx, group, nil))
	for _, expected := range []device.EventKind{device.EventJoined, device.EventMessage} {
		if event, err := colleague.Receive(h.ctx); err != nil || event.Kind != expected {
			t.Fatalf("event is %+v, %v, expected kind %v", event, err, expected)
		}
	}
}

// A leaf of the SDK could never satisfy such a GroupContext, so the group would stay pending for good.
func TestGroupThatSiblingsCannotRefreshIsRefused(t *testing.T) {
	const privateExtension mls.ExtensionType = 0xf001
	h := newHarness(t)
	laptop := h.enrolUser()
	template, id := h.createGroup(laptop, h.enrolUser()), device.NewGroupID()
	secrets, err := laptop.ExportSecrets()
	h.requireNoError(err)
	state := secrets.Groups[template].Group
	leaf, err := state.OwnLeaf()
	h.requireNoError(err)
	capabilities := leaf.Capabilities
	capabilities.Extensions = []mls.ExtensionType{privateExtension}
	created, err := mls.CreateGroup(secrets.Config, mls.CreateOptions{
		Suite: ciphersuite.Default(), GroupID: id[:],
		Leaf:       mls.LeafOptions{Credential: leaf.Credential, SignatureKey: mls.KeyPair{Private: state.ExportSecrets().SignatureKey}, Capabilities: &capabilities},
		Extensions: state.Context().Extensions.With(mls.NewRequiredCapabilitiesExtension(mls.RequiredCapabilities{Extensions: capabilities.Extensions})),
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
