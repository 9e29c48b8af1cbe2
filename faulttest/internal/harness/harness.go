// Package harness has the assertions, ports and mock OIDC provider that the fault tests share.
package harness

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
)

const (
	portsPerNode = 4
	firstPort    = 19000
	portCount    = 8000
)

var portBlockCount atomic.Int32

// FindFreePorts returns the first of the consecutive free ports that one node needs.
func FindFreePorts() int {
	for {
		first, isFree := firstPort+int(portBlockCount.Add(1))*portsPerNode%portCount, true
		for port := first; isFree && port < first+portsPerNode; port++ {
			// A concurrent fork would keep a probing listener bound until its exec.
			connection, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", port))
			if isFree = err != nil; !isFree {
				connection.Close()
			}
		}
		if isFree {
			return first
		}
	}
}

// CreateContext returns a context that ends after timeout, or with t.
func CreateContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// RequireSuccess ends t if err is not nil.
func RequireSuccess(t *testing.T, step string, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%s: %v", step, err)
	}
}

// ExpectSuccess fails t if err is not nil, and continues.
func ExpectSuccess(t *testing.T, step string, err error) {
	t.Helper()
	if err != nil {
		t.Errorf("%s: %v", step, err)
	}
}

// ReadFile ends t on an error.
func ReadFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	RequireSuccess(t, "read a file", err)
	return content
}

// WriteFile ends t on an error.
func WriteFile[Content string | []byte](t *testing.T, path string, content Content) {
	t.Helper()
	RequireSuccess(t, "write a file", os.WriteFile(path, []byte(content), 0o600))
}

// ReadIntegerVariable returns the environment variable name, or fallback if that is unset or zero.
func ReadIntegerVariable(name string, fallback int) int {
	value, _ := strconv.Atoi(os.Getenv(name))
	return cmp.Or(value, fallback)
}

// OpenStoredDevice is device.Open with the signature of device.Enrol.
func OpenStoredDevice(_ context.Context, config device.Config) (*device.Device, error) {
	return device.Open(config)
}

// LinkDevice starts the device of config as a sibling of approver.
func LinkDevice(ctx context.Context, approver *device.Device, config device.Config) (*device.Device, error) {
	link, err := device.BeginLink(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("BeginLink: %w", err)
	}
	defer link.Close()
	_, err = approver.ApproveLink(ctx, link.Code())
	if err != nil {
		return nil, fmt.Errorf("ApproveLink: %w", err)
	}
	return link.Wait(ctx)
}
