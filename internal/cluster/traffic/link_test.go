package traffic

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

const offeredBytesPerMillisecond = 20 << 10

// newModelLink returns a Link whose probes take the time that drawDelay returns.
func newModelLink(t *testing.T, drawDelay func() time.Duration) (link *Link) {
	var mutex sync.Mutex
	return NewLink(KindNodeLink, func(probe Probe) {
		mutex.Lock()
		defer mutex.Unlock()
		if delay := drawDelay(); t.Context().Err() == nil {
			time.AfterFunc(delay+time.Millisecond, func() { link.AcknowledgeProbe(probe, delay) })
		}
	})
}

func offerTraffic(link *Link, duration time.Duration) (offeredBytes int64) {
	for range duration.Milliseconds() {
		link.RequestWrite(QueuePush, offeredBytesPerMillisecond, func() {})
		time.Sleep(time.Millisecond)
	}
	return duration.Milliseconds() * offeredBytesPerMillisecond
}

func TestDelayThatTheNodeDoesNotCauseLeavesTheWindowOpen(t *testing.T) {
	for _, bounds := range [][2]time.Duration{{0, 20}, {0, 60}, {0, 190}, {30, 60}, {50, 60}, {40, 41}, {80, 81}} {
		minDelay, jitter := bounds[0]*time.Millisecond, (bounds[1]-bounds[0])*time.Millisecond
		var offeredBytes, grantedBytes int64
		bubble.RunTest(t, func(t *testing.T) {
			random, faultTime := rand.New(rand.NewPCG(1, 2)), time.Now().Add(time.Second)
			link := newModelLink(t, func() time.Duration {
				if time.Now().Before(faultTime) {
					return 0
				}
				return minDelay + time.Duration(random.Int64N(int64(jitter)))
			})
			offeredBytes = offerTraffic(link, 4*time.Second)
			grantedBytes = link.GetStatistics().GrantedBytes
		})
		if grantedBytes < offeredBytes*95/100 {
			t.Errorf("with a delay of %v and a jitter of %v, %d of %d bytes were granted",
				minDelay, jitter, grantedBytes, offeredBytes)
		}
	}
}

// modelPath is a connection to a peer, which keeps its probes and their replies in order.
type modelPath struct {
	pendingCount           int
	arrivalTime, replyTime time.Duration
}

// newJitteryLink returns a Link that spreads its probes over three peers, as package peer does. Each probe and each
// reply is delayed by a uniform random time below maxDelay.
func newJitteryLink(t *testing.T, seed uint64, maxDelay time.Duration) (link *Link) {
	var mutex sync.Mutex
	random, paths := rand.New(rand.NewPCG(seed, 1)), []*modelPath{{}, {}, {}}
	drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(maxDelay))) }
	return NewLink(KindNodeLink, func(probe Probe) {
		mutex.Lock()
		defer mutex.Unlock()
		if t.Context().Err() != nil {
			return
		}
		path := slices.MinFunc(paths, func(a, b *modelPath) int { return cmp.Compare(a.pendingCount, b.pendingCount) })
		path.pendingCount++
		path.arrivalTime = max(path.arrivalTime, probe.SendTime+drawDelay())
		path.replyTime = max(path.replyTime, path.arrivalTime+drawDelay())
		delay := path.arrivalTime - probe.SendTime
		time.AfterFunc(path.replyTime-ReadClock(), func() {
			mutex.Lock()
			path.pendingCount--
			mutex.Unlock()
			link.AcknowledgeProbe(probe, delay)
		})
	})
}

// A node may judge itself slow once writes wait for half of the time.
func TestJitterOnOrderedConnectionsRarelyDelaysWrites(t *testing.T) {
	const duration, burstInterval, writesPerBurst = 20 * time.Second, 10 * time.Millisecond, 4
	for _, bytesPerSecond := range []int{1200e3, 10e6, 60e6} {
		for _, maxDelay := range []time.Duration{40 * time.Millisecond, 60 * time.Millisecond} {
			for seed := range uint64(3) {
				var waitDuration time.Duration
				bubble.RunTest(t, func(t *testing.T) {
					link, random := newJitteryLink(t, seed, maxDelay), rand.New(rand.NewPCG(seed, 2))
					writeBytes := bytesPerSecond / int(time.Second/burstInterval) / writesPerBurst
					for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
						for range int(random.ExpFloat64()*writesPerBurst + 0.5) {
							link.RequestWrite(QueuePush, writeBytes, func() {})
						}
						time.Sleep(time.Duration(random.ExpFloat64() * float64(burstInterval)))
					}
					waitDuration = link.GetStatistics().TotalWaitDuration
				})
				if waitDuration > duration/3 {
					t.Errorf("at %d bytes a second, jitter %v and seed %d, writes waited for %v, expected at most %v",
						bytesPerSecond, maxDelay, seed, waitDuration, duration/3)
				}
			}
		}
	}
}

func TestOversizedWindowFollowsStandingQueue(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		link := newModelLink(t, func() time.Duration { return 120 * time.Millisecond })
		link.window.size = link.window.policy.MaxSize
		offeredBytes := offerTraffic(link, time.Second)
		if size := link.GetStatistics().WindowBytes; size > offeredBytes/4 {
			t.Errorf("the window has %d bytes, expected at most %d", size, offeredBytes/4)
		}
	})
}

// The delays are from a gateway's first probes after its link was limited to a fifth of its traffic.
func TestGrowingQueueIsNotTakenForJitter(t *testing.T) {
	window, now := NewWindow(KindNodeLink), time.Second
	for _, delayMs := range []time.Duration{0, 55, 101, 61, 141, 92, 50, 38} {
		delay := delayMs * time.Millisecond
		now += maxProbeInterval
		window.AddSample(Sample{SendTime: now - delay, ReplyTime: now, Delay: delay, InFlight: 32 << 10})
	}
	if size := window.GetSize(); size > 32<<10 {
		t.Errorf("the window has %d bytes, expected at most the %d in flight", size, 32<<10)
	}
}
