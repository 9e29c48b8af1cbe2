package store

import (
	"slices"
	"strings"
	"sync"
)

// Memory is a Store that lasts as long as the process. It stays usable after Close.
type Memory struct {
	mutex  sync.RWMutex
	values map[string][]byte
}

// NewMemory returns an empty Memory.
func NewMemory() *Memory {
	return &Memory{values: map[string][]byte{}}
}

// Get implements Store.
func (m *Memory) Get(key string) ([]byte, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.values[key], nil
}

// Scan implements Store.
func (m *Memory) Scan(prefix string, visit func(key string, value []byte) error) error {
	var entries []Change
	m.mutex.RLock()
	for key, value := range m.values {
		if strings.HasPrefix(key, prefix) {
			entries = append(entries, Change{key, value})
		}
	}
	m.mutex.RUnlock()
	slices.SortFunc(entries, func(a, b Change) int { return strings.Compare(a.Key, b.Key) })
	return visitEntries(entries, visit)
}

// Write implements Store.
func (m *Memory) Write(changes []Change) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, change := range changes {
		if change.Value == nil {
			delete(m.values, change.Key)
		} else {
			m.values[change.Key] = change.Value
		}
	}
	return nil
}

// Close implements Store.
func (m *Memory) Close() error { return nil }
