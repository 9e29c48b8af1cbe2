//go:build faulttest

package stress

import (
	"context"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/mls"
	kv "korvel.example/korvel/proto/korvel/v1"
)

// commitRepeatedly submits commits that look like repairs and omit the service's proposals, until ctx ends. Each
// request claims to have waited for claimedWait.
func (e *env) commitRepeatedly(ctx context.Context, secrets *de.Secrets, id de.GroupID, claimedWait time.Duration) (acceptedCount int) {
	session, state := e.OpenSession(secrets.User, secrets.DeviceKey), secrets.Groups[id].Group
	for sequence := secrets.Groups[id].Sequence; ctx.Err() == nil; {
		result, err := state.Commit(mls.CommitOptions{})
		if err != nil {
			e.t.Errorf("create a commit: %v", err)
			break
		}
		request := &kv.CommitRequest{
			Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(), AfterSequence: sequence, RoundTripMs: 1,
			KeyTable: &kv.KeyTable{Recipients: [][]byte{kv.EncodeRecoveryRecipient(0)}, Entries: [][]byte{{0}}},
		}
		response, _ := session.Call(transport.WithStartTime(ctx, time.Now().Add(-claimedWait)),
			&kv.Request{GroupId: id[:], Body: &kv.Request_Commit{Commit: request}})
		if reply := response.GetCommit(); reply.GetSequence() != 0 {
			state, sequence = result.Group, reply.Sequence
			acceptedCount++
			time.Sleep(200 * time.Millisecond)
		} else if reply.GetConflict().GetEpoch() > state.Epoch() {
			break
		}
	}
	return acceptedCount
}

// A user whom the thief has added makes the service propose the stale leaf's eviction, and then commits without it. Each
// commit claims a hold. The phone's refresh must still end in 60 s (P3). In the control, the commits claim no wait.
func TestFaultAddedUsersHoldsBlockARefresh(t *testing.T) {
	run := func(t *testing.T, claimedWait time.Duration) {
		e := newEnv(t, 3*time.Minute, localcluster.Options{})
		laptop, mallory := e.enrol("laptop"), e.enrol("mallory")
		phone := e.link(laptop, "phone", e.withRoundTrip(400*time.Millisecond, 8))
		id := e.group(laptop, phone, mallory)
		phone.Disconnect()
		secrets := e.exportSecretsAndClose(mallory)
		e.revokeUntilSealed(laptop)
		session, awaitUnseal := e.OpenSession(secrets.User, secrets.DeviceKey), &kv.AwaitUnsealRequest{SealWaitMs: 60_000}
		for isProposed := false; !isProposed; {
			response, err := session.Call(e.ctx, &kv.Request{GroupId: id[:], Body: &kv.Request_AwaitUnseal{AwaitUnseal: awaitUnseal}})
			e.ok(err)
			isProposed = response.GetUnseal().CommitRequired
		}

		ctx, cancel := context.WithTimeout(e.ctx, time.Minute)
		var commits sync.WaitGroup
		defer commits.Wait()
		defer cancel()
		commits.Go(func() {
			t.Logf("%d commits of mallory were accepted", e.commitRepeatedly(ctx, secrets, id, claimedWait))
		})
		start := time.Now()
		phone.Connect()
		if status, err := e.awaitStatus(ctx, laptop.User(), laptop.ID(), isDone); err != nil {
			t.Errorf("the revocation is not done 60 s after the phone has connected: {%v}", status)
		}
		t.Logf("the wait took %v", time.Since(start))
	}
	t.Run("fault", func(t *testing.T) { run(t, time.Minute) })
	t.Run("control", func(t *testing.T) { run(t, 0) })
}

// No sibling is online, and a user whom the thief has added commits repeatedly without the proposed eviction. A distant
// member's Send must still end within 60 s. In the control, the added user commits nothing.
func TestFaultAddedUsersCommitsBlockAnEviction(t *testing.T) {
	run := func(t *testing.T, hasCommits bool) {
		e := newEnv(t, 3*time.Minute, localcluster.Options{})
		laptop, mallory := e.enrol("laptop"), e.enrol("mallory")
		phone, sender := e.link(laptop, "phone"), e.enrol("sender", e.withRoundTrip(400*time.Millisecond, 8))
		phone.Disconnect()
		id := e.group(laptop, sender, mallory)
		secrets := e.exportSecretsAndClose(mallory)
		e.revokeUntilSealed(laptop)

		ctx, cancel := context.WithTimeout(e.ctx, 65*time.Second)
		var commits sync.WaitGroup
		defer commits.Wait()
		defer cancel()
		if hasCommits {
			for range 4 { // She asks for a short pause in each epoch before the sender can ask for its own.
				session, pause := e.OpenSession(secrets.User, secrets.DeviceKey), &kv.AwaitUnsealRequest{AfterSequence: secrets.Groups[id].Sequence, CommitPauseMs: 1}
				commits.Go(func() {
					for ctx.Err() == nil {
						response, _ := session.Call(ctx, &kv.Request{GroupId: id[:], Body: &kv.Request_AwaitUnseal{AwaitUnseal: pause}})
						pause.AfterSequence = max(pause.AfterSequence, response.GetUnseal().GetMissed().GetHeadSequence())
						time.Sleep(time.Millisecond)
					}
				})
			}
			commits.Go(func() { t.Logf("%d commits of mallory were accepted", e.commitRepeatedly(ctx, secrets, id, 0)) })
		}
		start := time.Now()
		if _, err := sender.Send(ctx, id, []byte("after the seal")); err != nil {
			t.Errorf("the Send in the sealed group has failed: %v", err)
		}
		t.Logf("the Send took %v", time.Since(start))
	}
	t.Run("fault", func(t *testing.T) { run(t, true) })
	t.Run("control", func(t *testing.T) { run(t, false) })
}
