package replica

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const parsedCommitCount = 4096

// CommitCache lets the devices of a process parse each commit once. It is direct-mapped. The zero value caches nothing.
type CommitCache struct {
	slots []atomic.Pointer[parsedCommit]
}

// NewCommitCache returns a cache with parsedCommitCount slots.
func NewCommitCache() CommitCache {
	return CommitCache{make([]atomic.Pointer[parsedCommit], parsedCommitCount)}
}

type parsedCommit struct {
	body        []byte
	message     *mls.Message
	changesOnce sync.Once
	changes     []authoredChanges
}

// getCommitSlot returns the cache slot of the commit body, or nil if it has none.
func (c *CommitCache) getCommitSlot(body []byte) *atomic.Pointer[parsedCommit] {
	if len(c.slots) == 0 || len(body) < 4 {
		return nil
	}
	// A commit ends with a MAC, which is uniformly distributed.
	return &c.slots[binary.LittleEndian.Uint32(body[len(body)-4:])%parsedCommitCount]
}

func (c *CommitCache) findParsedCommit(body []byte) *parsedCommit {
	if slot := c.getCommitSlot(body); slot != nil {
		if cached := slot.Load(); cached != nil && bytes.Equal(cached.body, body) {
			return cached
		}
	}
	return nil
}

// parseCommit parses body once for all the devices that receive it.
func (c *CommitCache) parseCommit(body []byte) (*mls.Message, error) {
	if cached := c.findParsedCommit(body); cached != nil {
		return cached.message, nil
	}
	message, err := mls.ParseMessage(body)
	if slot := c.getCommitSlot(body); slot != nil && err == nil {
		slot.Store(&parsedCommit{body: body, message: message})
	}
	return message, err
}

// ParseCommitRecord returns the commit in record, and the proposals of record and serviceProposals.
func (c *CommitCache) ParseCommitRecord(record *korvelv1.Record, serviceProposals [][]byte) (*mls.Message, []*mls.Message, error) {
	commit, err := c.parseCommit(record.Body)
	if err != nil {
		return nil, nil, err
	}
	proposals, err := ParseMessages(slices.Concat(serviceProposals, record.Proposals))
	return attachAbridgement(commit, record), proposals, err
}
