package resourceusage

import (
	"runtime"
	"testing"
)

func TestReadSample(t *testing.T) {
	if sample := ReadSample(); runtime.GOOS == "linux" && (sample.ResidentBytes <= 0 || sample.BusySeconds+sample.IdleSeconds <= 0) {
		t.Errorf("sample is %+v, expected positive ResidentBytes and core time", sample)
	}
}

func TestComputeCoreFractions(t *testing.T) {
	previous, current := Sample{BusySeconds: 1, NiceSeconds: 2, IdleSeconds: 3}, Sample{BusySeconds: 5, NiceSeconds: 3, IdleSeconds: 6}
	if busy, nice := current.ComputeCoreFractions(previous); busy != 0.5 || nice != 0.125 {
		t.Errorf("fractions are %v and %v, expected 0.5 and 0.125", busy, nice)
	}
	if busy, nice := current.ComputeCoreFractions(current); busy != 0 || nice != 0 {
		t.Errorf("fractions of an empty interval are %v and %v, expected 0", busy, nice)
	}
}
