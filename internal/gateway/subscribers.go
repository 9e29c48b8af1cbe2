package gateway

import (
	"maps"
	"math/bits"
	"slices"
	"sync"
)

// A gateway has millions of subscriptions. They hold no pointers, so the garbage collector does not
// scan them. See journal/push-routing.md.

// sessionKey identifies a session of this process, and is not reused. Its high bits come from the
// connection, so sorting makes the sessions of a connection adjacent.
type sessionKey uint64

const sessionSerialBits = 44

// sessionRegistry holds the sessions that have not ended.
type sessionRegistry struct {
	mutex    sync.RWMutex
	sessions map[sessionKey]*session
}

func (r *sessionRegistry) addSession(s *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sessions[s.key] = s
}

func (r *sessionRegistry) removeSession(s *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.sessions, s.key)
}

func (r *sessionRegistry) listSessions() []*session {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.Collect(maps.Values(r.sessions))
}

// appendSessions appends those sessions of keys that have not ended.
func (r *sessionRegistry) appendSessions(sessions []*session, keys []sessionKey) []*session {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, key := range keys {
		if s := r.sessions[key]; s != nil {
			sessions = append(sessions, s)
		}
	}
	return sessions
}

// keySet is a sorted set of keys in a keyArena. The zero value is empty.
type keySet struct{ offset, count uint32 }

// keyArena stores each keySet in a block whose size is its count rounded up to a power of two.
type keyArena struct {
	keys []sessionKey
	// freeOffsets is indexed by the binary logarithm of the block size.
	freeOffsets [32][]uint32
}

// getKeys returns a slice that is valid until any set changes.
func (a *keyArena) getKeys(set keySet) []sessionKey { return a.keys[set.offset:][:set.count] }

func (a *keyArena) containsKey(set keySet, key sessionKey) bool {
	_, found := slices.BinarySearch(a.getKeys(set), key)
	return found
}

func (a *keyArena) insertKey(set *keySet, key sessionKey) {
	if index, found := slices.BinarySearch(a.getKeys(*set), key); !found {
		a.resizeSet(set, set.count+1)
		keys := a.getKeys(*set)
		copy(keys[index+1:], keys[index:])
		keys[index] = key
	}
}

func (a *keyArena) deleteKey(set *keySet, key sessionKey) {
	keys := a.getKeys(*set)
	if index, found := slices.BinarySearch(keys, key); found {
		copy(keys[index:], keys[index+1:])
		a.resizeSet(set, set.count-1)
	}
}

// resizeSet keeps the first keys of set, and moves them if count needs another block size.
func (a *keyArena) resizeSet(set *keySet, count uint32) {
	oldClass, newClass := bits.Len32(set.count-1), bits.Len32(count-1) // 32 for an empty set
	if oldClass == newClass {
		set.count = count
		return
	}
	var resized keySet
	if count > 0 {
		resized = keySet{a.allocateBlock(newClass), count}
		copy(a.getKeys(resized), a.getKeys(*set))
	}
	if set.count > 0 {
		a.freeOffsets[oldClass] = append(a.freeOffsets[oldClass], set.offset)
	}
	*set = resized
}

func (a *keyArena) allocateBlock(class int) (offset uint32) {
	if free := a.freeOffsets[class]; len(free) > 0 {
		offset, a.freeOffsets[class] = free[len(free)-1], free[:len(free)-1]
	} else {
		offset, a.keys = uint32(len(a.keys)), append(a.keys, make([]sessionKey, 1<<class)...)
	}
	return offset
}
