// Package resourceusage reads the calling process's use of processors and memory from /proc.
package resourceusage

import "github.com/prometheus/procfs"

// Sample holds the counters at one time. Values that the operating system does not offer are zero.
type Sample struct {
	// ProcessSeconds is the cumulative user and system time of the process.
	ProcessSeconds float64
	ResidentBytes  int
	// BusySeconds, NiceSeconds and IdleSeconds partition the cumulative time of the cores that the
	// process may run on. NiceSeconds is the user time of processes with a lowered priority.
	BusySeconds, NiceSeconds, IdleSeconds float64
}

// ReadSample returns the current counters.
func ReadSample() Sample {
	process, processErr := procfs.Self()
	system, systemErr := procfs.NewDefaultFS()
	if processErr != nil || systemErr != nil {
		return Sample{}
	}
	// A file that cannot be read contributes zeros.
	processStat, _ := process.Stat()
	status, _ := process.NewStatus()
	systemStat, _ := system.Stat()
	sample := Sample{ProcessSeconds: processStat.CPUTime(), ResidentBytes: processStat.ResidentMemory()}
	for _, core := range status.CpusAllowedList {
		times := systemStat.CPU[int64(core)]
		sample.BusySeconds += times.User + times.System + times.IRQ + times.SoftIRQ + times.Steal
		sample.NiceSeconds += times.Nice
		sample.IdleSeconds += times.Idle + times.Iowait
	}
	return sample
}

// ComputeCoreFractions returns the fractions of the cores' time since previous that BusySeconds
// and NiceSeconds account for. Both are 0 if no time was counted.
func (s Sample) ComputeCoreFractions(previous Sample) (busy, nice float64) {
	busy, nice = s.BusySeconds-previous.BusySeconds, s.NiceSeconds-previous.NiceSeconds
	total := busy + nice + s.IdleSeconds - previous.IdleSeconds
	if total <= 0 {
		return 0, 0
	}
	return busy / total, nice / total
}
