package session

import korvelv1 "korvel.example/korvel/proto/korvel/v1"

// A forwarded write is unresolved until its group shard answers. After a timeout it stays unresolved, because a link
// or a Raft log can hold it for any time. Only the seal stops it, so its device's revocation is acknowledged after that.

// maxUnresolvedDevices bounds the devices whose unresolved writes a gateway remembers after their sessions have ended.
const maxUnresolvedDevices = 1 << 15

// BeginWrite precedes the forwarding of a write. If it returns nil, the write is unresolved until ResolveWrite.
func (s *Session) BeginWrite() (endCause *korvelv1.Error) {
	s.unresolvedWriteCount.Add(1) // End accesses the two fields in the opposite order.
	if endCause = s.GetEndCause(); endCause != nil {
		s.ResolveWrite()
	}
	return endCause
}

// ResolveWrite records that a write has been applied or never will be.
func (s *Session) ResolveWrite() {
	if s.unresolvedWriteCount.Add(-1) == 0 && s.IsEnded() {
		s.updateUnresolvedDevices()
	}
}

// rememberUnresolvedWrites follows the end of s.
func (s *Session) rememberUnresolvedWrites() {
	if s.unresolvedWriteCount.Load() > 0 {
		s.updateUnresolvedDevices()
	}
}

// updateUnresolvedDevices counts the ended session s for its device while it has an unresolved write.
func (s *Session) updateUnresolvedDevices() {
	t, key := s.lease.table, string(s.DeviceKey)
	t.unresolvedMutex.Lock()
	defer t.unresolvedMutex.Unlock()
	sessionCount, _ := t.unresolvedDevices.Peek(key)
	if s.isCountedAsUnresolved {
		sessionCount--
	}
	s.isCountedAsUnresolved = s.unresolvedWriteCount.Load() > 0
	if s.isCountedAsUnresolved {
		sessionCount++
	}
	if sessionCount > 0 {
		t.unresolvedDevices.Add(key, sessionCount)
	} else {
		t.unresolvedDevices.Remove(key)
	}
}

// confirmActive records that the account's first revocationCount revocations were of other devices.
func (s *Session) confirmActive(revocationCount uint64) {
	s.mutex.Lock()
	s.activeRevocationCount.Store(max(revocationCount, s.activeRevocationCount.Load()))
	s.mutex.Unlock()
	s.ObserveRevocations(revocationCount, true)
}
