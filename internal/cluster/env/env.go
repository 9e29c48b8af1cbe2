// Package env is what a node needs of its machine. A simulation replaces it to run nodes in virtual time.
package env

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/platform/resourceusage"
	"korvel.example/korvel/internal/platform/tcpdial"
)

// Network opens TCP connections.
type Network interface {
	Listen(address string) (net.Listener, error)
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// Processor describes the cores of a process.
type Processor interface {
	CountCores() int
	// Yield returns after the work that is ready to run.
	Yield()
	// ReadRunDuration is that of package resourceusage.
	ReadRunDuration() time.Duration
}

// Environment is the machine and the process of one node. Configuration and secrets are always read from
// the operating system's files.
type Environment struct {
	Network
	Processor
	// FS holds the data and ledger directories, and RuntimeFS the runtime directory.
	FS, RuntimeFS vfs.FS
	// ArchiveFS, if set, holds an archive directory instead of FS.
	ArchiveFS vfs.FS
	// HTTPClient reaches identity providers. Nil selects their default client.
	HTTPClient *http.Client
	LogOutput  io.Writer
	// NotifyReloads relays the requests to reload secrets to reloads, until stop is called.
	NotifyReloads func(reloads chan<- os.Signal) (stop func())
}

// System is the operating system.
var System = &Environment{
	Network: systemNetwork{}, Processor: systemProcessor{}, FS: vfs.Default, RuntimeFS: vfs.Default, LogOutput: os.Stderr,
	NotifyReloads: func(reloads chan<- os.Signal) func() {
		signal.Notify(reloads, syscall.SIGHUP)
		return func() { signal.Stop(reloads) }
	},
}

type systemNetwork struct{}

func (systemNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (systemNetwork) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return tcpdial.DialContext(ctx, network, address)
}

type systemProcessor struct{}

func (systemProcessor) CountCores() int                { return runtime.GOMAXPROCS(0) }
func (systemProcessor) Yield()                         { runtime.Gosched() }
func (systemProcessor) ReadRunDuration() time.Duration { return resourceusage.ReadRunDuration() }
