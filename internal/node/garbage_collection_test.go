package node

import "testing"

func TestComputeGCPercent(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 800, 64 << 20: 400, 136 << 20: 200, 250 << 20: 125, 256 << 20: 100, 8 << 30: 100} {
		if actual := computeGCPercent(liveBytes); actual != expected {
			t.Errorf("percent for %d live bytes is %d, expected %d", liveBytes, actual, expected)
		}
	}
}
