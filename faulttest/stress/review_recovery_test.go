//go:build faulttest

package stress

import (
	"context"
	"testing"
	"time"

	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/localcluster"
	kv "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// readHelpDeskStatus waits until the revocation of d is done, and returns its status with the review.
func (e *env) readHelpDeskStatus(d *dev) (status *kv.RevocationStatus) {
	e.t.Helper()
	e.ok2(e.awaitStatus(e.ctx, d.User(), d.ID(), isDone))
	e.ok(e.admin(e.ctx, func(ctx context.Context, client korvelgrpc.AdminClient) (err error) {
		id := d.ID()
		status, err = client.GetRevocation(ctx, &kv.GetDeviceRevocationRequest{User: d.User(), DeviceKey: id[:], CountChanges: true})
		return err
	}))
	return status
}

// A recovery needs only the sign-in that a link needs too, but its device has no approver. So the review of the stolen
// device omits it and reads as closed, while the thief reads on (docs/undo.md#the-review). In the control, the thief links.
func TestFaultRecoveryHidesADeviceFromTheReview(t *testing.T) {
	run := func(t *testing.T, recovers bool) {
		e := newEnv(t, 3*time.Minute, localcluster.Options{})
		laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
		id := e.group(colleague, laptop)
		start := linkFunc(laptop)
		if recovers {
			start = de.Recover
		}
		implant := e.start(start, laptop.User(), "implant")
		e.ok(e.adminRevoke(e.ctx, laptop.User(), laptop.ID()))
		review := e.readHelpDeskStatus(laptop).Review
		e.send(colleague, id, "after the report")
		e.expectTexts(implant, id, "after the report")
		if !review.IsOpen || len(review.Devices) != 1 {
			t.Errorf("the thief's device reads after done, but the help desk's review has is_open=%t and %d devices, expected true and 1",
				review.IsOpen, len(review.Devices))
		}
	}
	t.Run("fault", func(t *testing.T) { run(t, true) })
	t.Run("control", func(t *testing.T) { run(t, false) })
}
