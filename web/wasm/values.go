//go:build js

package main

import (
	"reflect"
	"strconv"
	"syscall/js"

	"korvel.example/korvel/internal/binding"
	"korvel.example/korvel/internal/platform/jsvalue"
)

// javaScriptTypes has the result of the host's describeType for each kind of parameter.
var javaScriptTypes = map[reflect.Kind]string{
	reflect.String: "string", reflect.Bool: "boolean", reflect.Int64: "integer", reflect.Uint64: "uint64",
	reflect.Slice: "array", reflect.Pointer: "object",
}

// decodeArgument sets destination, whose type package binding permits, to source.
func decodeArgument(destination reflect.Value, source js.Value, callID int) error {
	expectedType, actualType := javaScriptTypes[destination.Kind()], host.Call("describeType", source).String()
	if destination.Type() == reflect.TypeFor[[]byte]() {
		expectedType = "Uint8Array"
	}
	switch {
	case expectedType == "Uint8Array" && actualType == "string":
		destination.SetBytes([]byte(source.String()))
	case destination.Kind() == reflect.Func:
		return decodeCallback(destination, actualType, callID)
	case actualType != expectedType:
		return binding.NewArgumentError("got %s, expected %s", actualType, expectedType)
	case actualType == "string":
		destination.SetString(source.String())
	case actualType == "boolean":
		destination.SetBool(source.Bool())
	case actualType == "integer":
		destination.SetInt(int64(source.Float()))
	case actualType == "uint64":
		value, err := strconv.ParseUint(js.Global().Call("String", source).String(), 10, 64)
		destination.SetUint(value)
		return err
	case actualType == "Uint8Array":
		destination.SetBytes(jsvalue.CopyToGo(source))
	case actualType == "object":
		destination.Set(reflect.New(destination.Type().Elem()))
		return decodeArgument(destination.Elem().FieldByName("Token"), source.Get("token"), callID)
	default:
		destination.Set(reflect.MakeSlice(destination.Type(), source.Length(), source.Length()))
		for index := range destination.Len() {
			if err := decodeArgument(destination.Index(index), source.Index(index), callID); err != nil {
				return err
			}
		}
	}
	return nil
}

// decodeCallback leaves destination nil unless the page has passed a function.
func decodeCallback(destination reflect.Value, actualType string, callID int) error {
	switch actualType {
	case "null", "undefined":
	case "function":
		destination.Set(reflect.MakeFunc(destination.Type(), func(arguments []reflect.Value) []reflect.Value {
			host.Call("reportProgress", callID, encodeResult(arguments[0]))
			return nil
		}))
	default:
		return binding.NewArgumentError("got %s, expected a function or null", actualType)
	}
	return nil
}

func encodeResult(source reflect.Value) js.Value {
	switch source.Kind() {
	case reflect.String:
		return js.ValueOf(source.String())
	case reflect.Uint64: // A number has only 53 bits.
		return js.Global().Call("BigInt", strconv.FormatUint(source.Uint(), 10))
	case reflect.Slice:
		if data, isBytes := source.Interface().([]byte); isBytes {
			return jsvalue.CopyToJS(data)
		}
		items := make([]any, source.Len())
		for index := range items {
			items[index] = encodeResult(source.Index(index))
		}
		return js.ValueOf(items)
	case reflect.Pointer:
		if source.IsNil() {
			return js.Null()
		}
		object := js.ValueOf(map[string]any{})
		for field, value := range source.Elem().Fields() {
			object.Set(binding.FormatJavaScriptName(field.Name), encodeResult(value))
		}
		return object
	default:
		return js.ValueOf(source.Interface())
	}
}
