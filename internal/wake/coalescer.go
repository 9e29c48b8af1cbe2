package wake

import (
	"maps"
	"sync"
	"time"
)

// coalescer releases a key's first value at once, and merges its later values into one per interval.
type coalescer[K comparable, V any] struct {
	interval    time.Duration
	mergeValues func(V, V) V

	mutex    sync.Mutex
	incoming map[K]V

	// These belong to the one goroutine that calls takeDue, endInterval and restoreValue.
	pending      map[K]V
	releaseTimes map[K]time.Time
}

func newCoalescer[K comparable, V any](interval time.Duration, mergeValues func(V, V) V) *coalescer[K, V] {
	return &coalescer[K, V]{
		interval: interval, mergeValues: mergeValues, incoming: map[K]V{}, pending: map[K]V{}, releaseTimes: map[K]time.Time{},
	}
}

func (c *coalescer[K, V]) mergeInto(values map[K]V, key K, value V) {
	if previous, found := values[key]; found {
		value = c.mergeValues(previous, value)
	}
	values[key] = value
}

func (c *coalescer[K, V]) addValue(key K, value V) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.mergeInto(c.incoming, key, value)
}

// endInterval lets the next value of key be released at once.
func (c *coalescer[K, V]) endInterval(key K) { delete(c.releaseTimes, key) }

// restoreValue undoes the release of key, which is due again after delay.
func (c *coalescer[K, V]) restoreValue(key K, value V, delay time.Duration) {
	c.releaseTimes[key] = time.Now().Add(delay - c.interval)
	c.mergeInto(c.pending, key, value)
}

func (c *coalescer[K, V]) takeDue() map[K]V {
	c.mutex.Lock()
	incoming := c.incoming
	c.incoming = map[K]V{}
	c.mutex.Unlock()
	for key, value := range incoming {
		c.mergeInto(c.pending, key, value)
	}

	now, due := time.Now(), map[K]V{}
	maps.DeleteFunc(c.releaseTimes, func(_ K, releaseTime time.Time) bool { return now.Sub(releaseTime) >= c.interval })
	for key, value := range c.pending {
		if _, isRecent := c.releaseTimes[key]; !isRecent {
			due[key], c.releaseTimes[key] = value, now
			delete(c.pending, key)
		}
	}
	return due
}
