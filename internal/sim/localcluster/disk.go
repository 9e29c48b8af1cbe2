package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"time"
)

// pauseDelay lets the system calls that were in progress at SIGSTOP finish.
const pauseDelay = 50 * time.Millisecond

func (n *Node) getSavedDirectory() string { return n.DataDirectory + ".saved" }

// EraseDisk deletes the data directory of a stopped node.
func (n *Node) EraseDisk() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.eraseDiskLocked()
}

func (n *Node) eraseDiskLocked() error {
	if n.checkRunning() == nil {
		return fmt.Errorf("node %d is running: stop it before replacing its disk", n.ID)
	}
	return n.GetFS().RemoveAll(n.DataDirectory)
}

// SaveDisk makes a crash-consistent copy of the data directory. A running node is paused meanwhile.
func (n *Node) SaveDisk() (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.GetFS().RemoveAll(n.getSavedDirectory()); err != nil {
		return err
	}
	if n.checkRunning() == nil && !n.isPaused {
		if err := n.setPaused(true); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, n.setPaused(false)) }()
		time.Sleep(pauseDelay)
	}
	return n.copyDirectory(n.getSavedDirectory(), n.DataDirectory)
}

// RestoreDisk replaces the data directory of a stopped node with the copy from SaveDisk.
func (n *Node) RestoreDisk() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if _, err := n.GetFS().Stat(n.getSavedDirectory()); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("node %d has no copy from SaveDisk", n.ID)
	}
	if err := n.eraseDiskLocked(); err != nil {
		return err
	}
	return n.copyDirectory(n.DataDirectory, n.getSavedDirectory())
}
