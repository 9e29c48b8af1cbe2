package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"slices"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// connectionRefusal is a node's answer to a ClientHello. See korvelv1.EncodeConnectionRefusal.
type connectionRefusal struct{ retryDelay time.Duration }

func (r *connectionRefusal) Error() string {
	if r.retryDelay == 0 {
		return "the node has no capacity for another connection"
	}
	return fmt.Sprintf("the node is busy with other handshakes for %v", r.retryDelay)
}

// isUrgentCall reports whether request reports a theft or is part of a revocation.
func isUrgentCall(ctx context.Context, request *korvelv1.Request) bool {
	return request.GetRevoke() != nil || request.GetListDevices() != nil || getCallOptions(ctx).handleDequeue != nil
}

// beginUrgentCall ends the connector's backoff, and makes its dials urgent until endUrgentCall.
func (c *Client) beginUrgentCall() {
	if c.urgentCallCount.Add(1) == 1 {
		sendSignal(c.urgentCallStarted)
	}
}

func (c *Client) endUrgentCall() { c.urgentCallCount.Add(-1) }

func (c *Client) isUrgent() bool {
	c.mutex.RLock()
	sessions := slices.Collect(maps.Values(c.sessions))
	c.mutex.RUnlock()
	return c.urgentCallCount.Load() > 0 || slices.ContainsFunc(sessions, func(s *Session) bool {
		return s.handler.HasPendingRevocation != nil && s.handler.HasPendingRevocation()
	})
}

// buildTLSConfig returns a configuration whose ALPN protocols tell the node how much the connection is needed.
func (c *Client) buildTLSConfig(isOptional bool) *tls.Config {
	protocol := korvelv1.UrgentProtocol
	if isOptional {
		protocol = korvelv1.OptionalProtocol
	} else if !c.isUrgent() {
		return c.config.TLS
	}
	config := c.config.TLS.Clone()
	config.NextProtos = []string{protocol}
	if c.config.OpenStream == nil { // A server must find one protocol that it supports. gRPC adds its own.
		config.NextProtos = append(config.NextProtos, "http/1.1")
	}
	return config
}
