package engine_test

import (
	"context"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/virtualclient"
)

// enrolOfflineUsers returns the names of count new users who have only a last-resort KeyPackage.
func (h *harness) enrolOfflineUsers(template *fixture.Device, count int) []string {
	users := make([]string, count)
	h.requireNoError(fixture.RunParallel(h.ctx, count, func(ctx context.Context, index int) error {
		users[index] = engine.NewGroupID().String()
		config := engine.Config{User: users[index], Name: "phone", Client: template.Config.Client, SignIn: cluster.SignIn(users[index]), KeyPackageCount: -1}
		enrolled, err := engine.Enrol(ctx, config)
		if err != nil {
			return err
		}
		return enrolled.Close()
	}))
	return users
}

func (h *harness) measureStore(source store.Store, prefix string) (keyCount, byteCount int64) {
	h.requireNoError(source.Scan(prefix, func(_ string, value []byte) error {
		keyCount, byteCount = keyCount+1, byteCount+int64(len(value))
		return nil
	}))
	return keyCount, byteCount
}

func TestCommitWritesAFractionOfTheTree(t *testing.T) {
	tier.SkipIfShort(t)
	const memberCount, commitCount = 200, 40
	h := newHarness(t)
	disk, err := store.OpenSQLite(filepath.Join(t.TempDir(), "device.db"), make([]byte, store.KeyBytes))
	h.requireNoError(err)
	defer disk.Close()
	defer h.CloseClients()
	counter := newCrashingStore(disk, math.MaxInt64)
	committer, follower := h.enrolUser(), h.enrolUser(withStore(counter))
	users := append(h.enrolOfflineUsers(committer, memberCount-2), follower.User())
	group, err := committer.CreateGroupWith(h.ctx, users...)
	h.requireNoError(err)
	h.requireDelivery(group, committer, follower)
	_, treeBytes := h.measureStore(disk, "chunk/")

	counter.writtenBytes.Store(0)
	for index := range commitCount {
		h.requireSuccess(committer.RemoveMembers(h.ctx, group, users[index]))
		h.requireNoError(follower.SyncGroup(h.ctx, group))
		if index%3 == 0 {
			follower = h.reopenDevice(follower, counter)
		}
	}
	if commitBytes := counter.writtenBytes.Load() / commitCount; commitBytes > treeBytes/8 {
		t.Errorf("a commit wrote %d bytes for a tree of %d bytes", commitBytes, treeBytes)
	}
	members, err := follower.ListMembers(group)
	h.requireNoError(err)
	if !slices.Equal(members[1:], users[commitCount:]) {
		t.Errorf("group has %d members, expected %d", len(members), memberCount-commitCount)
	}
	h.requireDelivery(group, follower, committer)

	h.requireSuccess(committer.RemoveMembers(h.ctx, group, follower.User()))
	h.receiveEvent(follower, engine.EventRemoved)
	for _, prefix := range []string{"state/", "chunk/", "delta/"} {
		if keyCount, _ := h.measureStore(disk, prefix); keyCount != 0 {
			t.Errorf("%d keys with prefix %q remain after the removal", keyCount, prefix)
		}
	}
}

func TestStoredTreeGrowsAndShrinks(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	committer, follower := h.enrolUser(), h.enrolUser()
	group, users := h.createGroup(committer, follower), h.enrolOfflineUsers(committer, 40)
	for index, user := range users {
		h.requireSuccess(committer.AddMembers(h.ctx, group, user))
		h.requireDelivery(group, follower, committer)
		if index%7 == 0 {
			follower = h.reopenDevice(follower, follower.Config.Store)
		}
	}
	h.requireSuccess(follower.RemoveMembers(h.ctx, group, users...))
	h.requireDelivery(group, h.reopenDevice(follower, follower.Config.Store), h.reopenDevice(committer, committer.Config.Store))
}

// readCountingStore counts the reads of one group's state.
type readCountingStore struct {
	store.Store
	key       atomic.Value
	readCount atomic.Int64
}

func (s *readCountingStore) Get(key string) ([]byte, error) {
	if key == s.key.Load() {
		s.readCount.Add(1)
	}
	return s.Store.Get(key)
}

func TestBusyGroupStaysLoadedWhileOthersAreEvicted(t *testing.T) {
	h, disk := newHarness(t), &readCountingStore{Store: store.NewMemory()}
	member := h.enrolUser(withStore(disk), func(config *engine.Config) { config.MaxLoadedGroups = 4 })
	var groups []engine.GroupID
	for range 20 {
		group, err := member.CreateGroup(h.ctx)
		h.requireNoError(err)
		groups = append(groups, group)
	}
	member.Disconnect()
	// This empties the write queue, which would serve the reads.
	h.requireNoError(member.Acknowledge())
	countLoads := func(group engine.GroupID) int64 {
		disk.key.Store("state/" + group.String())
		for _, other := range groups {
			h.requireSuccess(member.GetGroup(groups[0]))
			h.requireSuccess(member.GetGroup(other))
		}
		return disk.readCount.Swap(0)
	}
	countLoads(groups[0])
	if busyCount, idleCount := countLoads(groups[0]), countLoads(groups[10]); busyCount != 0 || idleCount != 1 {
		t.Errorf("the busy group was loaded %d times and an idle one %d times, expected 0 and 1", busyCount, idleCount)
	}
}

func TestOnlyTheStatesOfTheLatestCommitsStayLoaded(t *testing.T) {
	h, disk := newHarness(t), &readCountingStore{Store: store.NewMemory()}
	member, colleague := h.enrolUser(withStore(disk)), h.enrolUser()
	groups := make([]engine.GroupID, 20)
	for index := range groups {
		groups[index] = h.createGroup(member, colleague)
		h.requireSuccess(member.UpdateLeaf(h.ctx, groups[index]))
	}
	member.Disconnect()
	h.requireNoError(member.Acknowledge())
	for index, expected := range map[int]int64{0: 1, len(groups) - 1: 0} {
		disk.key.Store("state/" + groups[index].String())
		h.requireSuccess(member.GetGroup(groups[index]))
		if count := disk.readCount.Swap(0); count != expected {
			t.Errorf("group %d was loaded %d times, expected %d", index, count, expected)
		}
	}
}

func TestDerivationEpochsAreDeletedAfterRevocations(t *testing.T) {
	h := newHarness(t)
	phone, member := h.enrolUser(func(config *engine.Config) { config.SelfUpdateInterval = 200 * time.Millisecond }), h.enrolUser()
	group := h.createGroup(phone, member)
	for range 5 {
		laptop := h.linkDevice(phone)
		h.revokeDevice(phone, laptop)
	}
	// This SelfUpdateInterval also starts a new epoch every 800 ms, and those must be kept.
	h.waitUntil("the store has only epochs that follow the last revocation", func() bool {
		secrets, err := engine.ReadSecrets(h.copyStore(phone.Config.Store))
		h.requireNoError(err)
		return !slices.ContainsFunc(secrets.Keyring.Epochs(), func(epoch *virtualclient.Epoch) bool {
			issued, err := credential.Parse(epoch.Credential())
			return err != nil || issued.RevocationCount < 5
		})
	})
	h.requireDelivery(group, phone, member)
}
