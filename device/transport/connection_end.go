package transport

import (
	"context"
	"errors"
	"io"
	"syscall"
	"time"
)

// ConnectionEnd describes a connection that has ended, or that failed to open.
type ConnectionEnd struct {
	Address string
	// Uptime is 0 if the connection was never open.
	Uptime time.Duration
	// Cause is one of a few short texts that name no node, and so can label a metric.
	Cause string
}

// reportEnd is called once for each connection.
func (c *Client) reportEnd(conn *connection) {
	if observe := c.config.ObserveConnectionEnd; observe != nil {
		observe(ConnectionEnd{conn.address, conn.getUptime(), classifyEnd(context.Cause(conn.ctx))})
	}
}

func classifyEnd(err error) string {
	if refusal, isRefusal := errors.AsType[*connectionRefusal](err); isRefusal && refusal.retryDelay == 0 {
		return "the node is full"
	} else if isRefusal {
		return "the node is busy"
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return errno.Error()
	}
	for _, cause := range []error{
		errNodeSilent, errReadTimeout, errNodeIsolated, errNodeUnavailable, errNodesRestarting, errConnectionUnused,
		ErrClosed, io.EOF,
	} {
		if errors.Is(err, cause) {
			return cause.Error()
		}
	}
	return "the stream failed"
}
