package gateway

import (
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// partsPerWindow is the number of fragments, and of probes, in a full window.
const partsPerWindow = 4

var (
	fieldAcknowledgedOffset = wirefield.FindNumber(&korvelv1.ClientFrame{}, "acknowledged_offset")
	fieldProbeOffset        = wirefield.FindNumber(&korvelv1.ServerFrame{}, "probe_offset")
	fieldServerFragment     = wirefield.FindNumber(&korvelv1.ServerFrame{}, "fragment")
)

// outputWindow bounds the ordinary output that is in socket buffers and on a device's link, where the
// responses of a revocation cannot pass it. Its outbox's mutex guards it.
type outputWindow struct {
	// isEnabled means that the client acknowledges probes.
	isEnabled                                    bool
	limit                                        traffic.Window
	sentOffset, probedOffset, acknowledgedOffset int64
	probes                                       []outputProbe
	// fragmentOffset is the part of the oldest full frame that has been sent.
	fragmentOffset int
}

type outputProbe struct {
	offset, inFlight int64
	sendTime         time.Duration
}

func (w *outputWindow) getFreeBytes() int64 {
	return w.limit.GetSize() - (w.sentOffset - w.acknowledgedOffset)
}

func (w *outputWindow) hasSpace() bool { return !w.isEnabled || w.getFreeBytes() > 0 }

// appendProbeIfDue asks for no acknowledgement until most of the window is used, because each costs a read.
func (w *outputWindow) appendProbeIfDue(frame []byte, now time.Duration) []byte {
	partBytes := w.limit.GetSize() / partsPerWindow
	isDue := w.getFreeBytes() <= partBytes && (w.sentOffset-w.probedOffset >= partBytes || len(w.probes) == 0)
	if !w.isEnabled || !isDue {
		return frame
	}
	w.probedOffset = w.sentOffset
	w.probes = append(w.probes, outputProbe{w.sentOffset, w.sentOffset - w.acknowledgedOffset, now})
	return wirefield.AppendVarint(frame, fieldProbeOffset, uint64(w.sentOffset))
}

// acknowledgeOutput handles ClientFrame.acknowledged_offset.
func (o *outbox) acknowledgeOutput(offset uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	w, now, hadSpace := &o.window, readClock(), o.window.hasSpace()
	if w.limit.GetSize() == 0 {
		w.limit = traffic.NewWindow(traffic.KindDeviceLink)
	}
	w.isEnabled = true
	o.confirmations.acknowledgeOffset(offset)
	for ; len(w.probes) > 0 && uint64(w.probes[0].offset) <= offset; w.probes = w.probes[1:] {
		probe := w.probes[0]
		w.acknowledgedOffset = probe.offset
		w.limit.AddSample(traffic.Sample{SendTime: probe.sendTime, ReplyTime: now, Delay: now - probe.sendTime, InFlight: probe.inFlight})
	}
	if !hadSpace {
		o.startWriter()
	}
}

// disableWindow lets output flow without acknowledgements until the next acknowledgeOutput.
func (o *outbox) disableWindow() (wasEnabled bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	w := &o.window
	wasEnabled, w.isEnabled = w.isEnabled, false
	w.probes, w.acknowledgedOffset = nil, w.sentOffset
	o.startWriter()
	return wasEnabled
}

// takeOrdinaryFrame returns the oldest frame or its next fragment, as far as the window permits, and
// the size of the queued frame that it completes.
func (o *outbox) takeOrdinaryFrame(now time.Duration) (_ []byte, releasedBytes int) {
	w := &o.window
	if !w.hasSpace() {
		if len(w.probes) > 0 && now-max(w.probes[0].sendTime, time.Duration(o.uploadTime.Load())) >= writeTimeout {
			o.connection.cancel(errSlowReader)
		}
		return w.appendProbeIfDue(nil, now), 0
	}
	oldest := &o.frame
	if len(o.fullFrames) > 0 {
		oldest = &o.fullFrames[0]
	}
	frame, partBytes := *oldest, w.limit.GetSize()/partsPerWindow
	switch {
	case frame == nil:
		return nil, 0
	case w.fragmentOffset > 0 || w.isEnabled && int64(len(frame)) > w.getFreeBytes()+partBytes:
		frame, releasedBytes = o.takeFragment(int(partBytes))
	default:
		releasedBytes = len(frame)
		*oldest, o.fullFrames = nil, o.fullFrames[min(1, len(o.fullFrames)):]
	}
	if w.isEnabled {
		w.sentOffset += int64(len(frame))
	}
	return w.appendProbeIfDue(frame, now), releasedBytes
}

func (o *outbox) takeFragment(maxBytes int) (_ []byte, releasedBytes int) {
	if len(o.fullFrames) == 0 {
		o.endFrameLocked()
	}
	whole, start := o.fullFrames[0], o.window.fragmentOffset
	end := min(start+maxBytes, len(whole))
	fragment := &korvelv1.Fragment{Offset: uint32(start), Data: whole[start:end], IsLast: end == len(whole)}
	o.window.fragmentOffset = end
	if fragment.IsLast {
		o.fullFrames[0], o.fullFrames, o.window.fragmentOffset = nil, o.fullFrames[1:], 0
		releasedBytes = len(whole)
	}
	return wirefield.AppendMessage(nil, fieldServerFragment, wirefield.EncodeMessage(fragment), nil), releasedBytes
}
