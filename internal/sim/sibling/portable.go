package sibling

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/cpu"
)

// portableSettings hides the vector extensions for which a phone has no counterpart, and on which all of
// Korvel's assembly depends. A phone has instructions for AES, GHASH and SHA-256, so those stay.
const portableSettings = "cpu.avx2=off,cpu.avx512f=off,cpu.avx512bw=off,cpu.avx512dq=off,cpu.avx512vl=off"

// buildPortableEnvironment returns the environment entries of a process with Config.IsPortable.
func buildPortableEnvironment() []string {
	if runtime.GOARCH != "amd64" {
		return nil
	}
	return []string{"GODEBUG=" + os.Getenv("GODEBUG") + "," + portableSettings}
}

// checkPortable returns an error if portableSettings has not taken effect in this process.
func checkPortable() error {
	if cpu.X86.HasAVX2 || cpu.X86.HasAVX512F {
		return errors.New(`sibling_cryptography is "portable", but the process can use AVX2 or AVX-512`)
	}
	return nil
}
