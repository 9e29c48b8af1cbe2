//go:build js

package main

import (
	"fmt"
	"strings"
	"syscall/js"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/platform/jsvalue"
)

const deviceTable = "device"

// databaseStore is a store.Store on the Database of src/database.js.
type databaseStore struct{ database js.Value }

func (s databaseStore) callMethod(name string, arguments ...any) (js.Value, error) {
	result, err := jsvalue.AwaitPromise(s.database.Call(name, arguments...))
	if err != nil && strings.HasPrefix(err.Error(), "CorruptValueError") {
		err = fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	return result, err
}

func (s databaseStore) Get(key string) ([]byte, error) {
	value, err := s.callMethod("getValue", deviceTable, jsvalue.CopyToJS([]byte(key)))
	if err != nil || value.IsUndefined() {
		return nil, err
	}
	return jsvalue.CopyToGo(value), nil
}

func (s databaseStore) Scan(prefix string, visit func(key string, value []byte) error) error {
	entries, err := s.callMethod("scanPrefix", deviceTable, jsvalue.CopyToJS([]byte(prefix)))
	for i := 0; err == nil && i < entries.Length(); i++ {
		entry := entries.Index(i)
		err = visit(string(jsvalue.CopyToGo(entry.Index(0))), jsvalue.CopyToGo(entry.Index(1)))
	}
	return err
}

func (s databaseStore) ScanKeys(prefix string, visit func(key string) error) error {
	keys, err := s.callMethod("scanKeys", deviceTable, jsvalue.CopyToJS([]byte(prefix)))
	for i := 0; err == nil && i < keys.Length(); i++ {
		err = visit(string(jsvalue.CopyToGo(keys.Index(i))))
	}
	return err
}

func (s databaseStore) Write(changes []store.Change) error {
	pairs := make([]any, len(changes))
	for i, change := range changes {
		value := js.Null()
		if change.Value != nil {
			value = jsvalue.CopyToJS(change.Value)
		}
		pairs[i] = []any{jsvalue.CopyToJS([]byte(change.Key)), value}
	}
	_, err := s.callMethod("writeChanges", deviceTable, pairs)
	return err
}

// EraseWithApplicationData also deletes the application's items and replaces the encryption key. store.Erase, which an
// unsigned refusal can cause on a full disk, must keep them.
func (s databaseStore) EraseWithApplicationData() error {
	_, err := s.callMethod("erase")
	return err
}

func (databaseStore) Close() error { return nil }
