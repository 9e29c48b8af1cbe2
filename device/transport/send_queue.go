package transport

import (
	"context"
	"slices"

	"korvel.example/korvel/internal/cluster/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// targetFrameBytes keeps frames short, because a node handles no request of a partial frame.
	targetFrameBytes = 16 << 10
	// An upload above maxWholeUploadBytes is sent in fragments.
	maxWholeUploadBytes = 8 << 10
	framesPerWindow     = 4
)

type queuedRequest struct {
	*korvelv1.Request
	callOptions
	// ctx ends when nobody waits for the response.
	ctx       context.Context
	byteCount int
}

// isUpload reports whether the request carries data that no revocation waits for.
func (r queuedRequest) isUpload() bool {
	switch r.Body.(type) {
	case *korvelv1.Request_Send, *korvelv1.Request_InnerMessage, *korvelv1.Request_CreateGroup, *korvelv1.Request_DepositEscrow:
		return true
	case *korvelv1.Request_UploadKeyPackages:
		return r.GetUploadKeyPackages().GetReplacement() == nil
	case *korvelv1.Request_Commit:
		return r.handleDequeue == nil // a refresh limits its own backlog
	case *korvelv1.Request_InnerCommit:
		return r.byteCount > targetFrameBytes // it transfers the state to a new device
	}
	return false
}

// pendingRequest is a request without a response.
type pendingRequest struct {
	reply chan<- *korvelv1.Response
	// uploadOffset is the number of uploaded bytes whose arrival the response proves.
	uploadOffset int64
	// probe is set for a ping that measures the queue of uploads.
	probe *traffic.Sample
}

// sendQueue orders the requests of a connection and matches their responses. It does no I/O and is not
// safe for concurrent use.
type sendQueue struct {
	acceptsFragments          bool
	lastRequestID             uint64
	pending                   map[uint64]pendingRequest
	priority, normal, uploads []queuedRequest

	// fragmented is the encoding of uploads[0] once fragmentOffset bytes of it are sent.
	fragmented     []byte
	fragmentOffset int
	// window bounds the uploads that are in socket buffers and on the link, where no request can pass them.
	window                                       traffic.Window
	sentOffset, probedOffset, acknowledgedOffset int64
}

func newSendQueue() sendQueue {
	return sendQueue{pending: map[uint64]pendingRequest{}, window: traffic.NewWindow(traffic.KindDeviceLink)}
}

// addRequest assigns request an ID and returns the channel that receives its response.
func (q *sendQueue) addRequest(request queuedRequest) <-chan *korvelv1.Response {
	reply := make(chan *korvelv1.Response, 1)
	q.registerRequest(request.Request, pendingRequest{reply: reply})
	switch {
	case request.isUpload() && request.hasPriority:
		index := min(1, len(q.uploads)) // the first may be partly sent
		for index < len(q.uploads) && q.uploads[index].hasPriority {
			index++
		}
		q.uploads = slices.Insert(q.uploads, index, request)
	case request.isUpload():
		q.uploads = append(q.uploads, request)
	case request.hasPriority:
		q.priority = append(q.priority, request)
	default:
		q.normal = append(q.normal, request)
	}
	return reply
}

func (q *sendQueue) registerRequest(request *korvelv1.Request, pending pendingRequest) {
	q.lastRequestID++
	request.Id = q.lastRequestID
	q.pending[request.Id] = pending
}

func (q *sendQueue) deliverResponse(response *korvelv1.Response) {
	request := q.pending[response.Id]
	delete(q.pending, response.Id)
	q.acknowledgedOffset = max(q.acknowledgedOffset, request.uploadOffset)
	if sample := request.probe; sample != nil {
		sample.ReplyTime = traffic.ReadClock()
		sample.Delay = sample.ReplyTime - sample.SendTime
		q.window.AddSample(*sample)
	}
	if request.reply != nil {
		request.reply <- response
	}
}

func (q *sendQueue) canUpload() bool {
	return len(q.uploads) > 0 && q.sentOffset-q.acknowledgedOffset < q.window.GetSize()
}

func (q *sendQueue) canSend() bool {
	return len(q.priority)+len(q.normal) > 0 || q.canUpload() || q.needsProbe()
}

// takeFrame dequeues about targetFrameBytes, the most urgent first.
func (q *sendQueue) takeFrame() (requests []*korvelv1.Request, fragment *korvelv1.Fragment) {
	byteCount := 0
	for _, queue := range []*[]queuedRequest{&q.priority, &q.normal} {
		for len(*queue) > 0 && byteCount < targetFrameBytes {
			if request, isAwaited := q.takeRequest(queue); isAwaited {
				requests, byteCount = append(requests, request.Request), byteCount+request.byteCount
			}
		}
	}
	uploadBytes := min(targetFrameBytes-byteCount, int(q.window.GetSize()/framesPerWindow))
	startOffset := q.sentOffset
	for q.canUpload() && fragment == nil && q.sentOffset-startOffset < int64(uploadBytes) {
		if next := q.uploads[0]; q.acceptsFragments && next.byteCount > maxWholeUploadBytes && next.ctx.Err() == nil {
			fragment = q.takeFragment(uploadBytes)
		} else if request, isAwaited := q.finishUpload(next.byteCount); isAwaited {
			requests = append(requests, request)
		}
	}
	if q.sentOffset > startOffset && len(q.uploads) > 0 || q.needsProbe() {
		requests = append(requests, q.buildProbe())
	}
	return requests, fragment
}

// takeRequest forgets a request whose caller has stopped waiting.
func (q *sendQueue) takeRequest(queue *[]queuedRequest) (request queuedRequest, isAwaited bool) {
	request, (*queue)[0], *queue = (*queue)[0], queuedRequest{}, (*queue)[1:]
	if request.handleDequeue != nil {
		request.handleDequeue()
	}
	if isAwaited = request.ctx.Err() == nil; !isAwaited {
		delete(q.pending, request.Id)
	}
	return request, isAwaited
}

// finishUpload dequeues the first upload, of which byteCount bytes remained to be sent.
func (q *sendQueue) finishUpload(byteCount int) (_ *korvelv1.Request, isAwaited bool) {
	request, isAwaited := q.takeRequest(&q.uploads)
	q.fragmented, q.fragmentOffset = nil, 0
	if isAwaited {
		q.sentOffset += int64(byteCount)
		pending := q.pending[request.Id]
		pending.uploadOffset = q.sentOffset
		q.pending[request.Id] = pending
	}
	return request.Request, isAwaited
}

func (q *sendQueue) takeFragment(maxBytes int) *korvelv1.Fragment {
	if q.fragmented == nil {
		q.fragmented, _ = q.uploads[0].MarshalVT() // The generated encoder has no failure case.
	}
	end := min(q.fragmentOffset+maxBytes, len(q.fragmented))
	fragment := &korvelv1.Fragment{
		Offset: uint32(q.fragmentOffset), Data: q.fragmented[q.fragmentOffset:end], IsLast: end == len(q.fragmented),
	}
	if fragment.IsLast {
		q.finishUpload(len(fragment.Data))
	} else {
		q.fragmentOffset, q.sentOffset = end, q.sentOffset+int64(len(fragment.Data))
	}
	return fragment
}

// needsProbe reports whether uploads wait only for responses, which a slow shard may delay.
func (q *sendQueue) needsProbe() bool {
	return len(q.uploads) > 0 && !q.canUpload() && q.probedOffset < q.sentOffset
}

func (q *sendQueue) buildProbe() *korvelv1.Request {
	ping := buildPing()
	sample := &traffic.Sample{SendTime: traffic.ReadClock(), InFlight: q.sentOffset - q.acknowledgedOffset}
	q.registerRequest(ping, pendingRequest{uploadOffset: q.sentOffset, probe: sample})
	q.probedOffset = q.sentOffset
	return ping
}

func buildPing() *korvelv1.Request {
	return &korvelv1.Request{Body: &korvelv1.Request_Ping{Ping: &korvelv1.PingRequest{}}}
}
