//go:build interop

package interop

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/link"
)

// commitConcurrently makes one call for each of changes, and returns the number of calls that each commit completed.
func (s *testService) commitConcurrently(d *engine.Device, changes []engine.Change) (shareCounts []int) {
	positions := make([]engine.Position, len(changes))
	var calls sync.WaitGroup
	for index, change := range changes {
		calls.Go(func() { positions[index] = requireValue(d.Commit(s.ctx, s.groupID, change)) })
	}
	calls.Wait()
	for _, position := range positions {
		others := slices.DeleteFunc(slices.Clone(positions), func(other engine.Position) bool { return other != position })
		shareCounts = append(shareCounts, len(others))
	}
	return shareCounts
}

func TestOtherImplementationsFollowCarriedChanges(t *testing.T) {
	s := startService(t)
	config := s.buildDeviceConfig("kofi", "phone")
	config.Client = transport.Dial(transport.Config{
		Addresses: s.cluster.ClientAddresses(), TLS: s.cluster.ClientTLSConfig(),
		DialContext: link.New(100*time.Millisecond, 0).DialContext,
	})
	t.Cleanup(config.Client.Close)
	kofi := s.closeAtCleanup(requireValue(engine.Enrol(s.ctx, config)))
	s.groupID = requireValue(kofi.CreateGroup(s.ctx))
	bridges, users := []*bridge{s.startBridge("openmls"), s.startBridge("ts-mls")}, []string{"openmls", "ts-mls"}
	for index := range 8 {
		users = append(users, fmt.Sprint("guest", index))
		s.closeAtCleanup(requireValue(engine.Enrol(s.ctx, s.buildDeviceConfig(users[2+index], "phone"))))
	}
	addUsers := func(users []string) []int {
		var changes []engine.Change
		for _, user := range users {
			changes = append(changes, engine.Change{Add: []*engine.KeyPackage{requireValue(kofi.ClaimKeyPackage(s.ctx, user))}})
		}
		return s.commitConcurrently(kofi, changes)
	}

	t.Log("both join by a Welcome that lists carried changes")
	for {
		for _, b := range bridges {
			b.uploadKeyPackage()
		}
		if slices.Min(addUsers(users)[:len(bridges)]) > 1 {
			break
		}
		requireValue(kofi.RemoveMembers(s.ctx, s.groupID, users...))
	}
	for _, b := range bridges {
		b.joinGroup()
	}

	t.Log("both follow commits that carry Removes, and Adds")
	var removals []engine.Change
	for _, guest := range users[len(bridges):] {
		removals = append(removals, engine.Change{Remove: []string{guest}})
	}
	for isShared := false; !isShared; {
		removalCounts := s.commitConcurrently(kofi, removals)
		isShared = min(slices.Max(removalCounts), slices.Max(addUsers(users[len(bridges):]))) > 1
	}
	requireNoError(t, kofi.SyncGroup(s.ctx, s.groupID))
	expected := map[string]uint64{"kofi": 0}
	for _, user := range users {
		expected[user] = 0
	}
	for _, b := range bridges {
		b.processLog()
		if !bytes.Equal(b.checkMembers(expected), requireValue(kofi.GetGroup(s.groupID)).EpochAuthenticator) {
			t.Errorf("%s has another epoch authenticator", b.peer.implementation)
		}
	}
}
