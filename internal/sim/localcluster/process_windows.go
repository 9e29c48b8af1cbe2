package localcluster

import "syscall"

// buildProcessAttributes keeps the console's signals from a node.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}
