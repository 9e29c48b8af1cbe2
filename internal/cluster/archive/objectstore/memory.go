package objectstore

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Memory is a Backend for tests, also in virtual time. The zero value is empty. To inject faults, embed it in a
// type that overrides its methods.
type Memory struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// keys is sorted.
	keys []string
}

// PutIfAbsent implements Backend.
func (m *Memory) PutIfAbsent(ctx context.Context, key string, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	} else if _, exists := m.objects[key]; exists {
		return ErrExists
	} else if m.objects == nil {
		m.objects = map[string][]byte{}
	}
	index, _ := slices.BinarySearch(m.keys, key)
	m.objects[key], m.keys = slices.Clone(data), slices.Insert(m.keys, index, key)
	return nil
}

// Get implements Backend.
func (m *Memory) Get(ctx context.Context, key string) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data, exists := m.objects[key]
	if err := ctx.Err(); err != nil {
		return nil, err
	} else if !exists {
		return nil, ErrNotFound
	}
	return slices.Clone(data), nil
}

// List implements Backend.
func (m *Memory) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	start, _ := slices.BinarySearch(m.keys, max(prefix, after+"\x00"))
	end := start
	for end < min(len(m.keys), start+limit) && strings.HasPrefix(m.keys[end], prefix) {
		end++
	}
	return slices.Clone(m.keys[start:end]), nil
}

// GetRange implements Backend.
func (m *Memory) GetRange(ctx context.Context, key string, offset, length int) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data, exists := m.objects[key]
	if err := ctx.Err(); err != nil {
		return nil, err
	} else if !exists {
		return nil, ErrNotFound
	}
	return slices.Clone(data[min(offset, len(data)):min(offset+length, len(data))]), nil
}

// Delete implements Backend.
func (m *Memory) Delete(_ context.Context, key string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index, found := slices.BinarySearch(m.keys, key); found {
		m.keys = slices.Delete(m.keys, index, index+1)
		delete(m.objects, key)
	}
	return nil
}

// Clone returns an independent copy.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &Memory{objects: maps.Clone(m.objects), keys: slices.Clone(m.keys)}
}
