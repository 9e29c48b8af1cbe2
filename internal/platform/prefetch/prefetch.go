// Package prefetch starts loading memory into the processor's cache.
//
// A write to an idle connection follows about 25 pointers, each of which misses the cache and the TLB. Those
// misses take longer than the computation, unless they overlap. A prefetch never faults and changes no result,
// so an outdated address costs only time. See journal/gateway-cpu.md.
package prefetch

import (
	"reflect"
	"unsafe"
)

const (
	lineBytes = 64
	// maxLineCount bounds one prefetch. The processor continues a sequential read by itself.
	maxLineCount = 16
)

// span is the address of a cache line plus a count of lines, which is below lineBytes.
type span uintptr

func newSpan(address, byteCount uintptr) span {
	offset := address % lineBytes
	return span(address - offset + min((offset+byteCount+lineBytes-1)/lineBytes, maxLineCount))
}

func (s span) load() { loadLines(uintptr(s-s%lineBytes), uintptr(s%lineBytes)) }

// LoadObject prefetches *object.
func LoadObject[T any](object *T) {
	newSpan(uintptr(unsafe.Pointer(object)), unsafe.Sizeof(*object)).load()
}

// LoadTarget prefetches the first lines of the object that pointer, such as the value of an interface, points to.
func LoadTarget(pointer any) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer {
		newSpan(value.Pointer(), 2*lineBytes).load()
	}
}

// LoadSlice prefetches the first elements.
func LoadSlice[T any](elements []T) {
	if len(elements) > 0 {
		newSpan(uintptr(unsafe.Pointer(&elements[0])), uintptr(len(elements))*unsafe.Sizeof(elements[0])).load()
	}
}

// Set holds the addresses of objects that are used together, so that none waits for a pointer in another. It does
// not keep them alive. The zero value is empty.
type Set struct {
	spans [16]span
	count int
}

// AddPath adds the object that root points to, and each that the named fields lead to from there. The fields may
// be unexported, and must not be written concurrently. A uintptr counts as the address of one line. The result is
// false if a field is missing or s is full.
func (s *Set) AddPath(root any, fieldNames ...string) (isComplete bool) {
	value := reflect.ValueOf(root)
	for {
		if value.Kind() == reflect.Interface {
			value = value.Elem()
		}
		isComplete = value.IsValid()
		switch value.Kind() {
		case reflect.Pointer:
			isComplete, value = s.addSpan(newSpan(value.Pointer(), value.Type().Elem().Size())), value.Elem()
		case reflect.Chan:
			isComplete = s.addSpan(newSpan(value.Pointer(), 2*lineBytes))
		case reflect.Uintptr:
			isComplete = s.addSpan(newSpan(uintptr(value.Uint()), 1))
		default:
		}
		if len(fieldNames) == 0 || !isComplete || value.Kind() != reflect.Struct {
			return isComplete && len(fieldNames) == 0
		}
		value, fieldNames = value.FieldByName(fieldNames[0]), fieldNames[1:]
	}
}

func (s *Set) addSpan(added span) (isAdded bool) {
	for _, other := range s.spans[:s.count] {
		if other == added {
			return true
		}
	}
	if s.count == len(s.spans) {
		return false
	}
	s.spans[s.count] = added
	s.count++
	return true
}

// Load prefetches the objects of s.
func (s *Set) Load() {
	for _, next := range s.spans[:s.count] {
		next.load()
	}
}
