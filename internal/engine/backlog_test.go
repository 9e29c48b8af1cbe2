package engine_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/link"
	"korvel.example/korvel/internal/test/tier"
)

const floodGroupCount, floodMessagesPerGroup, floodMessageBytes = 60, 4, 128 << 10

func (h *harness) createFloodGroups(sender, receiver *fixture.Device) []engine.GroupID {
	groups := make([]engine.GroupID, floodGroupCount)
	h.requireNoError(fixture.RunParallel(h.ctx, len(groups), func(ctx context.Context, index int) (err error) {
		groups[index], err = receiver.CreateGroupWith(ctx, sender.User())
		return err
	}))
	return groups
}

// sendFlood returns the last sequence of each group. A message starts with its index in the group.
func (h *harness) sendFlood(sender *fixture.Device, groups []engine.GroupID, messagesPerGroup int) []uint64 {
	heads := make([]uint64, len(groups))
	for messageIndex := range messagesPerGroup {
		plaintext := make([]byte, floodMessageBytes)
		plaintext[0] = byte(messageIndex)
		h.requireNoError(fixture.RunParallel(h.ctx, len(groups), func(ctx context.Context, index int) error {
			position, err := sender.Send(ctx, groups[index], plaintext)
			heads[index] = position.Sequence
			return err
		}))
	}
	return heads
}

// lockableStore blocks writes while mutex is locked.
type lockableStore struct {
	store.Store
	mutex *sync.RWMutex
}

func (s lockableStore) Write(changes []store.Change) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.Store.Write(changes)
}

func TestSlowDeviceBoundsItsMemoryAndCatchesUpWithoutFetches(t *testing.T) {
	tier.SkipIfShort(t)
	// The queues hold 8 MiB, the two batches of the store 4 MiB each, and each may exceed that by a transaction.
	const maxHeldBytes, maxFetchCount = 19 << 20, floodGroupCount / 6
	for _, bottleneck := range []string{"processor", "store", "application"} {
		t.Run(bottleneck, func(t *testing.T) {
			h := newHarness(t)
			var mutex sync.RWMutex
			var fetchCount atomic.Int64
			handledEvents := make(chan engine.Event, floodGroupCount*floodMessagesPerGroup)
			sender := h.enrolUser()
			receiver := h.enrolUser(withStore(nil), func(config *engine.Config) {
				config.Client = h.Dial(transport.Config{Observe: func(attempt transport.Attempt) {
					if attempt.Request.GetFetch() != nil {
						fetchCount.Add(1)
					}
				}})
				config.Shared = engine.NewShared(0)
				config.Shared.SetSlotCount(2)
				switch bottleneck {
				case "store":
					config.Store = lockableStore{store.NewMemory(), &mutex}
				case "processor":
					config.HandleEvent = func(event engine.Event) {
						mutex.RLock()
						defer mutex.RUnlock()
						if event.Kind == engine.EventMessage {
							handledEvents <- event
						}
					}
				}
			})
			groups := h.createFloodGroups(sender, receiver)
			h.requireNoError(receiver.Sync(h.ctx))
			fetchCount.Store(0)
			mutex.Lock()
			unlock := sync.OnceFunc(mutex.Unlock)
			defer unlock()

			heldBytes := 0
			for index, lastSequence := range h.sendFlood(sender, groups, floodMessagesPerGroup) {
				var received, head uint64
				h.waitUntil("the last message was pushed", func() bool {
					received, head = receiver.GetBacklogSequences(groups[index])
					return head == lastSequence
				})
				heldBytes += (floodMessagesPerGroup - int(head-received)) * floodMessageBytes
			}
			if heldBytes > maxHeldBytes {
				t.Errorf("the device holds %d bytes of messages, expected at most %d", heldBytes, maxHeldBytes)
			}

			unlock()
			messageCounts := map[engine.GroupID]byte{}
			for range floodGroupCount * floodMessagesPerGroup {
				var event engine.Event
				if bottleneck == "processor" {
					h.waitUntil("a message was handled", func() bool { return len(handledEvents) > 0 })
					event = <-handledEvents
				} else {
					event = h.receiveEvent(receiver, engine.EventMessage)
				}
				if expected := messageCounts[event.Group]; event.Plaintext[0] != expected {
					t.Fatalf("group %s delivered message %d, expected %d", event.Group, event.Plaintext[0], expected)
				}
				messageCounts[event.Group]++
			}
			if fetchCount.Load() > maxFetchCount {
				t.Errorf("catching up took %d fetches, expected at most %d", fetchCount.Load(), maxFetchCount)
			}
		})
	}
}

func TestSyncAndSendDoNotWaitForAFullInbox(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	sender, receiver := h.enrolUser(), h.enrolUser(withStore(nil))
	groups := h.createFloodGroups(sender, receiver)
	heads := h.sendFlood(sender, groups, 2)
	h.requireDelivery(groups[0], receiver, sender)
	h.requireNoError(receiver.Sync(h.ctx))
	for index, group := range groups {
		if received, _ := receiver.GetBacklogSequences(group); received < heads[index] {
			t.Errorf("group %d is at sequence %d after Sync, expected at least %d", index, received, heads[index])
		}
	}
}

func TestDueSelfUpdatesDoNotFetchTheBacklog(t *testing.T) {
	tier.SkipIfShort(t)
	const updateInterval = 300 * time.Millisecond
	h := newHarness(t)
	setInterval := func(config *engine.Config) { config.SelfUpdateInterval = updateInterval }
	sender := h.enrolUser()
	phone := h.enrolUser(setInterval, func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	groups := h.createFloodGroups(sender, phone)
	h.requireNoError(phone.Close())
	h.sendFlood(sender, groups, 1)
	time.Sleep(2 * updateInterval)

	var fetchCount, commitCount atomic.Int64
	client := h.Dial(transport.Config{Observe: func(attempt transport.Attempt) {
		if attempt.Request.GetCommit() != nil {
			commitCount.Add(1)
		} else if attempt.Response.GetFetch().SizeVT() >= floodMessageBytes {
			fetchCount.Add(1)
		}
	}})
	h.startDevice(openDevice, phone.User(), withStore(phone.Config.Store), setInterval, func(config *engine.Config) {
		config.Client = client
	})
	h.waitUntil("the leaves are updated", func() bool { return commitCount.Load() >= floodGroupCount })
	if limit := int64(floodGroupCount / 3); fetchCount.Load() > limit {
		t.Errorf("the device fetched %d messages, expected at most %d", fetchCount.Load(), limit)
	}
}

type meteredSocket struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (s meteredSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.receivedBytes.Add(int64(count))
	return count, err
}

func TestSendAndRevocationPassTheBacklogOfOtherGroups(t *testing.T) {
	tier.SkipIfShort(t)
	const linkMbitPerSecond, maxOvertakingBytes = 8, 4 << 20
	h := newHarness(t)
	sender, phone := h.enrolUser(), h.enrolUser()
	laptop := h.linkDevice(phone)
	h.requireNoError(laptop.Close())
	quietGroup, groups := h.createGroup(phone, sender), h.createFloodGroups(sender, phone)
	h.requireNoError(phone.Close())
	h.sendFlood(sender, groups, 2)

	var receivedBytes atomic.Int64
	slowLink := link.New(0, linkMbitPerSecond)
	client := h.Dial(transport.Config{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := slowLink.DialContext(ctx, network, address)
		return meteredSocket{socket, &receivedBytes}, err
	}})
	phone = h.startDevice(openDevice, phone.User(), withStore(phone.Config.Store), func(config *engine.Config) {
		config.Client = client
	})
	h.waitUntil("the backlog is arriving", func() bool { return receivedBytes.Load() > 2200<<10 })
	requirePassing := func(name string, call func() error) {
		start := receivedBytes.Load()
		h.requireNoError(call())
		if byteCount := receivedBytes.Load() - start; byteCount > maxOvertakingBytes {
			t.Errorf("%s waited for %d bytes, expected at most %d", name, byteCount, maxOvertakingBytes)
		}
	}
	requirePassing("Send", func() error { return getError(phone.Send(h.ctx, quietGroup, []byte("text"))) })
	requirePassing("Revoke", func() error { return getError(phone.Revoke(h.ctx, laptop.ID())) })
}
