package persist

import (
	"math"
	"runtime/debug"
	"testing"

	"korvel.example/korvel/device/store"
)

func TestQueueBoundFollowsTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for limit, expected := range map[int64]int{math.MaxInt64: 4 << 20, 12 << 20: 1 << 20} {
		debug.SetMemoryLimit(limit)
		writer := NewWriter(store.NewMemory(), func(err error) { t.Error(err) })
		if writer.maxQueuedBytes != expected {
			t.Errorf("maxQueuedBytes is %d for a limit of %d, expected %d", writer.maxQueuedBytes, limit, expected)
		}
		if err := writer.Close(); err != nil {
			t.Error(err)
		}
	}
}
