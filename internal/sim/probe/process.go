package probe

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"korvel.example/korvel/internal/platform/priority"
)

// The parent and the child exchange gob values over the child's standard input and output: the
// Config, the set-up error as a string, the start time, and the Result.
const environmentVariable = "KORVEL_SIM_PROBE"

// RunIfRequested serves as the probe and exits, if Start started this process. Call it first in main.
func RunIfRequested() {
	if os.Getenv(environmentVariable) == "" {
		return
	}
	input, inputWriter := io.Pipe()
	go func() {
		_, _ = io.Copy(inputWriter, os.Stdin) // ends when the parent exits
		os.Exit(1)
	}()
	if err := serveParent(context.Background(), gob.NewDecoder(input), gob.NewEncoder(os.Stdout)); err != nil {
		fmt.Fprintln(os.Stderr, "latency probe:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func serveParent(ctx context.Context, decoder *gob.Decoder, encoder *gob.Encoder) error {
	var config Config
	if err := decoder.Decode(&config); err != nil {
		return err
	}
	p, err := newProber(ctx, config)
	if err != nil {
		return errors.Join(err, encoder.Encode(err.Error()))
	}
	var start time.Time
	if err := errors.Join(encoder.Encode(""), decoder.Decode(&start)); err != nil {
		return err
	}
	// The decoded time has no monotonic reading.
	return encoder.Encode(p.measureLatency(ctx, time.Now().Add(time.Until(start))))
}

// Process is a running probe.
type Process struct {
	command *exec.Cmd
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// Start runs the current executable as a probe until ctx ends, and waits until its groups exist.
func Start(ctx context.Context, config Config, logFile *os.File) (*Process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, executable)
	command.Env, command.Stderr = append(os.Environ(), environmentVariable+"=1", "GOMAXPROCS=2"), logFile
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err = errors.Join(inputErr, outputErr); err == nil {
		err = priority.StartCommand(command)
	}
	if err != nil {
		return nil, err
	}
	p := &Process{command, gob.NewEncoder(input), gob.NewDecoder(output)}
	var failure string
	if err = p.exchangeValues(config, &failure); err == nil && failure != "" {
		err = fmt.Errorf("latency probe: %s", failure)
	}
	if err != nil {
		p.Stop()
		return nil, err
	}
	return p, nil
}

func (p *Process) exchangeValues(request, response any) error {
	if err := errors.Join(p.encoder.Encode(request), p.decoder.Decode(response)); err != nil {
		return fmt.Errorf("latency probe process: %w", err)
	}
	return nil
}

// MeasureLatency sends from start for the configured duration, and waits for the last message.
func (p *Process) MeasureLatency(start time.Time) (result Result, err error) {
	err = p.exchangeValues(start, &result)
	return result, err
}

// Stop kills the process and waits for its exit.
func (p *Process) Stop() {
	// Both calls fail if the process has already exited or was killed.
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
}
