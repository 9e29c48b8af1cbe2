package flowcontrol

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/test/bubble"
)

// joinUsers returns a session for each of userCount users of organization.
func joinUsers(c *Controller, organization string, userCount int) []Usage {
	sessions := make([]Usage, userCount)
	for index := range sessions {
		c.JoinOrganization(&sessions[index], organization, fmt.Sprint(organization, index))
	}
	c.organizations.updateShares()
	return sessions
}

func submitRead(c *Controller, session *Usage) (_ *recordedRequest, exhaustedScope string) {
	r := new(recordedRequest)
	exhaustedScope = c.Admit(&r.Ticket, Request{Kind: traffic.KindRead, Session: session, Shard: shard.NewID(shard.KindGroup, 0)})
	if exhaustedScope == "" {
		r.Submit(r)
	}
	return r, exhaustedScope
}

func TestBacklogOfOneOrganizationTakesNeitherMemoryNorTurnOfAnother(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := NewController(Config{Layout: modelLayout, MaxBytes: 16 << 20})
		flooding, other := joinUsers(c, "flooding", 2000), joinUsers(c, "other", 2000)
		var requests []*recordedRequest
		for index := range flooding {
			r, _ := submitRead(c, &flooding[index])
			requests = append(requests, r)
		}
		time.Sleep(time.Millisecond)
		r, exhaustedScope := submitRead(c, &other[0])
		requests[0].Release(false)
		requests[1].Release(false)
		synctest.Wait()
		if !r.isStarted.Load() {
			t.Errorf("the other organization's request met the limit %q, and got neither of two slots", exhaustedScope)
		}
	})
}

// surgeModel has a processor that serves 1,000 messages a second, and ten organizations of equal size.
type surgeModel struct {
	// The first organization offers firstRate, and each of the others otherRate.
	firstRate, otherRate int
}

type timedMessage struct {
	Ticket
	processor *bottleneck
	finish    func()
}

func (m *timedMessage) IsAbandoned() bool { return false }
func (m *timedMessage) ExpireRequest()    { m.Release(false) }

func (m *timedMessage) StartRequest() {
	m.processor.serve(1, time.Millisecond, func() {
		m.Release(true)
		m.finish()
	})
}

// runModel returns the rate at which the first organization is served, and the p90 of the latency of the others.
func (m surgeModel) runModel(t *testing.T) (firstRate int, otherLatency time.Duration) {
	const organizationCount, duration = 10, 10 * time.Second
	bubble.RunTest(t, func(t *testing.T) {
		processor := &bottleneck{unitsPerSecond: 1000}
		c := NewController(Config{Layout: modelLayout, MaxBytes: 256 << 20, MeasureQueueDelay: func() time.Duration {
			processor.mutex.Lock()
			defer processor.mutex.Unlock()
			return max(0, processor.busyUntil-traffic.ReadClock())
		}})
		go c.Run(t.Context())
		var mutex sync.Mutex
		var latencies [2][]time.Duration
		var senders sync.WaitGroup
		for index := range organizationCount {
			sessions, start := joinUsers(c, fmt.Sprint("organization", index), 100), time.Now()
			senders.Go(func() {
				random, class := rand.New(rand.NewPCG(1, uint64(index))), min(index, 1)
				for time.Since(start) < duration {
					time.Sleep(time.Duration(random.ExpFloat64() / float64([]int{m.firstRate, m.otherRate}[class]) * float64(time.Second)))
					sendTime := time.Now()
					message := &timedMessage{processor: processor, finish: func() {
						mutex.Lock()
						defer mutex.Unlock()
						if time.Since(start) < duration {
							latencies[class] = append(latencies[class], time.Since(sendTime))
						}
					}}
					c.Admit(&message.Ticket, Request{
						Kind: traffic.KindMessage, Session: &sessions[random.IntN(len(sessions))],
						Shard: shard.NewID(shard.KindGroup, random.IntN(modelLayout.GroupShardCount)),
					})
					message.Submit(message)
				}
			})
		}
		senders.Wait()
		time.Sleep(2 * traffic.KindMessage.GetPolicy().Timeout)
		mutex.Lock()
		defer mutex.Unlock()
		slices.Sort(latencies[1])
		firstRate, otherLatency = len(latencies[0])/int(duration.Seconds()), latencies[1][len(latencies[1])*9/10]
		if c.CountBytes() != 0 {
			t.Errorf("%d bytes remain admitted", c.CountBytes())
		}
	})
	return firstRate, otherLatency
}

func TestExcessOfAnOrganizationGetsOnlySpareCapacity(t *testing.T) {
	for name, c := range map[string]struct {
		model           surgeModel
		minFirstRate    int
		maxOtherLatency time.Duration
	}{
		"ten times its share": {surgeModel{1000, 70}, 100, 20 * time.Millisecond},
		"spare capacity":      {surgeModel{400, 10}, 380, 20 * time.Millisecond},
		"twice the others":    {surgeModel{170, 85}, 160, 50 * time.Millisecond},
		"nearly alone":        {surgeModel{2000, 1}, 800, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			firstRate, otherLatency := c.model.runModel(t)
			if firstRate < c.minFirstRate || otherLatency > c.maxOtherLatency {
				t.Errorf("it was served %d messages a second and the p90 of the others was %v, expected at least %d and at most %v",
					firstRate, otherLatency, c.minFirstRate, c.maxOtherLatency)
			}
		})
	}
}
