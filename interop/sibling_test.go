//go:build interop

package interop

import (
	"bytes"
	"slices"
	"testing"

	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// siblingTest holds Kofi, with an SDK device and an OpenMLS device, and the SDK device of Ama.
type siblingTest struct {
	*testService
	phone, colleague *engine.Device
	openMLS          *siblingBridge
	// offlineDevices are further devices of Kofi.
	offlineDevices []engine.ID
}

func startSiblingTest(t *testing.T) *siblingTest {
	s := &siblingTest{testService: startService(t)}
	config := s.buildDeviceConfig("kofi", "phone")
	config.KeyPackageCount = -1 // The test decides whose KeyPackage Ama claims.
	config.Hooks.DisableHedging = true
	s.phone = s.closeAtCleanup(requireValue(engine.Enrol(s.ctx, config)))
	for range 2 {
		linked := s.linkDevice(s.phone, config)
		linked.Disconnect()
		s.offlineDevices = append(s.offlineDevices, linked.ID())
	}
	s.openMLS = s.linkOpenMLS(s.phone)
	s.colleague = s.closeAtCleanup(requireValue(engine.Enrol(s.ctx, s.buildDeviceConfig("ama", "phone"))))
	return s
}

func (s *siblingTest) followJoin(id engine.GroupID) *bridge {
	s.openMLS.processAccountLog()
	group := s.openMLS.addGroup(id)
	group.joinGroup()
	return group
}

func (s *siblingTest) inviteKofi() *bridge {
	id := requireValue(s.colleague.CreateGroup(s.ctx))
	requireValue(s.colleague.AddMembers(s.ctx, id, "kofi"))
	return s.followJoin(id)
}

func (s *siblingTest) createGroupOnPhone() *bridge {
	id := requireValue(s.phone.CreateGroup(s.ctx))
	requireValue(s.phone.AddMembers(s.ctx, id, "ama"))
	return s.followJoin(id)
}

// checkAgreement checks that all three devices are in the expected epoch. The SDK resyncs when it
// cannot derive a leaf, which would show here as a further epoch.
func (s *siblingTest) checkAgreement(group *bridge, expectedEpoch, revocationCount uint64) {
	s.t.Helper()
	group.processLog()
	authenticator := group.checkMembers(map[string]uint64{"kofi": revocationCount, "ama": 0})
	for _, d := range []*engine.Device{s.phone, s.colleague} {
		requireNoError(s.t, d.SyncGroup(s.ctx, group.groupID))
		if state := requireValue(d.GetGroup(group.groupID)); state.Epoch != expectedEpoch || !bytes.Equal(state.EpochAuthenticator, authenticator) {
			s.t.Fatalf("%s has epoch %d and authenticator %x, expected %d and %x",
				d.User(), state.Epoch, state.EpochAuthenticator, expectedEpoch, authenticator)
		}
	}
}

// checkLeafKeys has Ama commit, which both siblings can process only with their leaf's private key.
func (s *siblingTest) checkLeafKeys(group *bridge, expectedEpoch, revocationCount uint64) {
	s.t.Helper()
	requireValue(s.colleague.UpdateLeaf(s.ctx, group.groupID))
	s.checkAgreement(group, expectedEpoch, revocationCount)
}

// exchangeMessages has each device send a message to the two others.
func (s *siblingTest) exchangeMessages(group *bridge) {
	s.t.Helper()
	group.sendMessage("OpenMLS")
	requireValue(s.phone.Send(s.ctx, group.groupID, []byte("phone")))
	requireValue(s.colleague.Send(s.ctx, group.groupID, []byte("ama")))
	received := append(group.processLog(), s.receiveMessage(s.phone), s.receiveMessage(s.phone), s.receiveMessage(s.colleague), s.receiveMessage(s.colleague))
	if expected := []string{"phone", "ama", "OpenMLS", "ama", "OpenMLS", "phone"}; !slices.Equal(received, expected) {
		s.t.Fatalf("received %q, expected %q", received, expected)
	}
}

func TestOpenMLSIsSibling(t *testing.T) {
	s := startSiblingTest(t)
	epoch, revocationCount := uint64(2), uint64(0)
	// In each step, Kofi and then Ama commit once in every group.
	runStep := func(description string, change func(*bridge)) {
		t.Log(description)
		epoch += 2
		for _, group := range s.openMLS.groups {
			change(group)
			s.checkLeafKeys(group, epoch, revocationCount)
			s.exchangeMessages(group)
		}
	}
	followAccount := func(*bridge) { s.openMLS.processAccountLog() }

	t.Log("each derives the other's KeyPackages and created group")
	requireNoError(t, s.phone.UploadKeyPackages(s.ctx, 2))
	s.openMLS.uploadKeyPackage()
	for range 3 {
		s.inviteKofi()
	}
	s.createGroupOnPhone()
	created := s.openMLS.addGroup(engine.NewGroupID())
	created.createGroup()
	created.addMember("ama")
	for _, group := range s.openMLS.groups {
		s.checkLeafKeys(group, epoch, revocationCount)
	}

	runStep("the SDK commits", func(group *bridge) { requireValue(s.phone.UpdateLeaf(s.ctx, group.groupID)) })
	runStep("OpenMLS commits", func(group *bridge) { group.submitCommit(payload{}) })
	runStep("the SDK resyncs", func(group *bridge) { requireNoError(t, s.phone.ResyncGroup(s.ctx, group.groupID)) })
	runStep("OpenMLS resyncs", (*bridge).resyncGroup)
	s.openMLS.commitInnerGroup(nil)
	runStep("OpenMLS commits in a derivation epoch that it started", func(group *bridge) { group.submitCommit(payload{}) })

	requireValue(s.phone.Revoke(s.ctx, s.offlineDevices[0]))
	revocationCount = s.waitForRevocation(s.offlineDevices[0])
	epoch++ // OpenMLS has no generation ID after a Welcome, until a sibling commits.
	runStep("OpenMLS follows the SDK's inner Remove, and joins by the Welcomes of its Replacement", func(group *bridge) {
		followAccount(group)
		group.submitCommit(payload{})
	})

	s.phone.Disconnect()
	s.openMLS.revokeDevice(s.offlineDevices[1], revocationCount)
	revocationCount = s.waitForRevocation(s.offlineDevices[1])
	s.phone.Connect()
	runStep("the SDK follows OpenMLS's inner Remove and refreshes", followAccount)
}

// waitForRevocation returns the revocation count once the service reports every group as refreshed.
func (s *siblingTest) waitForRevocation(id engine.ID) uint64 {
	var status *korvelv1.RevocationStatus
	for !status.GetDone() {
		request := &korvelv1.GetRevocationRequest{DeviceKey: id[:]}
		status = s.openMLS.callService(&korvelv1.Request{Body: &korvelv1.Request_GetRevocation{GetRevocation: request}}).GetRevocation()
	}
	if int(status.RefreshedCount) != len(s.openMLS.groups) {
		s.t.Fatalf("status is %v, expected %d refreshed groups", status, len(s.openMLS.groups))
	}
	return status.RevocationCount
}

func TestSiblingsDetectCollidingGenerations(t *testing.T) {
	s := startSiblingTest(t)
	group := s.createGroupOnPhone()
	s.checkAgreement(group, 1, 0)
	request := group.buildSendRequest("OpenMLS")
	requireValue(s.phone.Send(s.ctx, group.groupID, []byte("phone")))
	if _, err := group.session.Call(s.ctx, request); korvelv1.GetErrorCode(err) != korvelv1.Error_DUPLICATE_GENERATION {
		t.Fatalf("the colliding message returned %v, expected DUPLICATE_GENERATION", err)
	}
	if received := group.processLog(); !slices.Equal(received, []string{"phone"}) {
		t.Fatalf("OpenMLS received %q, expected the phone's message", received)
	}
}

func TestOpenMLSResyncsBeyondItsGenerationWindow(t *testing.T) {
	const skippedGenerationLimit = 32
	s := startSiblingTest(t)
	first, skipped, last := s.createGroupOnPhone(), s.createGroupOnPhone(), s.createGroupOnPhone()
	s.checkAgreement(first, 1, 0)
	for _, group := range slices.Concat([]*bridge{first}, slices.Repeat([]*bridge{skipped}, skippedGenerationLimit), []*bridge{last}) {
		requireValue(s.phone.UpdateLeaf(s.ctx, group.groupID))
	}
	s.checkAgreement(last, 2, 0)
	if first.peer.tryOperation("process_message", payload{Message: first.fetchRecords()[0].Body}).Error == "" {
		t.Fatal("OpenMLS processed a generation beyond its window: update docs/interoperability.md")
	}
	first.resyncGroup()
	s.checkLeafKeys(first, 4, 0)
	s.exchangeMessages(first)
}
