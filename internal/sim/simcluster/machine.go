package simcluster

import (
	"context"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/simnet"
)

const (
	defaultSyncDuration = time.Millisecond
	providerTimeout     = 10 * time.Second
	// keptPercentAtPowerLoss of the unsynced blocks reach the disk.
	keptPercentAtPowerLoss = 50
)

// machine implements localcluster.Machine.
type machine struct {
	host         *simnet.Host
	disk         atomic.Pointer[disk]
	runtimeFS    atomic.Pointer[vfs.MemFS]
	syncDuration atomic.Int64
	// losesPower turns the next kill into a power loss.
	losesPower atomic.Bool
	configure  func(*node.Config)
	archiveFS  vfs.FS
}

func newMachine(host *simnet.Host, archiveFS vfs.FS, configure func(*node.Config)) *machine {
	m := &machine{host: host, configure: configure, archiveFS: archiveFS}
	m.syncDuration.Store(int64(defaultSyncDuration))
	m.disk.Store(newDisk(vfs.NewCrashableMem(), &m.syncDuration))
	m.runtimeFS.Store(vfs.NewMem())
	return m
}

func (m *machine) GetFS() vfs.FS { return m.disk.Load() }

func (m *machine) CopyDirectory(destination, source string) error {
	current := m.disk.Load()
	_, err := vfs.Clone(current.cloneAfterCrash(100), current.MemFS, source, destination, vfs.CloneSync)
	current.syncDirectories("/")
	return err
}

func (m *machine) StartNode(config *node.Config, log io.WriteCloser) localcluster.Process {
	m.configure(config)
	_ = m.archiveFS.MkdirAll(config.Archive.GetObjectDirectory(), 0o700) // It exists before any outage.
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{machine: m, sockets: m.host.StartProcess(), cancel: cancel, result: make(chan error, 2), log: log}
	environment := &env.Environment{
		Network: p.sockets, Processor: p, FS: m.GetFS(), RuntimeFS: m.runtimeFS.Load(), ArchiveFS: m.archiveFS, LogOutput: log,
		HTTPClient:    &http.Client{Timeout: providerTimeout, Transport: &http.Transport{DialContext: p.sockets.DialContext}},
		NotifyReloads: func(chan<- os.Signal) func() { return func() {} },
	}
	go func() {
		defer log.Close()
		p.result <- node.Run(ctx, config, environment)
	}()
	return p
}

// process implements localcluster.Process and env.Processor.
type process struct {
	*machine
	sockets *simnet.Process
	cancel  context.CancelFunc
	log     io.Closer
	result  chan error
}

func (p *process) Signal(signal os.Signal) error {
	if signal == syscall.SIGHUP {
		return syscall.ENOTSUP
	}
	defer p.cancel()
	if signal == os.Kill {
		return p.detachFromMachine()
	}
	return nil
}

// detachFromMachine is a kill: the node shuts down without sockets or a log, on disks that nobody reads again.
func (p *process) detachFromMachine() (err error) {
	isPowerLoss, keptPercent, runtimeFS := p.losesPower.Swap(false), keptPercentAtPowerLoss, vfs.NewMem()
	_ = p.log.Close() // The node may have ended.
	p.sockets.Kill(isPowerLoss)
	if !isPowerLoss {
		keptPercent = 100
		_, err = vfs.Clone(p.runtimeFS.Load(), runtimeFS, "/", "/")
	}
	p.runtimeFS.Store(runtimeFS)
	p.disk.Store(p.disk.Load().cloneAfterCrash(keptPercent))
	p.result <- nil
	return err
}

func (p *process) SetPaused(isPaused bool) error {
	p.sockets.SetPaused(isPaused)
	return nil
}

func (p *process) Wait() error     { return <-p.result }
func (p *process) GetID() int      { return os.Getpid() }
func (p *process) CountCores() int { return 1 }
func (p *process) Yield()          { p.sockets.Yield() }

func (p *process) ReadRunDuration() time.Duration { return p.host.GetStatistics().BusyDuration }
