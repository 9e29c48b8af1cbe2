package gateway

import (
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// pushCredit is a connection's one request to a queue of the node's link. The outbox's mutex guards it.
type pushCredit struct {
	isRequested, isGranted bool
	// unusedBytes is the requested size minus that of the pushes appended under it.
	unusedBytes int
	// flow outlasts the request.
	flow traffic.Flow
}

var (
	fieldAccountUpdates         = wirefield.FindNumber(&korvelv1.ServerFrame{}, "account_updates")
	fieldCompressedGroupUpdates = wirefield.FindNumber(&korvelv1.ServerFrame{}, "compressed_group_updates")
)

var pushQueues = [...]traffic.Queue{traffic.QueuePush, traffic.QueueCatchUp}

// drainPushes appends the pushes of the next frame, and returns the credit that they did not use.
func (o *outbox) drainPushes(now time.Duration) (needsRetry bool) {
	o.needsMemory, o.hasRepetitivePushes = false, false
	frameCount, start := len(o.fullFrames), len(o.frame)
	needsRetry = o.pushes.Drain(now)
	if o.hasRepetitivePushes && len(o.fullFrames) == frameCount {
		o.compressPushes(start)
	}
	for index := range o.credits {
		credit := &o.credits[index]
		// The records of a read would otherwise wait for another turn on the link, and leave the cache meanwhile.
		isKept := pushQueues[index] == traffic.QueueCatchUp && credit.unusedBytes > 0 && o.pushes.IsReading()
		if credit.isGranted && !isKept {
			o.connection.gateway.link.CorrectWrite(pushQueues[index], &credit.flow, -credit.unusedBytes)
			credit.isRequested, credit.isGranted, credit.unusedBytes = false, false, 0
		}
	}
	o.chargedCredit = nil
	return needsRetry || o.needsMemory
}

// RequestCompression implements fanout.Connection.
func (o *outbox) RequestCompression() { o.hasRepetitivePushes = true }

// compressPushes replaces the group updates that are in the frame from the offset start on. It ends the frame, because
// the client would handle later updates before them.
func (o *outbox) compressPushes(start int) {
	previousSize := len(o.frame)
	if previousSize-start > korvelv1.MaxDecompressedBytes {
		return
	}
	block := snappy.Encode(nil, o.frame[start:])
	if start+len(block)+maxFieldHeaderBytes < previousSize {
		o.frame = wirefield.AppendMessage(o.frame[:start], fieldCompressedGroupUpdates, block, nil)
		o.addBytes(len(o.frame) - previousSize)
		o.endFrameLocked()
	}
}

// RequestCredit implements fanout.Connection.
func (o *outbox) RequestCredit(queue traffic.Queue, byteCount int) bool {
	g, credit := o.connection.gateway, &o.credits[0]
	if queue == pushQueues[1] {
		credit = &o.credits[1]
	}
	if len(o.fullFrames) > 0 || !o.window.hasSpace() {
		return false
	}
	// Each of thousands of connections would hold its own copy of a large record.
	if byteCount > targetFrameBytes && g.outputBytes.Load() > g.limits.MaxOutputBytes/2 {
		o.needsMemory = true
		return false
	}
	if !credit.isRequested {
		credit.isRequested, credit.unusedBytes = true, byteCount
		credit.isGranted = g.link.RequestFlowWrite(queue, o.share.Load(), &credit.flow, byteCount, func() { go o.useCredit(credit) })
	}
	if credit.isGranted {
		o.chargedCredit = credit
	}
	return credit.isGranted
}

func (o *outbox) useCredit(credit *pushCredit) {
	o.mutex.Lock()
	wasWriting := o.isWriting
	credit.isGranted, o.isWriting, o.flushTime = true, true, 0
	o.mutex.Unlock()
	if !wasWriting {
		o.writeFrames()
	}
}

// AppendPush implements fanout.Connection.
func (o *outbox) AppendPush(number protowire.Number, body, suffix []byte) {
	class := traffic.Interactive
	if number == fieldAccountUpdates {
		class = traffic.Revocation
	}
	o.appendField(class, number, body, suffix)
	o.heartbeat.hasPushes = true
	if o.chargedCredit != nil {
		o.chargedCredit.unusedBytes -= len(body) + len(suffix)
	}
}
