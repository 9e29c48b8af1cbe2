//go:build js

package main

import (
	"context"
	"syscall/js"

	"korvel.example/korvel/device/store"
)

const deviceTable = "device"

// databaseStore is a store.Store on the Database of src/database.js.
type databaseStore struct{ database js.Value }

func (s databaseStore) callMethod(name string, arguments ...any) (js.Value, error) {
	return awaitPromise(context.Background(), s.database.Call(name, arguments...))
}

func (s databaseStore) Get(key string) ([]byte, error) {
	value, err := s.callMethod("getValue", deviceTable, copyToJS([]byte(key)))
	if err != nil || value.IsUndefined() {
		return nil, err
	}
	return copyToGo(value), nil
}

func (s databaseStore) Scan(prefix string, visit func(key string, value []byte) error) error {
	entries, err := s.callMethod("scanPrefix", deviceTable, copyToJS([]byte(prefix)))
	for i := 0; err == nil && i < entries.Length(); i++ {
		entry := entries.Index(i)
		err = visit(string(copyToGo(entry.Index(0))), copyToGo(entry.Index(1)))
	}
	return err
}

func (s databaseStore) Write(changes []store.Change) error {
	pairs := make([]any, len(changes))
	for i, change := range changes {
		value := js.Null()
		if change.Value != nil {
			value = copyToJS(change.Value)
		}
		pairs[i] = []any{copyToJS([]byte(change.Key)), value}
	}
	_, err := s.callMethod("writeChanges", deviceTable, pairs)
	return err
}

func (databaseStore) Close() error { return nil }
