package wake

import (
	"maps"
	"sync"
	"time"
)

// recentValues holds the values whose wakes a leader may not have posted yet. Every replica fills it, and a new
// leader repeats them.
type recentValues[K comparable, V any] struct {
	maxAge      time.Duration
	mergeValues func(V, V) V

	mutex     sync.Mutex
	entries   map[K]recentEntry[V]
	pruneTime time.Time
}

type recentEntry[V any] struct {
	value      V
	expiryTime time.Time
}

func newRecentValues[K comparable, V any](interval time.Duration, mergeValues func(V, V) V) *recentValues[K, V] {
	return &recentValues[K, V]{
		maxAge: interval + groupInterval + failoverMargin, mergeValues: mergeValues, entries: map[K]recentEntry[V]{},
	}
}

func (r *recentValues[K, V]) addValue(key K, value V) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if now.After(r.pruneTime) {
		maps.DeleteFunc(r.entries, func(_ K, entry recentEntry[V]) bool { return now.After(entry.expiryTime) })
		r.pruneTime = now.Add(r.maxAge)
	}
	if previous := r.entries[key]; now.Before(previous.expiryTime) {
		value = r.mergeValues(previous.value, value)
	}
	r.entries[key] = recentEntry[V]{value, now.Add(r.maxAge)}
}

func (r *recentValues[K, V]) listValues() map[K]V {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, values := time.Now(), map[K]V{}
	for key, entry := range r.entries {
		if now.Before(entry.expiryTime) {
			values[key] = entry.value
		}
	}
	return values
}
