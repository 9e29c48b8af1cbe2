package mobile

import (
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
)

// ExtensionMemoryBytes is the default of SetMemoryLimit in an iOS extension, whose whole process may use 24 MiB.
const ExtensionMemoryBytes = 12 << 20

// The executable of an extension is in a bundle with the suffix .appex.
func init() {
	if path, err := os.Executable(); err == nil && filepath.Ext(filepath.Dir(path)) == ".appex" {
		SetMemoryLimit(ExtensionMemoryBytes)
		// Each further thread adds allocation caches, a decryption in progress and an SQLite connection.
		runtime.GOMAXPROCS(min(2, runtime.GOMAXPROCS(0)))
	}
}

// SetMemoryLimit sets the soft memory limit of the process's Go runtime. A device that enters the foreground
// afterwards also fits its write queue to byteCount. A negative byteCount changes nothing.
func SetMemoryLimit(byteCount int64) { debug.SetMemoryLimit(byteCount) }
