package e2e

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/undo"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// sendFromLaptop sends count messages, spread over the groups, and returns their positions.
func (s *scenario) sendFromLaptop(count int) []string {
	positions := make([]string, count)
	s.requireNoError(fixture.RunParallel(s.ctx, count, func(ctx context.Context, index int) error {
		group := s.groups[index%len(s.groups)]
		position, err := s.laptop.Send(ctx, group, []byte("wire the money"))
		positions[index] = fmt.Sprint(group, position.Sequence, position.Epoch)
		return err
	}))
	return positions
}

func (s *scenario) requireSentMessages(client undo.Client, expected []string) {
	s.t.Helper()
	messages, err := client.ListSentMessages(s.ctx)
	s.requireNoError(err)
	var actual []string
	for _, message := range messages {
		actual = append(actual, fmt.Sprint(engine.GroupID(message.GroupId), message.Sequence, message.Epoch))
	}
	if !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
		s.t.Fatalf("the list has %d positions, which differ from the expected %d", len(actual), len(expected))
	}
}

func TestOwnerAndHelpDeskListTheMessagesOfARevokedDevice(t *testing.T) {
	s := newScenario(t, nil)
	phone, laptopID := s.linkDevice("phone"), s.laptop.ID()
	s.createGroups(12)
	earlier := s.sendFromLaptop(5)
	time.Sleep(2 * time.Millisecond) // Times have a resolution of 1 ms.
	theftTime := time.Now()
	expected := s.sendFromLaptop(1100)
	s.requireNoError(phone.Sync(s.ctx))
	s.requireSuccess(fixture.SendProbe(s.ctx, s.groups, phone))
	s.requireSuccess(s.colleague.RemoveMembers(s.ctx, s.groups[0], s.user))
	s.requireNoError(s.laptop.LeaveGroup(s.ctx, s.groups[1]))

	_, err := s.laptop.NewUndoClient(phone.ID(), theftTime).ListSentMessages(s.ctx)
	s.requireRefusal(err, korvelv1.Error_NOT_FOUND)
	s.requireSuccess(phone.Revoke(s.ctx, laptopID))
	s.requireSentMessages(phone.NewUndoClient(laptopID, theftTime), expected)
	s.requireSuccess(phone.WatchRevocation(s.ctx, laptopID, nil))
	s.requireSentMessages(phone.NewUndoClient(laptopID, time.Time{}), slices.Concat(earlier, expected))
	_, err = s.colleague.NewUndoClient(laptopID, theftTime).ListSentMessages(s.ctx)
	s.requireRefusal(err, korvelv1.Error_NOT_FOUND)

	ctx, client := s.dialAdmin()
	s.ctx = ctx
	s.requireSentMessages(admin.NewUndoClient(client, s.user, laptopID[:], theftTime), expected)
	request := &korvelv1.ListSentMessagesRequest{User: s.user, DeviceKey: laptopID[:]}
	if page, err := client.ListSentMessages(ctx, request); len(page.GetMessages()) != 1000 {
		t.Fatalf("the first page has %d messages and the error %v, expected 1000", len(page.GetMessages()), err)
	}
	for size, isValid := range map[int]bool{3: false, korvelv1.GroupIDBytes + 8: true} {
		request.Cursor = bytes.Repeat([]byte{0xff}, size)
		if _, err := client.ListSentMessages(ctx, request); (err == nil) != isValid {
			t.Errorf("a cursor of %d bytes gave the error %v", size, err)
		}
	}
}

func TestSentMessagesAreListedAfterARestore(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createGroups(3)
	theftTime := time.Now()
	expected := s.sendFromLaptop(6)
	s.stealLaptop()
	rollBack := s.createBackup()
	s.revokeLaptop(phone)
	rollBack()
	s.requireFence()
	s.resumeShards(restore.Options{})
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	s.requireSentMessages(phone.NewUndoClient(s.laptop.ID(), theftTime), expected)
}
