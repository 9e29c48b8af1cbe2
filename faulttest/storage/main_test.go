//go:build faulttest

// Package storage tests replication, disks, partitions and power loss on the unchanged program that
// KORVEL_BINARY names. It needs Linux and root: the tests run in network and mount namespaces of their own.
// Some tests also need nft, or mkfs.ext4 and loop devices.
package storage

import (
	"errors"
	"log"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

const namespaceVariable = "KORVEL_REPRO_IN_NAMESPACE"

func TestMain(m *testing.M) {
	if encoded := os.Getenv(deviceProcessVariable); encoded != "" {
		runDeviceProcess(encoded)
	}
	if os.Getenv(namespaceVariable) != "" {
		if output, err := exec.Command("ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
			log.Fatalf("enable the loopback interface: %v: %s", err, output)
		}
		os.Exit(m.Run())
	}
	runtime.LockOSThread()
	child := exec.Command(os.Args[0], os.Args[1:]...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), namespaceVariable+"=1"), os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	err := child.Run()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		os.Exit(exit.ExitCode())
	} else if err != nil {
		log.Fatalf("create the namespaces: %v", err)
	}
}
