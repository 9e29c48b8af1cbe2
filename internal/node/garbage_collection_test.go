package node

import "testing"

func TestComputeGCPercent(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 800, 64 << 20: 400, 136 << 20: 200, 250 << 20: 125, 256 << 20: 100, 8 << 30: 100} {
		if actual := computeGCPercent(liveBytes, 0); actual != expected {
			t.Errorf("percent for %d live bytes is %d, expected %d", liveBytes, actual, expected)
		}
	}
}

func TestReservationAddsToTheHeapGrowth(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{64 << 20: 800, 256 << 20: 300, 1 << 30: 150, 8 << 30: 106} {
		if actual := computeGCPercent(liveBytes, 512<<20); actual != expected {
			t.Errorf("percent for %d live bytes is %d, expected %d", liveBytes, actual, expected)
		}
	}
}

func TestReservationIsBoundedAndEndsWithTheNextCollection(t *testing.T) {
	var tuner heapTuner
	for index, step := range []struct {
		groupCount, coreCount     int
		cycleCount, expectedBytes uint64
	}{
		{200, 8, 1, 100 << 20},
		{200, 8, 1, 200 << 20},
		{0, 8, 1, 200 << 20},
		{40000, 64, 1, 512 << 20},
		{0, 64, 2, 0},
		{40000, 1, 2, 64 << 20},
	} {
		if tuner.updateReservation(step.groupCount, step.coreCount, step.cycleCount); tuner.reservedBytes != step.expectedBytes {
			t.Errorf("step %d: reservedBytes is %d, expected %d", index, tuner.reservedBytes, step.expectedBytes)
		}
	}
}
