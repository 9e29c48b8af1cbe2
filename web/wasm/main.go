//go:build js

// Command wasm exposes package binding to src/worker.js.
package main

import (
	"context"
	"fmt"
	"reflect"
	"sync"
	"syscall/js"

	"korvel.example/korvel/internal/binding"
)

// host has the worker's database and its functions describeType, signIn, reportProgress and finishCall.
var host = js.Global().Get("korvelHost")

// callSpecification has a method expression, and the names of its parameters without the receiver and the context.
type callSpecification struct {
	method         any
	parameterNames []string
}

func main() {
	var s session
	var cancelFuncs sync.Map
	host.Set("startCall", js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		callID, name, callArguments := arguments[0].Int(), arguments[1].String(), arguments[2]
		ctx, cancel := context.WithCancel(context.Background())
		cancelFuncs.Store(callID, cancel)
		go func() {
			defer cancel()
			result, err := s.runCall(ctx, callID, name, callArguments)
			reply := map[string]any{"result": result}
			if err != nil {
				reply["error"] = map[string]any{"code": binding.GetErrorCode(err), "message": err.Error()}
			}
			cancelFuncs.Delete(callID)
			host.Call("finishCall", callID, reply)
		}()
		return nil
	}))
	host.Set("cancelCall", js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		if cancel, isFound := cancelFuncs.Load(arguments[0].Int()); isFound {
			cancel.(context.CancelFunc)()
		}
		return nil
	}))
	parameterCounts := map[string]any{}
	for name, call := range deviceCalls {
		parameterCounts[name] = len(call.parameterNames)
	}
	host.Set("parameterCounts", parameterCounts)
	select {}
}

// runCall trusts name, because src/index.js makes only the calls of the two tables, and those of a device once it has one.
func (s *session) runCall(ctx context.Context, callID int, name string, arguments js.Value) (js.Value, error) {
	call, inputs := sessionCalls[name], []reflect.Value{reflect.ValueOf(s)}
	if call.method == nil {
		call, inputs[0] = deviceCalls[name], reflect.ValueOf(s.device)
	}
	method := reflect.ValueOf(call.method)
	if method.Type().NumIn() > 1+len(call.parameterNames) {
		inputs = append(inputs, reflect.ValueOf(ctx))
	}
	for index, parameterName := range call.parameterNames {
		input := reflect.New(method.Type().In(len(inputs))).Elem()
		if err := decodeArgument(input, arguments.Index(index), callID); err != nil {
			return js.Undefined(), fmt.Errorf("%s: %s: %w", name, parameterName, err)
		}
		inputs = append(inputs, input)
	}
	outputs := method.Call(inputs)
	if err, _ := outputs[len(outputs)-1].Interface().(error); err != nil || len(outputs) == 1 {
		return js.Undefined(), err
	}
	return encodeResult(outputs[0]), nil
}
