package localcluster

import "syscall"

// buildProcessAttributes keeps the terminal's signals from a node, and kills even a paused node
// when its parent dies.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
