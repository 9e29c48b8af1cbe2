//go:build linux

package harness

import (
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

// InjectSystemCallFault attaches strace to process pid. action is the part of strace's inject option after the calls.
func InjectSystemCallFault(t *testing.T, pid int, calls, action string, arguments ...string) (detach func()) {
	tracer := exec.Command("strace", append([]string{"-f", "-qq", "-o", "/dev/null", "-p", fmt.Sprint(pid),
		"-e", "trace=" + calls, "-e", "inject=" + calls + ":" + action}, arguments...)...)
	tracer.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	RequireSuccess(t, "start strace", tracer.Start())
	detach = sync.OnceFunc(func() {
		_ = tracer.Process.Kill()
		_ = tracer.Wait()
	})
	t.Cleanup(detach)
	time.Sleep(300 * time.Millisecond)
	return detach
}

// DelaySyncs delays each sync by process pid of the files that are now in directory.
func DelaySyncs(t *testing.T, pid int, directory string, delay time.Duration) {
	var arguments []string
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		arguments = append(arguments, "-P", path)
		return nil
	})
	InjectSystemCallFault(t, pid, "fsync,fdatasync", fmt.Sprintf("delay_enter=%dms", delay.Milliseconds()), arguments...)
}
