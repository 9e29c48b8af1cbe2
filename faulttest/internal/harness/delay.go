//go:build faulttest

package harness

import (
	"context"
	"io"
	"net"
	"slices"
	"time"
)

// DialWithDelay returns connections whose outgoing bytes arrive after delay.
func DialWithDelay(delay time.Duration) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		remote, err := (&net.Dialer{}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		socket, local := net.Pipe()
		RelayWithDelay(local, remote, delay)
		return socket, nil
	}
}

// RelayWithDelay connects two sockets. The bytes of local arrive after delay.
func RelayWithDelay(local, remote net.Conn, delay time.Duration) {
	type segment struct {
		data    []byte
		dueTime time.Time
	}
	segments := make(chan segment, 1024)
	go func() {
		defer local.Close()
		_, _ = io.Copy(local, remote)
	}()
	go func() {
		defer close(segments)
		for buffer := make([]byte, 32<<10); ; {
			count, err := local.Read(buffer)
			if err != nil {
				return
			}
			segments <- segment{slices.Clone(buffer[:count]), time.Now().Add(delay)}
		}
	}()
	go func() {
		defer remote.Close()
		for next := range segments {
			time.Sleep(time.Until(next.dueTime))
			_, _ = remote.Write(next.data)
		}
	}()
}
