package gateway

import (
	"fmt"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// progressInterval is shorter than the silence after which a client suspects a node.
const progressInterval = 300 * time.Millisecond

var (
	fieldFragment       = wirefield.FindNumber(&korvelv1.ClientFrame{}, "fragment")
	fieldUploadProgress = wirefield.FindNumber(&korvelv1.ServerFrame{}, "upload_progress")
)

// handleFragment charges an unfinished request to the same budget as a partly received frame.
func (c *connection) handleFragment(encoded []byte) error {
	var fragment korvelv1.Fragment
	if err := fragment.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("fragment: %w", err)
	}
	if fragment.Offset == 0 {
		c.setFragments(nil)
	}
	switch size := len(c.fragments) + len(fragment.Data); {
	case int(fragment.Offset) != len(c.fragments):
		return fmt.Errorf("fragment has offset %d, expected %d", fragment.Offset, len(c.fragments))
	case size > korvelv1.MaxFrameBytes:
		return fmt.Errorf("the fragments have %d bytes, the limit is %d", size, korvelv1.MaxFrameBytes)
	case !c.gateway.admitInput(c, size):
		c.cancel(errInputExhausted)
		return nil
	}
	request := append(c.fragments, fragment.Data...)
	c.setFragments(request)
	if !fragment.IsLast {
		return nil
	}
	defer c.setFragments(nil)
	return c.handleRequestField(wireField{number: fieldRequests, bytes: request})
}

func (c *connection) setFragments(fragments []byte) {
	c.gateway.chargeInput(c, len(c.fragments), len(fragments))
	c.fragments = fragments
}

// uploadMonitor tells a client that its frame is arriving. The client's pings wait behind that frame,
// so on a slow link it would otherwise take the node for silent and restart the upload for ever.
type uploadMonitor struct {
	outbox atomic.Pointer[outbox]
	// reportTime is when the next report is due, or 0 between frames.
	reportTime atomic.Int64
}

// monitoredStream is a Stream whose socket has an uploadMonitor.
type monitoredStream interface{ getUploadMonitor() *uploadMonitor }

func (s *webSocketStream) getUploadMonitor() *uploadMonitor {
	return &s.connection.NetConn().(*socket).upload
}

func (s *grpcStream) getUploadMonitor() *uploadMonitor { return &s.socket.upload }

func (m *uploadMonitor) recordInput() {
	now, reportTime := readClock(), m.reportTime.Load()
	if int64(now) < reportTime {
		return
	}
	m.reportTime.Store(int64(now + progressInterval))
	if o := m.outbox.Load(); o != nil && reportTime != 0 {
		o.uploadTime.Store(int64(now))
		o.sendFieldInClass(traffic.Control, fieldUploadProgress, nil, nil)
	}
}

func (m *uploadMonitor) recordFrameEnd() { m.reportTime.Store(0) }
