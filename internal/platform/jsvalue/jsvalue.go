//go:build js

package jsvalue

import (
	"errors"
	"syscall/js"
)

var uint8Array = js.Global().Get("Uint8Array")

// CopyToJS returns a Uint8Array.
func CopyToJS(data []byte) js.Value {
	array := uint8Array.New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}

// CopyToGo takes a Uint8Array.
func CopyToGo(array js.Value) []byte {
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}

// AwaitPromise blocks the goroutine, which must not be that of a js.Func, until promise settles. The error is the
// string of the rejection's reason.
func AwaitPromise(promise js.Value) (value js.Value, err error) {
	settled := make(chan struct{})
	onFulfilled := js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		value = arguments[0]
		close(settled)
		return nil
	})
	defer onFulfilled.Release()
	onRejected := js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		err = errors.New(js.Global().Call("String", arguments[0]).String())
		close(settled)
		return nil
	})
	defer onRejected.Release()
	promise.Call("then", onFulfilled, onRejected)
	<-settled
	return value, err
}
