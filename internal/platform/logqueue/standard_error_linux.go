package logqueue

import (
	"os"

	"golang.org/x/sys/unix"
)

// DetachStandardError makes descriptor 2 non-blocking if it is a pipe or a socket. The runtime writes the trace of a crash
// there before it exits, and then drops what does not fit. Writes to the returned file still wait for the reader.
func DetachStandardError() *os.File {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return os.Stderr
	}
	var descriptor int
	if info.Mode()&os.ModeNamedPipe != 0 {
		// The other writers of a pipe share the flags of the inherited description, so this opens another.
		descriptor, err = unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	} else { // The journal gives each service its own socket.
		descriptor, err = unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	}
	if err != nil {
		return os.Stderr
	}
	// Neither call can fail with an open descriptor.
	_ = unix.SetNonblock(descriptor, true)
	_ = unix.Dup3(descriptor, unix.Stderr, 0)
	return os.NewFile(uintptr(descriptor), os.Stderr.Name())
}
