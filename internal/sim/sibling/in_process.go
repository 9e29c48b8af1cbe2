package sibling

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/rpc"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/observe"
)

// Surroundings is what a sibling uses outside its store.
type Surroundings struct {
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	SignIn      engine.SignInFunc
	Logger      *slog.Logger
	// CloseSockets also makes DialContext fail. Only StartInProcess needs it.
	CloseSockets func()
}

// StartInProcess is Start for a simulation in virtual time. The sibling has no limit on its cores. Kill takes
// its sockets and then closes it, so its store loses no write.
func StartInProcess(
	ctx context.Context, config Config, surroundings Surroundings, sink observe.Sink, handleStatus func(Status),
) (*Process, error) {
	parentEnd, childEnd := net.Pipe()
	entryReader, entryWriter := io.Pipe()
	result := make(chan error, 1)
	go func() {
		result <- serveParent(childEnd, childEnd, entryWriter, &surroundings)
		surroundings.CloseSockets()
		_ = entryWriter.Close()
	}()
	p := newProcess()
	p.client, p.waitForExit = rpc.NewClient(parentEnd), func() error { return <-result }
	p.killProcess = func() error {
		surroundings.CloseSockets()
		return parentEnd.Close()
	}
	return p.openDevice(ctx, config, entryReader, sink, handleStatus)
}
