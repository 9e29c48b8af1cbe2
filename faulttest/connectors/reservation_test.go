//go:build faulttest

package connectors

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// C1. A user who is renamed just after a failed enrolment must not wait for its reservation to expire.
func TestFaultReservationDelaysARenamedUser(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRenamed bool) {
		c := startCluster(t, clusterOptions{})
		enrolSubject := func(subject, name string) error {
			a := c.installApplication(c.createPerson(subject, name), "phone")
			defer a.closeDevice()
			return a.startDevice(func(_ context.Context, config device.Config) (*device.Device, error) {
				return device.Enrol(harness.CreateContext(t, 2*time.Second), config)
			})
		}
		for round := range 16 {
			var calls sync.WaitGroup
			for index := range 2 {
				calls.Go(func() {
					subject, name := fmt.Sprint(round, "/", index), fmt.Sprint("ama", round)
					firstErr := enrolSubject(subject, name)
					if firstErr == nil {
						return
					} else if isRenamed {
						name = fmt.Sprint("yaw", round)
					}
					err := enrolSubject(subject, name)
					if t.Logf("%v, then %v", firstErr, err); errors.Is(err, context.DeadlineExceeded) {
						t.Errorf("Enrol timed out on a healthy cluster: %q", err)
					}
				})
			}
			calls.Wait()
		}
	})
}
