package gateway

import (
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/gateway/flowcontrol"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// localCall is an admitted request that the gateway answers from its index and its cache.
type localCall struct {
	session *clientSession
	id      uint64
	ticket  flowcontrol.Ticket
	// finish may be nil.
	finish func(responseBytes int)
}

// respondWhenPermitted waits for the node's link, and then for the session's lease (P6).
func (c *localCall) respondWhenPermitted(response []byte) {
	s := c.session
	send := func() {
		s.CallWhenServable(func(refusal *korvelv1.Error) {
			if refusal != nil {
				c.refuse(refusal)
			} else {
				c.respond(response)
			}
		})
	}
	isMetered := len(response) > maxUnmeteredResponseBytes && !s.IsRefreshing()
	if !isMetered || s.requestResponseWrite(true, response, send) {
		send()
	}
}

func (c *localCall) refuse(refusal *korvelv1.Error) {
	c.session.connection.outbox.sendError(c.id, refusal)
	c.releaseTicket(false, 0)
}

func (c *localCall) respond(response []byte) {
	c.session.connection.gateway.hub.CountBytes(traffic.CauseCatchUp, len(response))
	c.session.connection.outbox.sendResponse(c.id, response)
	c.releaseTicket(true, len(response))
}

func (c *localCall) releaseTicket(isServed bool, responseBytes int) {
	c.ticket.Release(isServed)
	if c.finish != nil {
		c.finish(responseBytes)
	}
}
