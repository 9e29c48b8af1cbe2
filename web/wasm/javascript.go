//go:build js

package main

import (
	"context"
	"errors"
	"syscall/js"
)

var uint8Array = js.Global().Get("Uint8Array")

func copyToJS(data []byte) js.Value {
	array := uint8Array.New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}

func copyToGo(array js.Value) []byte {
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}

// awaitPromise blocks the goroutine until promise settles or ctx ends.
func awaitPromise(ctx context.Context, promise js.Value) (js.Value, error) {
	values, reasons := make(chan js.Value, 1), make(chan js.Value, 1)
	var callbacks [2]js.Func
	for i, channel := range []chan js.Value{values, reasons} {
		callbacks[i] = js.FuncOf(func(_ js.Value, arguments []js.Value) any {
			channel <- arguments[0]
			callbacks[0].Release()
			callbacks[1].Release()
			return nil
		})
	}
	promise.Call("then", callbacks[0], callbacks[1])
	select {
	case value := <-values:
		return value, nil
	case reason := <-reasons:
		return js.Undefined(), errors.New(js.Global().Call("String", reason).String())
	case <-ctx.Done():
		return js.Undefined(), context.Cause(ctx)
	}
}
