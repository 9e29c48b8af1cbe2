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

	mutex     sync.Mutex
	incoming  map[K]V
	endedKeys []K

	// These belong to the one goroutine that calls takeDue.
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
func (c *coalescer[K, V]) endInterval(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endedKeys = append(c.endedKeys, key)
}

func (c *coalescer[K, V]) takeDue() map[K]V {
	c.mutex.Lock()
	incoming, endedKeys := c.incoming, c.endedKeys
	c.incoming, c.endedKeys = map[K]V{}, nil
	c.mutex.Unlock()
	for _, key := range endedKeys {
		delete(c.releaseTimes, key)
	}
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

// takeAll is takeDue without the interval.
func (c *coalescer[K, V]) takeAll() map[K]V {
	clear(c.releaseTimes)
	defer clear(c.releaseTimes)
	return c.takeDue()
}
