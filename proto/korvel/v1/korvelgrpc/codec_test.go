package korvelgrpc

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/mem"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestLongListIsRefusedBeforeItIsDecoded(t *testing.T) {
	emptyRow := []byte{1<<3 | 2, 0}
	for rowCount, expectedCount := range map[int]int{korvelv1.MaxListRows: korvelv1.MaxListRows, korvelv1.MaxListRows + 1: 0} {
		request := &korvelv1.ResolveDevicesRequest{}
		err := Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(bytes.Repeat(emptyRow, rowCount))}, request)
		if len(request.Rows) != expectedCount || (err == nil) != (expectedCount > 0) {
			t.Errorf("%d rows gave %d and error %v, expected %d", rowCount, len(request.Rows), err, expectedCount)
		}
	}
}
