//go:build !linux

package logqueue

import "os"

// DetachStandardError returns os.Stderr. Only on Linux does a crash not wait for its reader.
func DetachStandardError() *os.File { return os.Stderr }
