package shard

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"korvel.example/korvel/internal/cluster/peer"
)

// NodeID identifies a node of the cluster. Zero means no node.
type NodeID = peer.NodeID

// Kind selects the state machine that a shard runs.
type Kind uint8

// The kinds of shard.
const (
	KindPlacement Kind = iota + 1
	KindAccount
	KindGroup
)

// String returns the lower-case name of the kind.
func (k Kind) String() string {
	switch k {
	case KindPlacement:
		return "placement"
	case KindAccount:
		return "account"
	case KindGroup:
		return "group"
	}
	return fmt.Sprintf("kind%d", uint8(k))
}

// ID identifies a shard: the kind in the high byte, the index in the rest.
type ID uint32

const indexBits = 24

// NewID returns the ID of the shard of the given kind at index.
func NewID(kind Kind, index int) ID { return ID(kind)<<indexBits | ID(index) }

// Kind returns the shard's kind.
func (id ID) Kind() Kind { return Kind(id >> indexBits) }

// Index returns the shard's index among the shards of its kind.
func (id ID) Index() int { return int(id & (1<<indexBits - 1)) }

// String returns the ID in the form "group-7".
func (id ID) String() string { return fmt.Sprintf("%s-%d", id.Kind(), id.Index()) }

// ParseID is the inverse of ID.String.
func ParseID(name string) (ID, error) {
	_, suffix, _ := strings.Cut(name, "-")
	index, _ := strconv.Atoi(suffix) // The comparison below rejects an invalid suffix.
	for _, kind := range []Kind{KindPlacement, KindAccount, KindGroup} {
		if id := NewID(kind, index); id.String() == name {
			return id, nil
		}
	}
	return 0, fmt.Errorf("%q is not the name of a shard", name)
}

// Layout holds the shard counts, which are fixed when a cluster is created.
type Layout struct {
	AccountShardCount int `json:"account_shard_count"`
	GroupShardCount   int `json:"group_shard_count"`
}

// CountShards returns the number of shards of the given kind.
func (l Layout) CountShards(kind Kind) int {
	switch kind {
	case KindAccount:
		return l.AccountShardCount
	case KindGroup:
		return l.GroupShardCount
	case KindPlacement:
		return 1
	}
	return 0
}

// LocateKey returns the shard of the given kind that owns key. The hash
// function is part of the disk format.
func (l Layout) LocateKey(kind Kind, key []byte) ID {
	return NewID(kind, int(xxhash.Sum64(key)%uint64(l.CountShards(kind))))
}

// ListShards returns the shards of the given kinds, in index order for each kind.
func (l Layout) ListShards(kinds ...Kind) []ID {
	var ids []ID
	for _, kind := range kinds {
		for index := range l.CountShards(kind) {
			ids = append(ids, NewID(kind, index))
		}
	}
	return ids
}
