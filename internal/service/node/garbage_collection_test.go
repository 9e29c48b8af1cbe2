package node

import "testing"

func TestComputeGCPercent(t *testing.T) {
	for _, test := range []struct {
		liveMiB, scannedMiB, headroomMiB uint64
		expected                         int
	}{
		{0, 0, 0, 800},
		{64, 64, 0, 400},
		{250, 10, 0, 103},
		{1024, 10, 0, 25},
		{1024, 128, 0, 50},
		{8192, 4096, 0, 100},
		{64, 64, 512, 800},
		{1024, 10, 256, 50},
	} {
		if actual := computeGCPercent(test.liveMiB<<20, test.scannedMiB<<20, test.headroomMiB<<20); actual != test.expected {
			t.Errorf("%+v: the percentage is %d", test, actual)
		}
	}
}

func TestGCHeadroomIsBoundedAndEndsWithTheNextCollection(t *testing.T) {
	var tuner heapTuner
	for index, step := range []struct {
		groupCount, coreCount     int
		cycleCount, expectedBytes uint64
	}{
		{400, 8, 1, 100 << 20},
		{400, 8, 1, 200 << 20},
		{0, 8, 1, 200 << 20},
		{40000, 64, 1, 256 << 20},
		{0, 64, 2, 0},
		{40000, 1, 2, 64 << 20},
	} {
		tuner.observeCycle(step.cycleCount, 0)
		tuner.addGCHeadroom(step.groupCount, step.coreCount)
		if tuner.gcHeadroom != step.expectedBytes {
			t.Errorf("step %d: gcHeadroom is %d, expected %d", index, tuner.gcHeadroom, step.expectedBytes)
		}
	}
}
