package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"korvel.example/korvel/internal/platform/freeport"
	"korvel.example/korvel/internal/platform/priority"
	"korvel.example/korvel/internal/service/node"
)

const (
	// configVariable holds the configuration path in the environment of a node process.
	configVariable = "KORVEL_LOCAL_NODE_CONFIG"
	stopTimeout    = 30 * time.Second
	logTailBytes   = 8 << 10
)

// RunNodeIfRequested runs a node or the network emulator and exits if a Cluster started this process.
// Call it first in main or TestMain.
func RunNodeIfRequested() {
	if !isChildProcess() {
		return
	}
	serve := serveNode
	if os.Getenv(emulatorVariable) != "" {
		serve = serveEmulator
	}
	if err := serve(); err != nil {
		fmt.Fprintln(os.Stderr, "korvel:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func isChildProcess() bool { return os.Getenv(configVariable)+os.Getenv(emulatorVariable) != "" }

func serveNode() error {
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // ends when the parent exits
		os.Exit(1)
	}()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	config, err := node.LoadConfig(os.Getenv(configVariable))
	if err != nil {
		return err
	}
	return node.RunProcess(ctx, config)
}

func startChild(command *exec.Cmd) error {
	if isChildProcess() {
		return errors.New("a node process started a cluster: call localcluster.RunNodeIfRequested first")
	}
	command.SysProcAttr = buildProcessAttributes()
	return freeport.StartProcess(func() error { return priority.StartCommand(command) })
}

// childProcess is one run of a node.
type childProcess struct {
	Process
	exited         chan struct{}
	exitError      error // valid after exited is closed
	isExitExpected atomic.Bool
}

func (p *childProcess) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func getHandle(p Process) *process.Process { return &process.Process{Pid: int32(p.GetID())} }

// systemProcess is a Process of the operating system.
type systemProcess struct{ *exec.Cmd }

func (p systemProcess) Signal(signal os.Signal) error { return p.Process.Signal(signal) }
func (p systemProcess) GetID() int                    { return p.Process.Pid }

func (p systemProcess) SetPaused(isPaused bool) error {
	if isPaused {
		return getHandle(p).Suspend()
	}
	return getHandle(p).Resume()
}

func (n *Node) launchProcess() (Process, error) {
	log, err := os.OpenFile(n.LogPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if n.machine != nil {
		config, err := node.LoadConfig(n.ConfigPath)
		if err != nil {
			return nil, errors.Join(err, log.Close())
		}
		return n.machine.StartNode(config, log), nil
	}
	defer log.Close()
	options := n.cluster.options
	command := exec.Command(options.Executable, "node", "--config", n.ConfigPath)
	command.Env = append(append(os.Environ(), "GORACE=halt_on_error=1 atexit_sleep_ms=0", configVariable+"="+n.ConfigPath),
		options.Environment...)
	command.Stdout, command.Stderr = log, log
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	return systemProcess{command}, startChild(command)
}

func (n *Node) startProcess() error {
	launched, err := n.launchProcess()
	if err != nil {
		return err
	}
	n.process, n.isPaused = &childProcess{Process: launched, exited: make(chan struct{})}, false
	go n.superviseProcess(n.process)
	return nil
}

func (n *Node) superviseProcess(p *childProcess) {
	defer close(p.exited)
	if p.exitError = p.Wait(); !p.isExitExpected.Load() {
		cause := cmp.Or(p.exitError, errors.New("exit status 0"))
		n.cluster.recordFailure(fmt.Errorf("node %d exited by itself (%w). End of %s:\n%s", n.ID, cause, n.LogPath, n.readLogTail()))
	}
}

func (n *Node) readLogTail() []byte {
	log, _ := os.ReadFile(n.LogPath)
	return log[max(0, len(log)-logTailBytes):]
}

// endProcess sends signal to a running process, waits for its exit and returns its exit error.
func (n *Node) endProcess(signal os.Signal) error {
	p := n.process
	if p == nil {
		return nil
	}
	p.isExitExpected.Store(true)
	_ = p.Signal(signal) // fails if the process has exited
	if n.isPaused && signal != os.Kill {
		_ = p.SetPaused(false)
	}
	defer time.AfterFunc(stopTimeout, func() { _ = p.Signal(os.Kill) }).Stop()
	<-p.exited
	n.process = nil
	return p.exitError
}

// Kill sends SIGKILL and waits for the exit. It does nothing to a stopped node.
func (n *Node) Kill() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.killLocked()
}

func (n *Node) killLocked() error {
	err := n.endProcess(os.Kill)
	if _, isExitStatus := errors.AsType[*exec.ExitError](err); isExitStatus {
		return nil
	}
	return err
}

// Stop sends SIGTERM, waits for the exit and returns an error unless it was clean.
func (n *Node) Stop() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.endProcess(syscall.SIGTERM); err != nil {
		return fmt.Errorf("stop node %d: %w\n%s", n.ID, err, n.readLogTail())
	}
	return nil
}

// Restart kills the node if it is running, and starts it. It does not wait for readiness.
func (n *Node) Restart() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed {
		return fmt.Errorf("start node %d: the cluster is closed", n.ID)
	}
	if err := n.killLocked(); err != nil {
		return err
	}
	return n.startProcess()
}

func (n *Node) close() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isClosed = true
	return n.killLocked()
}

// IsRunning reports whether the node has a process, which may be paused.
func (n *Node) IsRunning() bool { return n.GetProcessID() != 0 }

// GetProcessID returns the ID of the node's process, or 0 if it has none.
func (n *Node) GetProcessID() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.checkRunning() != nil {
		return 0
	}
	return n.process.GetID()
}

func (n *Node) checkRunning() error {
	if n.process == nil || n.process.hasExited() {
		return fmt.Errorf("node %d is not running", n.ID)
	}
	return nil
}

// Pause sends SIGSTOP.
func (n *Node) Pause() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.setPaused(true)
}

// Resume sends SIGCONT.
func (n *Node) Resume() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.setPaused(false)
}

func (n *Node) setPaused(isPaused bool) error {
	if err := n.checkRunning(); err != nil {
		return err
	}
	n.isPaused = isPaused
	return n.process.SetPaused(isPaused)
}

// ReloadSecrets gives the node a new certificate and the current contents of the cluster's
// SecretsDirectory, and sends it SIGHUP.
func (n *Node) ReloadSecrets() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := errors.Join(n.checkRunning(), n.exportSecrets()); err != nil {
		return err
	}
	return n.process.Signal(syscall.SIGHUP)
}
