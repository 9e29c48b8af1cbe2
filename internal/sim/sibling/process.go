package sibling

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/platform/piperpc"
	"korvel.example/korvel/internal/platform/priority"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/observe"
)

const (
	stopTimeout = 30 * time.Second
	// timerSlack slows the Go runtime's monitor thread, which otherwise polls every 20 µs after each
	// wake-up and takes an eighth of a sibling's CPU time. See journal/one-machine.md.
	timerSlack = time.Millisecond
)

// Process is a running sibling. Its methods are safe for concurrent use.
type Process struct {
	// processID is zero after StartInProcess.
	processID                int
	killProcess, waitForExit func() error
	client                   *rpc.Client
	isKilled                 atomic.Bool
	// exited is closed after the process has ended and all its entries have been passed on.
	exited  chan struct{}
	exitErr error
	uptime  *history.Interval
}

// Start runs the current executable as a sibling and opens its device. Entries go to sink, statuses
// to handleStatus, and standard error to logFile.
func Start(ctx context.Context, config Config, logFile *os.File, sink observe.Sink, handleStatus func(Status)) (*Process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	entryReader, entryWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable)
	command.Env = append(os.Environ(), environmentVariable+"=1", history.BuildClockEnvironment(), fmt.Sprintf("GOMAXPROCS=%d", config.CoreCount))
	if config.IsPortable {
		command.Env = append(command.Env, buildPortableEnvironment()...)
	}
	command.Stderr, command.ExtraFiles = logFile, []*os.File{entryWriter}
	p := newProcess()
	p.client, err = piperpc.StartServer(command, func(command *exec.Cmd) error {
		return priority.StartCommandWithTimerSlack(command, timerSlack)
	})
	entryWriter.Close()
	if err != nil {
		return nil, errors.Join(err, entryReader.Close())
	}
	p.processID, p.killProcess, p.waitForExit = command.Process.Pid, command.Process.Kill, command.Wait
	return p.openDevice(ctx, config, entryReader, sink, handleStatus)
}

func newProcess() *Process {
	return &Process{exited: make(chan struct{}), uptime: &history.Interval{Start: history.GetTime()}}
}

func (p *Process) openDevice(
	ctx context.Context, config Config, entryReader io.ReadCloser, sink observe.Sink, handleStatus func(Status),
) (*Process, error) {
	go p.readEntries(entryReader, sink, handleStatus)
	if _, err := callService[bool](ctx, p, "OpenDevice", config); err != nil {
		return nil, errors.Join(err, p.Kill())
	}
	return p, nil
}

func (p *Process) readEntries(reader io.ReadCloser, sink observe.Sink, handleStatus func(Status)) {
	defer close(p.exited)
	for decoder := gob.NewDecoder(reader); ; {
		var e entry
		switch err := decoder.Decode(&e); {
		case err != nil:
			p.exitErr = errors.Join(reader.Close(), p.waitForExit())
			p.uptime.End = history.GetTime()
			return
		case e.Attempt != nil:
			sink.RecordAttempt(e.Attempt)
		case e.Generations != nil:
			sink.RecordGenerations(e.Generations)
		case e.View != nil:
			sink.RecordView(*e.View)
		case e.Event != nil:
			sink.RecordEvent(*e.Event)
		case e.Status != nil:
			handleStatus(*e.Status)
		}
	}
}

func callService[T any](ctx context.Context, p *Process, method string, arguments any) (result T, err error) {
	reply := new(T)
	select {
	case call := <-p.client.Go("Service."+method, arguments, reply, nil).Done:
		result, err = *reply, call.Error
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		err = fmt.Errorf("sibling process: %s: %w", method, err)
	}
	return result, err
}

// RevokeDevice reports a stolen device, and returns once the revocation is recorded.
func (p *Process) RevokeDevice(ctx context.Context, id engine.ID) error {
	_, err := callService[bool](ctx, p, "RevokeDevice", id)
	return err
}

// WaitUntilUsable is Service.WaitUntilUsable.
func (p *Process) WaitUntilUsable(ctx context.Context, revocationCount uint64) (usableTime int64, _ error) {
	return callService[int64](ctx, p, "WaitUntilUsable", revocationCount)
}

// ResyncGroups catches up and performs the resyncs of groups that the device has postponed.
func (p *Process) ResyncGroups(ctx context.Context, groups []engine.GroupID) error {
	_, err := callService[bool](ctx, p, "ResyncGroups", groups)
	return err
}

// Send is engine.Device.Send.
func (p *Process) Send(ctx context.Context, group engine.GroupID, plaintext []byte) (engine.Position, error) {
	return callService[engine.Position](ctx, p, "SendMessage", SendArguments{group, plaintext})
}

// ReadCursors is observe.ReadCursors.
func (p *Process) ReadCursors(ctx context.Context, groups []engine.GroupID) (observe.Cursors, error) {
	return callService[observe.Cursors](ctx, p, "ReadCursors", groups)
}

// SyncState catches up and returns the resulting state.
func (p *Process) SyncState(ctx context.Context) (State, error) {
	return callService[State](ctx, p, "SyncState", true)
}

// SetResources is Service.SetResources.
func (p *Process) SetResources(ctx context.Context, resources Resources) error {
	_, err := callService[bool](ctx, p, "SetResources", resources)
	return err
}

// SetNiceIncrement is priority.SetNiceIncrement.
func (p *Process) SetNiceIncrement(increment int) error {
	return priority.SetNiceIncrement(p.processID, increment)
}

// Kill sends SIGKILL and does not wait.
func (p *Process) Kill() error {
	p.isKilled.Store(true)
	return p.killProcess()
}

// IsKilled reports whether Kill was called.
func (p *Process) IsKilled() bool { return p.isKilled.Load() }

// Stop closes the device, waits for the process to end, and returns when it ran.
func (p *Process) Stop() (*history.Interval, error) {
	p.client.Close()
	timer := time.AfterFunc(stopTimeout, func() { _ = p.killProcess() })
	defer timer.Stop()
	if <-p.exited; p.IsKilled() {
		return p.uptime, nil
	}
	return p.uptime, p.exitErr
}
