package prefetch

import (
	"testing"
	"unsafe"
)

func TestSpanCoversItsBytes(t *testing.T) {
	for _, test := range []struct{ address, byteCount, start, lineCount uintptr }{
		{640, 64, 640, 1}, {640, 65, 640, 2}, {703, 2, 640, 2}, {641, 1 << 20, 640, maxLineCount},
	} {
		if actual := newSpan(test.address, test.byteCount); actual != span(test.start+test.lineCount) {
			t.Errorf("%+v: the span is %d", test, actual)
		}
	}
}

func TestAddPathFollowsUnexportedFields(t *testing.T) {
	type node struct {
		next    any
		address uintptr
		padding [lineBytes]byte
	}
	last := &node{address: lineBytes} // Nothing is mapped there.
	first := &node{next: last}
	var set Set
	if !set.AddPath(first, "next", "address") || !set.AddPath(first, "next") || set.count != 3 {
		t.Fatalf("the set has %d objects, expected 3", set.count)
	}
	if expected := newSpan(uintptr(unsafe.Pointer(last)), unsafe.Sizeof(*last)); set.spans[1] != expected {
		t.Errorf("the second span is %#x, expected %#x", set.spans[1], expected)
	}
	set.Load()
	for _, path := range [][]string{{"missing"}, {"next", "next"}, {"next", "next", "next"}, {"padding", "next"}} {
		if set.AddPath(first, path...) {
			t.Errorf("the path %q is reported as complete", path)
		}
	}
}
