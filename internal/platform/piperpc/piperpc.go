// Package piperpc runs net/rpc over the standard input and output of a child process.
package piperpc

import (
	"errors"
	"io"
	"net/rpc"
	"os/exec"
)

type pipePair struct {
	io.Reader
	io.WriteCloser
}

// StartServer passes command to startCommand, and returns the client of its ServeRequests. Closing the
// client closes the command's standard input.
func StartServer(command *exec.Cmd, startCommand func(*exec.Cmd) error) (*rpc.Client, error) {
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := startCommand(command); err != nil {
		return nil, err
	}
	return rpc.NewClient(pipePair{output, input}), nil
}

// ServeRequests calls the methods of receiver until requests ends.
func ServeRequests(receiver any, requests io.Reader, replies io.WriteCloser) error {
	server := rpc.NewServer()
	err := server.Register(receiver)
	if err == nil {
		server.ServeConn(pipePair{requests, replies})
	}
	return err
}
