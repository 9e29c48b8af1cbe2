package logqueue

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// outputBytes exceeds the buffers of a pipe and of a socket.
const outputBytes = 4 << 20

func TestMain(m *testing.M) {
	switch os.Getenv("LOGQUEUE_CHILD") {
	case "crash":
		DetachStandardError()
		panic(string(bytes.Repeat([]byte("x"), outputBytes)))
	case "log":
		_, _ = DetachStandardError().Write(make([]byte, outputBytes)) // The parent counts the bytes.
	default:
		m.Run()
	}
}

func TestOnlyACrashDoesNotWaitForTheReader(t *testing.T) {
	for name, createPair := range map[string]func() ([2]int, error){
		"pipe": func() (pair [2]int, err error) {
			err = unix.Pipe2(pair[:], unix.O_CLOEXEC)
			return pair, err
		},
		"socket": func() ([2]int, error) { return unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0) },
	} {
		startChild := func(mode string) (*exec.Cmd, *os.File) {
			pair, err := createPair()
			if err != nil {
				t.Fatal(err)
			}
			reader, writer := os.NewFile(uintptr(pair[0]), "reader"), os.NewFile(uintptr(pair[1]), "writer")
			defer writer.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			t.Cleanup(func() { cancel(); reader.Close() })
			child := exec.CommandContext(ctx, os.Args[0])
			child.Env, child.Stderr = append(os.Environ(), "LOGQUEUE_CHILD="+mode), writer
			err = child.Start()
			if err != nil {
				t.Fatal(err)
			}
			return child, reader
		}
		child, reader := startChild("crash")
		err := child.Wait()
		if trace, _ := io.ReadAll(reader); child.ProcessState.ExitCode() != 2 || !bytes.HasPrefix(trace, []byte("panic: x")) {
			t.Errorf("%s: the crash ended with %v and %.20q, expected exit code 2 and the start of the trace", name, err, trace)
		}
		child, reader = startChild("log")
		byteCount, _ := io.Copy(io.Discard, reader)
		err = child.Wait()
		if err != nil || byteCount != outputBytes {
			t.Errorf("%s: the log has %d bytes and the error %v, expected %d bytes", name, byteCount, err, outputBytes)
		}
	}
}
