package account

import (
	"bytes"

	"korvel.example/korvel/internal/shard"
)

// maxCachedRows is about 10 MB of typical rows.
const maxCachedRows = 1 << 15

// RowCache keeps the shard, account and intent rows that Apply used last: each join reads four of them
// on every replica. Its zero value is empty. It never affects a result.
type RowCache struct{ store cachingStore }

// WrapStore returns store with the cache in front. Every write to the shard must pass through it.
func (c *RowCache) WrapStore(store shard.Store) shard.Store {
	if c.store.Store = store; c.store.rows == nil {
		c.store.rows = map[string][]byte{}
	}
	return &c.store
}

type cachingStore struct {
	shard.Store
	rows map[string][]byte
}

func isCachedKey(key []byte) bool {
	return table(key[0]) == tableAccount || table(key[0]) == tableIntent || table(key[0]) == tableShard
}

func (s *cachingStore) Get(key []byte) ([]byte, bool) {
	value, found := s.rows[string(key)]
	if !found {
		if value, found = s.Store.Get(key); found && isCachedKey(key) {
			s.cacheRow(key, value)
		}
	}
	return value, found
}

func (s *cachingStore) Set(key, value []byte) {
	s.Store.Set(key, value)
	if isCachedKey(key) {
		s.cacheRow(key, bytes.Clone(value))
	}
}

func (s *cachingStore) Delete(key []byte) {
	s.Store.Delete(key)
	delete(s.rows, string(key))
}

// DeleteRange requires a range within one table.
func (s *cachingStore) DeleteRange(start, end []byte) {
	s.Store.DeleteRange(start, end)
	if isCachedKey(start) {
		clear(s.rows)
	}
}

// cacheRow evicts a random row if the cache is full.
func (s *cachingStore) cacheRow(key, value []byte) {
	if s.rows[string(key)] = value; len(s.rows) > maxCachedRows {
		for evicted := range s.rows {
			delete(s.rows, evicted)
			break
		}
	}
}
