package e2e

import (
	"testing"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
	"korvel.example/korvel/internal/restore"
)

// linkPhoneWithoutUploads creates one group. The returned phone is the user's only connected device, and
// uploads no KeyPackage in the background.
func (s *restoreScenario) linkPhoneWithoutUploads() *fixture.Device {
	phone := s.linkDevice("phone", func(config *deviceengine.Config) { config.Hooks.DisableRefresh = true })
	s.createGroups(1)
	s.verifyConvergence(s.groups[0], phone, s.laptop, s.colleague)
	s.laptop.Disconnect()
	return phone
}

// The phone's rebuild gives its leaf a newer credential than that of the last-resort KeyPackage in the first backup.
func TestSecondRestoreReplacesTheLeafOfTheFirstRebuilder(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkPhoneWithoutUploads()
	group := s.groups[0]
	s.createBackup()()
	s.resumeShards(restore.Options{})
	s.waitForTexts(s.sendMessages(phone, group, "first", 1), s.colleague)

	rollBack := s.createBackup()
	s.requireSuccess(s.colleague.UpdateLeaf(s.ctx, group))
	s.requireNoError(phone.SyncGroup(s.ctx, group))
	phone.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})

	later := s.sendMessages(s.colleague, group, "later", 1)
	phone.Connect()
	s.requireNoError(phone.Sync(s.ctx))
	s.waitForTexts(later, phone)
}
