package fanout

// ReadCachedRecords returns the encoded records of the group id that directly follow after, as far as they
// are cached, readable for s and within maxBytes, and the group's head. The first may exceed maxBytes.
func (s *Subscriber) ReadCachedRecords(id GroupID, after uint64, maxBytes int) (records [][]byte, head uint64) {
	if s.awaitsCheck(id) {
		return nil, 0
	}
	head = s.findReadableHead(id, after)
	for ; after < head; after++ {
		cached := s.queue.hub.cache.findUpdate(id, after+1)
		if cached == nil || len(cached.record) > maxBytes && len(records) > 0 {
			break
		}
		records, maxBytes = append(records, cached.record), maxBytes-len(cached.record)
	}
	return records, head
}

// findReadableHead returns zero unless the index shows that s may read all records that follow after.
func (s *Subscriber) findReadableHead(id GroupID, after uint64) uint64 {
	h := s.queue.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if g := h.index.findGroup(id); g != nil && s.user != nil {
		if m := h.index.findMember(g, s.user); m != nil && after >= m.firstSequence-1 {
			return g.head
		}
	}
	return 0
}

// SkipRecords records that the device of s has the records of the group id up to sequence by other means,
// so that its backlog does not repeat them.
func (s *Subscriber) SkipRecords(id GroupID, sequence uint64) {
	q := s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.backlog == nil || q.backlog.groups[id] == nil {
		return
	}
	b := q.backlog.groups[id]
	start, end := b.findRanges(s)
	for index := start; index < end; index++ {
		r := &b.ranges[index]
		r.after = min(max(r.after, sequence), r.last)
	}
}
