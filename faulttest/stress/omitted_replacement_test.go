//go:build faulttest

package stress

import (
	"context"
	"slices"
	"testing"
	"time"

	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/mls"
	kv "korvel.example/korvel/proto/korvel/v1"
)

// omitReplacements makes a device ignore the invited Replacements of user.
func (e *env) omitReplacements(user string) option {
	isOmitted := func(replacement *kv.Replacement) bool {
		keyPackage, err := mls.ParseKeyPackage(replacement.KeyPackage)
		return err == nil && pendingchange.ReadUser(keyPackage.Leaf) == user
	}
	return e.withFrames(func(frame *kv.ServerFrame) {
		for _, update := range frame.GroupUpdates {
			if invitation := update.CommitInvitation; invitation != nil {
				invitation.Replacements = slices.DeleteFunc(invitation.Replacements, isOmitted)
			}
		}
		for _, response := range frame.Responses {
			if conflict := response.GetCommit().GetConflict(); conflict != nil {
				conflict.Replacements = slices.DeleteFunc(conflict.Replacements, isOmitted)
			}
		}
	})
}

// The thief has added three users. Two revoke a device every 700 ms, within their quotas, and the third commits only
// their Replacements. The distant phone's refresh must still end in 60 s (P3). In the control, every Replacement is committed.
func TestFaultOtherUsersReplacementsBlockARefresh(t *testing.T) {
	const period = 700 * time.Millisecond
	run := func(t *testing.T, omitsReplacement bool) {
		e := newEnv(t, 3*time.Minute, localcluster.Options{})
		laptop := e.enrol("laptop")
		phone, omittedUser := e.link(laptop, "phone", e.withRoundTrip(time.Second, 8)), ""
		if omitsReplacement {
			omittedUser = laptop.User()
		}
		committer := e.enrol("committer", e.omitReplacements(omittedUser))
		waitForMembers := func(c *de.Config) { c.Hooks.DisableHedging, c.Hooks.IgnoreUnattendedGroups = true, true }
		var revokers []*dev
		for range 2 {
			revokers = append(revokers, e.enrol("revoker", e.omitReplacements(omittedUser), waitForMembers))
		}
		e.group(laptop, append(revokers, phone, committer)...)
		phone.Disconnect()
		e.revokeUntilSealed(laptop)

		for _, revoker := range revokers {
			defer e.churn(revoker.User(), period, func(ctx context.Context, id de.ID) error {
				_, err := revoker.Revoke(ctx, id)
				return err
			})()
			time.Sleep(period / 2)
		}
		ctx, cancel := context.WithTimeout(e.ctx, time.Minute)
		defer cancel()
		start := time.Now()
		phone.Connect()
		if _, err := e.awaitStatus(ctx, laptop.User(), laptop.ID(), isDone); err != nil {
			t.Error("the revocation is not done 60 s after the phone has connected")
		}
		t.Logf("the wait took %v", time.Since(start))
	}
	t.Run("fault", func(t *testing.T) { run(t, true) })
	t.Run("control", func(t *testing.T) { run(t, false) })
}
