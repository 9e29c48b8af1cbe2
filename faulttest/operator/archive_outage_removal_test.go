//go:build faulttest

package operator

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// O15, O16. Members remove users at the same time during an outage of the archive, so that one commit carries the
// changes of others. A call that succeeds must survive a rollback.
func TestHeldCarriedRemovalsWaitForTheArchive(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOutage bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		var removers []*application
		var users []string
		for index := range 6 {
			removers = append(removers, c.enrolUser(fmt.Sprint("member", index), "phone"))
			c.enrolUser(fmt.Sprint("guest", index), "phone").closeDevice()
			users = append(users, fmt.Sprint("guest", index), fmt.Sprint("member", index))
		}
		witness := c.enrolUser("witness", "phone")
		group := witness.createGroup(users...)
		witness.sendMessages(group, "first")
		witness.closeDevice()
		for _, remover := range removers {
			remover.expectMessage(group, "first")
		}
		time.Sleep(2 * time.Second)
		c.snapshotVolumes("snapshot")
		resumeArchive := func() {}
		if hasOutage {
			resumeArchive = c.interruptArchive()
		}
		var calls sync.WaitGroup
		results := make([]error, len(removers))
		for index, remover := range removers {
			calls.Go(func() {
				_, results[index] = remover.RemoveMembers(harness.CreateContext(t, 12*time.Second), group, fmt.Sprint("guest", index))
				remover.closeDevice()
			})
		}
		calls.Wait()
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		resumeArchive()
		c.bootSnapshot("snapshot")
		if _, isFenced := c.waitUntilHealthyOrFenced(); isFenced {
			c.requireOperator("recover")
		}
		witness.openDevice().sendMessages(group, "after the rollback")
		members, err := witness.ListMembers(group)
		harness.RequireSuccess(t, "list the members", err)
		for index, result := range results {
			if user := fmt.Sprint("guest", index); result == nil && slices.Contains(members, user) {
				t.Errorf("RemoveMembers of %s has succeeded, but that user is a member again", user)
			}
		}
	})
}

// docs/archive.md: removals apply during an outage. The thief has approved a device and added a user, and one decision
// is to end both.
func TestFaultArchiveOutageStopsAReviewBeforeItsRemovals(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOutage bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s, accomplice := c.prepareTheft("kofi"), c.enrolUser("mallory", "phone")
		tablet := s.laptop.openDevice().linkDevice("tablet")
		tablet.closeDevice()
		s.laptop.addMembers(s.group, "mallory")
		accomplice.sendWhenMember(s.group, "joined")
		s.laptop.closeDevice()
		harness.RequireSuccess(t, "revoke the laptop", s.phone.revokeDevice(s.laptop.ID()))
		review, err := s.phone.GetReview(s.phone.createContext(), s.laptop.ID())
		harness.RequireSuccess(t, "get the review", err)
		if hasOutage {
			c.interruptArchive()
		}
		_, err = s.phone.DecideReview(s.phone.createContext(), review, []device.ID{tablet.ID()}, review.Additions)
		t.Log("the decision returned", err)
		if _, err := accomplice.Send(harness.CreateContext(t, 3*time.Second), s.group, []byte("still here")); err == nil {
			t.Error("after the decision, the added user still sends")
		}
	})
}
