package persist

import (
	"errors"

	"korvel.example/korvel/device/store"
)

// IntactRows is a Store whose scans omit damaged rows.
type IntactRows struct {
	store.Store
	DamagedKeys []string
}

// Scan implements store.Store.
func (r *IntactRows) Scan(prefix string, visit func(key string, value []byte) error) error {
	var lastKey string
	err := r.Store.Scan(prefix, func(key string, value []byte) error {
		lastKey = key
		return visit(key, value)
	})
	if !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	return store.ScanKeys(r.Store, prefix, func(key string) error {
		if key <= lastKey {
			return nil
		}
		value, err := r.Get(key)
		if value == nil {
			return err
		}
		return visit(key, value)
	})
}

// Get implements store.Store. A damaged row is absent.
func (r *IntactRows) Get(key string) ([]byte, error) {
	value, err := r.Store.Get(key)
	if errors.Is(err, store.ErrCorrupt) {
		r.DamagedKeys = append(r.DamagedKeys, key)
		return nil, nil
	}
	return value, err
}
