package traffic

import (
	"sync"
	"time"
)

// Stopwatch accumulates the time for which a resource is busy. The zero value is stopped. It is safe for
// concurrent use.
type Stopwatch struct {
	mutex sync.Mutex
	// startTime is 0 while the Stopwatch is stopped.
	startTime, total time.Duration
	userCount        int
}

// SetRunning starts or stops s.
func (s *Stopwatch) SetRunning(isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setRunningLocked(isRunning)
}

// AddUsers makes s run while the sum of all values of delta is positive.
func (s *Stopwatch) AddUsers(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.userCount += delta
	s.setRunningLocked(s.userCount > 0)
}

func (s *Stopwatch) setRunningLocked(isRunning bool) {
	s.total, s.startTime = s.computeTotal(), 0
	if isRunning {
		s.startTime = ReadClock()
	}
}

// GetTotal returns the time for which s has run, including the current run.
func (s *Stopwatch) GetTotal() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.computeTotal()
}

func (s *Stopwatch) computeTotal() time.Duration {
	if s.startTime == 0 {
		return s.total
	}
	return s.total + ReadClock() - s.startTime
}
