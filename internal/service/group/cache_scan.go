package group

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// groupsPerScanStep bounds the time for which FinishScanStep delays Apply. Each step also waits for Apply.
const groupsPerScanStep = 1024

// CacheScan fills the cache of a new leader in key order, which reads each block of the store once. The queries of
// gateways would read the same groups in random order, at several times the cost. After [Machine.StartCacheScan], it
// alternates between [CacheScan.ReadGroups] and [Machine.FinishScanStep]. See journal/recovery.md.
type CacheScan struct {
	// end follows the keys that remain to be read. It is nil after the last.
	end           []byte
	evictionCount uint64
	loadedGroups  []*groupState
}

// StartCacheScan returns nil if no group has left the cache since the last complete scan.
func (m *Machine) StartCacheScan() *CacheScan {
	m.cacheMutex.Lock()
	defer m.cacheMutex.Unlock()
	if m.groups.scannedEvictionCount == m.groups.evictionCount {
		return nil
	}
	return &CacheScan{end: []byte{byte(groupKeyspace) + 1}, evictionCount: m.groups.evictionCount}
}

// ReadGroups reads the next groups, in descending order: the last key of most groups is their head.
func (s *CacheScan) ReadGroups(v *View) error {
	for s.loadedGroups = s.loadedGroups[:0]; len(s.loadedGroups) < groupsPerScanStep; {
		key := v.reader.FindLastKey([]byte{byte(groupKeyspace)}, s.end)
		if key == nil {
			s.end = nil
			break
		}
		id := ID(key[1:])
		s.end = groupTable.buildPrefix(id)
		if group := v.readGroupWithSenders(id, key); group != nil {
			s.loadedGroups = append(s.loadedGroups, group)
		}
	}
	return nil
}

// FinishScanStep caches what ReadGroups read. It returns false after the last group, or once the cache is full.
// The caller must exclude Apply.
func (m *Machine) FinishScanStep(s *CacheScan) (hasMore bool) {
	m.cacheMutex.Lock()
	defer m.cacheMutex.Unlock()
	m.cacheLoadedGroups(s.loadedGroups, s.evictionCount)
	if s.end == nil {
		m.groups.scannedEvictionCount = s.evictionCount
	}
	return s.end != nil && m.groups.evictionCount == s.evictionCount
}

// readGroupWithSenders returns nil if the group does not exist. lastKey is nil, or the last of the group's keys.
func (v *View) readGroupWithSenders(id ID, lastKey []byte) (group *groupState) {
	start, memberPrefix, recordPrefix := groupTable.buildPrefix(id), memberTable.buildPrefix(id), recordTable.buildPrefix(id)
	v.reader.Scan(start, shard.ComputePrefixEnd(memberPrefix), func(key, value []byte) bool {
		if bytes.Equal(key, start) {
			group = newGroupState(id)
			v.unmarshalRow(&group.Group, value)
		} else if user, isMemberRow := bytes.CutPrefix(key, memberPrefix); isMemberRow && group != nil && v.isMemberWithLeaf(value) {
			group.senders = append(group.senders, hashSender(user))
		}
		return group != nil
	})
	if group == nil {
		return nil
	}
	slices.Sort(group.senders)
	switch {
	case bytes.HasPrefix(lastKey, recordPrefix):
		group.head = parseKeyNumber(lastKey)
	case lastKey != nil && bytes.Compare(lastKey, recordPrefix) < 0:
		group.head = group.FirstSequence - 1
	default:
		v.readHead(group)
	}
	return group
}

func (v *View) isMemberWithLeaf(row []byte) bool {
	return v.decodeMemberState(row) == korvelv1.Membership_MEMBER
}

// decodeMemberState decodes only the state of a member's row, if that is its first field.
func (v *View) decodeMemberState(row []byte) korvelv1.Membership_State {
	const stateField = 1
	if number, _, size := protowire.ConsumeField(row); number == stateField {
		row = row[:size]
	}
	var member grouppb.Member
	if err := member.UnmarshalVT(row); err != nil {
		v.unmarshalRow(new(grouppb.Member), row) // Only this call allocates, and it records the error.
	}
	return member.State
}
