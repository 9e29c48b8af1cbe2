// Package iolock has the lock for a critical section that waits for the network or the disk.
package iolock

import "sync"

// Mutex is granted in order of arrival. Its waiters block on a channel, so unlike those of a sync.Mutex they do
// not stop virtual time (testing/synctest). The zero value is unlocked.
type Mutex struct {
	once sync.Once
	slot chan struct{}
}

// Lock acquires m.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.slot = make(chan struct{}, 1) })
	m.slot <- struct{}{}
}

// Unlock releases m, which must be locked.
func (m *Mutex) Unlock() {
	select {
	case <-m.slot:
	default:
		panic("iolock: Unlock of an unlocked Mutex")
	}
}
