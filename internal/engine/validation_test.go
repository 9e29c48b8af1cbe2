package engine_test

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func TestTypedErrors(t *testing.T) {
	h := newHarness(t)
	d, member, closed := h.enrolUser(), h.enrolUser(), h.enrolUser()
	group, revoked, corrupt := h.createGroup(d, member), h.linkDevice(member), store.NewMemory()
	h.requireSuccess(revoked.Revoke(h.ctx, revoked.ID()))
	h.requireSuccess(member.WatchRevocation(h.ctx, revoked.ID(), nil))
	h.requireNoError(closed.Close())
	h.requireNoError(corrupt.Write([]store.Change{{Key: "account", Value: []byte{8, 99}}}))
	for name, test := range map[string]struct{ actual, expected error }{
		"no client":   {getError(engine.Open(engine.Config{})), engine.ErrInvalidArgument},
		"empty store": {getError(engine.Open(h.BuildConfig("", ""))), engine.ErrNotEnrolled},
		"unknown version": {
			getError(engine.Open(engine.Config{Client: d.Config.Client, Store: corrupt})), engine.ErrStorage,
		},
		"used store":       {getError(engine.Enrol(h.ctx, closed.Config)), engine.ErrAlreadyEnrolled},
		"existing account": {getError(engine.Enrol(h.ctx, h.BuildConfig(d.User(), "new"))), engine.ErrAlreadyEnrolled},
		"unknown group":    {getError(d.Send(h.ctx, engine.NewGroupID(), nil)), engine.ErrNotMember},
		"oversized message": {
			getError(d.Send(h.ctx, group, make([]byte, engine.MaxPlaintextBytes+1))), engine.ErrInvalidArgument,
		},
		"unknown user":       {getError(d.AddMembers(h.ctx, group, "nobody")), engine.ErrNoKeyPackage},
		"repeated member":    {getError(member.AddMembers(h.ctx, group, d.User())), engine.ErrAlreadyMember},
		"absent member":      {getError(d.RemoveMembers(h.ctx, group, "nobody")), engine.ErrNotMember},
		"own removal":        {getError(d.RemoveMembers(h.ctx, group, d.User())), engine.ErrInvalidArgument},
		"invalid KeyPackage": {getError(d.Commit(h.ctx, group, engine.Change{Add: []*engine.KeyPackage{{}}})), engine.ErrInvalidArgument},
		"unknown link code":  {getError(d.ApproveLink(h.ctx, "0000")), engine.ErrUnknownLinkCode},
		"invalid group ID":   {getError(engine.ParseGroupID("abc")), engine.ErrInvalidArgument},
		"closed":             {getError(closed.CreateGroup(h.ctx)), engine.ErrClosed},
		"revoked":            {getError(revoked.Send(h.ctx, group, nil)), engine.ErrRevoked},
	} {
		if !errors.Is(test.actual, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, test.actual, test.expected)
		}
	}
}

// setResponseEditor edits each response.
func (p *proxy) setResponseEditor(edit func(*korvelv1.Response)) {
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, response := range frame.Responses {
			edit(response)
		}
	})
}

func TestLinkCodeAuthenticatesTheDeviceKey(t *testing.T) {
	h := newHarness(t)
	proxy := h.startProxy()
	phone := h.enrolUser(proxy.configureDevice)
	link, err := engine.BeginLink(h.ctx, h.BuildConfig(phone.User(), "laptop"))
	h.requireNoError(err)
	defer link.Close()
	substitute, err := virtualclient.CreateJoinRequest(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	h.requireNoError(err)
	proxy.setResponseEditor(func(response *korvelv1.Response) {
		for _, listed := range response.GetDevices().GetDevices() {
			listed.KeyPackage = substitute.KeyPackage.Marshal()
		}
	})
	if _, err := phone.ApproveLink(h.ctx, link.Code()); !errors.Is(err, engine.ErrUnknownLinkCode) {
		t.Fatalf("ApproveLink of a substituted KeyPackage returned %v, expected ErrUnknownLinkCode", err)
	}
	proxy.setFrameEditor(nil)
	h.requireSuccess(phone.ApproveLink(h.ctx, strings.ToLower(strings.ReplaceAll(link.Code(), "-", " "))+"\r\n"))
}

func TestForgedInnerExternalCommitIsRefused(t *testing.T) {
	h := newHarness(t)
	proxy := h.startProxy()
	phone := h.enrolUser(proxy.configureDevice)
	h.requireNoError(phone.Sync(h.ctx))
	before, err := phone.ExportSecrets()
	h.requireNoError(err)
	info, err := before.Inner.Group().SignGroupInfo(mls.GroupInfoOptions{IncludeTree: true})
	h.requireNoError(err)
	public, err := mls.NewPublicGroup(virtualclient.InnerConfig(), info, nil)
	h.requireNoError(err)
	key := info.Context.Suite.GenerateSigningKey()
	forged, err := public.CommitExternally(mls.ExternalCommitOptions{
		Leaf:              mls.LeafOptions{Credential: mls.NewBasicCredential(key.Public), SignatureKey: key, Extensions: readOwnLeaf(h, before.Inner.Group()).Extensions},
		AuthenticatedData: mls.Components{}.Marshal(),
	})
	h.requireNoError(err)
	proxy.setResponseEditor(func(response *korvelv1.Response) {
		if update := response.GetAccount(); update != nil {
			update.HeadSequence++
			record := &korvelv1.AccountRecord{
				Sequence: update.HeadSequence, Kind: korvelv1.AccountRecord_INNER_COMMIT, Body: forged.Message.Marshal(),
			}
			update.Records = append(update.Records, record)
		}
	})
	if err := phone.Sync(h.ctx); !errors.Is(err, virtualclient.ErrUnauthorizedCommit) {
		t.Errorf("Sync returned %v, expected ErrUnauthorizedCommit", err)
	}
	after, err := phone.ExportSecrets()
	h.requireNoError(err)
	if after.Inner != before.Inner {
		t.Error("the inner group changed")
	}
}

func readOwnLeaf(h *harness, group *mls.Group) *mls.LeafNode {
	leaf, err := group.OwnLeaf()
	h.requireNoError(err)
	return leaf
}

func TestResyncRefusesAnOldGroupInfo(t *testing.T) {
	h := newHarness(t)
	proxy := h.startProxy()
	d, member := h.enrolUser(proxy.configureDevice), h.enrolUser()
	group := h.createGroup(d, member)
	var first *korvelv1.Response
	proxy.setResponseEditor(func(response *korvelv1.Response) {
		if response.GetGroupInfo() != nil {
			first = cmp.Or(first, response)
			response.Body = first.Body
		}
	})
	h.requireNoError(d.ResyncGroup(h.ctx, group))
	if err := d.ResyncGroup(h.ctx, group); err == nil || !strings.Contains(err.Error(), "GroupInfo has epoch 1, but epoch 2 exists") {
		t.Errorf("second ResyncGroup returned %v, expected a refusal of epoch 1", err)
	}
	h.requireDelivery(group, d, member)
}
