//go:build unix && !linux

package localcluster

import "syscall"

// buildProcessAttributes keeps the terminal's signals from a node.
func buildProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
