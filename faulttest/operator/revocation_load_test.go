//go:build faulttest

package operator

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// sendInterval is the pause between two messages to one group.
const sendInterval = 100 * time.Millisecond

// revocationLoad sends to each group continually, while owners link a laptop and revoke it again. No call is repeated,
// and any error fails the test.
type revocationLoad struct {
	*cluster
	sender  *application
	readers []*application
	groups  []device.GroupID
	workers sync.WaitGroup
	// pause is held for reading by each step of a worker.
	pause           sync.RWMutex
	isStopped       atomic.Bool
	revocationCount atomic.Int32

	mutex                       sync.Mutex
	sentTexts                   map[device.GroupID][]string
	slowestLockout, slowestSend time.Duration
}

func startRevocationLoad(c *cluster, groupCount, ownerCount int) *revocationLoad {
	l := &revocationLoad{cluster: c, sender: c.enrolUser("sender", "phone"), sentTexts: map[device.GroupID][]string{}}
	var owners []string
	for index := range ownerCount {
		owners = append(owners, fmt.Sprint("owner", index))
		l.readers = append(l.readers, c.enrolUser(owners[index], "phone"))
	}
	for range groupCount {
		l.groups = append(l.groups, l.sender.createGroup(owners...))
	}
	for _, group := range l.groups {
		l.startWorker(sendInterval, func(index int) error { return l.sendText(group, fmt.Sprint("message ", index)) })
	}
	for _, phone := range l.readers {
		l.startWorker(0, func(index int) error { return l.revokeNewLaptop(phone, fmt.Sprint("laptop", index)) })
	}
	c.t.Cleanup(l.stopWorkers)
	return l
}

func (l *revocationLoad) startWorker(interval time.Duration, runStep func(index int) error) {
	l.workers.Go(func() {
		for index := 0; !l.isStopped.Load(); index++ {
			l.pause.RLock()
			err := runStep(index)
			l.pause.RUnlock()
			if err != nil {
				l.t.Error(err)
				l.isStopped.Store(true)
			}
			time.Sleep(interval)
		}
	})
}

func (l *revocationLoad) stopWorkers() {
	l.isStopped.Store(true)
	l.workers.Wait()
}

func (l *revocationLoad) sendText(group device.GroupID, text string) error {
	start := time.Now()
	if _, err := l.sender.Send(l.sender.createContext(), group, []byte(text)); err != nil {
		return fmt.Errorf("send %q: %w", text, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sentTexts[group], l.slowestSend = append(l.sentTexts[group], text), max(l.slowestSend, time.Since(start))
	return nil
}

// revokeNewLaptop measures the lockout until the revocation is acknowledged.
func (l *revocationLoad) revokeNewLaptop(phone *application, name string) error {
	laptop := l.installApplication(phone.config.User, name)
	if err := laptop.startDevice(phone.approveNewDevice); err != nil {
		return fmt.Errorf("link %s: %w", laptop, err)
	}
	defer laptop.closeDevice()
	ctx, start, lockout := phone.createContext(), time.Now(), time.Duration(0)
	if _, err := phone.Revoke(ctx, laptop.ID()); err != nil {
		return fmt.Errorf("revoke %s: %w", laptop, err)
	}
	status, err := phone.WatchRevocation(ctx, laptop.ID(), func(status *korvelv1.RevocationStatus) {
		if status.Acknowledged && lockout == 0 {
			lockout = time.Since(start)
		}
	})
	if err != nil || lockout == 0 {
		return fmt.Errorf("watch the revocation of %s: status {%v}: %w", laptop, status, err)
	}
	if _, err := laptop.Send(ctx, l.groups[0], []byte("from a revoked device")); !errors.Is(err, device.ErrRevoked) {
		return fmt.Errorf("Send of the revoked device %s returned %w, expected ErrRevoked", laptop, err)
	}
	l.revocationCount.Add(1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.slowestLockout = max(l.slowestLockout, lockout)
	return nil
}

func (l *revocationLoad) waitForRevocations(count int) {
	l.t.Helper()
	expectedCount := l.revocationCount.Load() + int32(count)
	harness.RequireSuccess(l.t, "wait for revocations", retryCall(4*callTimeout, func() error {
		if actualCount := l.revocationCount.Load(); actualCount < expectedCount && !l.isStopped.Load() {
			return fmt.Errorf("%d revocations are done, expected %d", actualCount, expectedCount)
		}
		return nil
	}))
	if l.isStopped.Load() {
		l.t.FailNow()
	}
}

// stopAndVerify checks that each owner has shown exactly the acknowledged messages, in order.
func (l *revocationLoad) stopAndVerify() {
	l.stopWorkers()
	messageCount := 0
	for group, texts := range l.sentTexts {
		messageCount += len(texts)
		for _, reader := range l.readers {
			reader.expectMessages(group, texts...)
		}
	}
	l.t.Logf("%d messages, the slowest in %v; %d revocations, the slowest lockout in %v",
		messageCount, l.slowestSend, l.revocationCount.Load(), l.slowestLockout)
}
