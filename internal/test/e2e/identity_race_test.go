package e2e

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
)

func TestSubjectThatEnrolsUnderTwoNamesAtOnceGetsOneAccount(t *testing.T) {
	const nameCount = 4
	s, acme := newMailScenario(t)
	for subject := range 10 {
		var enrolments, signIns sync.WaitGroup
		var accountCount atomic.Int32
		signIns.Add(nameCount)
		for index := range nameCount {
			name, reportSignIn := fmt.Sprintf("user-%d-%d@acme.example", subject, index), sync.OnceFunc(signIns.Done)
			enrolments.Go(func() {
				defer reportSignIn()
				_, err := s.tryStartDevice(engine.Enrol, name, func(ctx context.Context, nonce string) (string, error) {
					defer signIns.Wait()
					defer reportSignIn()
					return acme.buildSignIn(fmt.Sprint(subject), name)(ctx, nonce)
				})
				if err == nil {
					accountCount.Add(1)
				}
			})
		}
		if enrolments.Wait(); accountCount.Load() != 1 {
			t.Fatalf("subject %d has %d accounts, expected 1", subject, accountCount.Load())
		}
	}
}
