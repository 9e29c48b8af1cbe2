package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/reflect/protoreflect"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Thousands of devices read the same large commit or tree at once. The leader still authorises and
// answers each request, but sends a large field to a gateway once, and afterwards only its digest.
const (
	minChunkBytes      = 16 << 10
	maxChunkCacheBytes = 64 << 20
	maxChunkCount      = maxChunkCacheBytes / minChunkBytes
)

type chunkDigest = [sha256.Size]byte

type sentChunk struct {
	node shard.NodeID
	// Replies are ordered only within a class.
	class  traffic.Class
	digest chunkDigest
}

// WrapGroupFactory returns a factory whose services also serve servicepb.MethodChunkedRequest.
func WrapGroupFactory(factory shard.ServiceFactory) shard.ServiceFactory {
	return func(replica shard.Replica, router shard.Router) shard.Service {
		return &chunkSender{Service: factory(replica, router), router: router}
	}
}

// chunkSender is the leader's side.
type chunkSender struct {
	shard.Service
	router shard.Router

	mutex sync.Mutex
	sent  map[sentChunk]bool
}

// HandleRequest implements shard.Service.
func (s *chunkSender) HandleRequest(request shard.Request) {
	if request.Method != servicepb.MethodChunkedRequest && request.Method != servicepb.MethodChunkedRetry {
		s.Service.HandleRequest(request)
		return
	}
	s.serveChunkedRequest(request)
}

func (s *chunkSender) serveChunkedRequest(request shard.Request) {
	inner := request
	inner.Method = servicepb.MethodDeviceRequest
	inner.Reply = func(response []byte, err error) {
		switch {
		case err != nil:
			request.Reply(nil, err)
		case len(response) < minChunkBytes || request.From == s.router.NodeID():
			request.Reply(wirefield.EncodeMessage(&servicepb.ChunkedResponse{Chunks: []*servicepb.Chunk{{Data: response}}}), nil)
		default:
			go s.sendResponse(request, response)
		}
	}
	s.Service.HandleRequest(inner)
}

// sendResponse answers request with response as a servicepb.ChunkedResponse.
func (s *chunkSender) sendResponse(request shard.Request, response []byte) {
	chunks := splitResponse(response)
	// Replying under the lock keeps a digest from overtaking its data.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sent == nil || len(s.sent) > maxChunkCount {
		s.sent = map[sentChunk]bool{}
	}
	for _, chunk := range chunks {
		if chunk.Digest == nil {
			continue
		}
		key := sentChunk{request.From, request.Class, chunkDigest(chunk.Digest)}
		if s.sent[key] && request.Method == servicepb.MethodChunkedRequest {
			chunk.Data = nil
		}
		s.sent[key] = true
	}
	request.Reply(wirefield.EncodeMessage(&servicepb.ChunkedResponse{Chunks: chunks}), nil)
}

func splitResponse(response []byte) (chunks []*servicepb.Chunk) {
	end := 0
	visitLargeFields(response, (*korvelv1.Response)(nil).ProtoReflect().Descriptor(), func(field []byte) {
		start, digest := cap(response)-cap(field), sha256.Sum256(field)
		chunks = append(chunks, &servicepb.Chunk{Data: response[end:start]}, &servicepb.Chunk{Data: field, Digest: digest[:]})
		end = start + len(field)
	})
	return append(chunks, &servicepb.Chunk{Data: response[end:]})
}

// visitLargeFields calls visit with each large bytes field at any depth, as a subslice of message.
func visitLargeFields(message []byte, descriptor protoreflect.MessageDescriptor, visit func([]byte)) {
	_ = visitFields(message, func(field wireField) error {
		switch definition := descriptor.Fields().ByNumber(field.number); {
		case len(field.bytes) < minChunkBytes || definition == nil:
		case definition.Message() != nil:
			visitLargeFields(field.bytes, definition.Message(), visit)
		default:
			visit(field.bytes)
		}
		return nil
	})
}

// callChunked sends an encoded servicepb.DeviceRequest, and repeats it once if a chunk is not cached.
func (g *Gateway) callChunked(ctx context.Context, id shard.ID, method shard.Method, payload []byte, callback func(response []byte, err error)) {
	g.router.CallAsync(ctx, id, method, payload, func(reply []byte, err error) {
		switch response, isComplete := g.chunks.joinChunks(reply); {
		case method == servicepb.MethodChunkedRetry && (err != nil || !isComplete):
			callback(nil, korvelv1.Errorf(korvelv1.Error_OUTCOME_UNKNOWN, "a part of the response could not be read from shard %s", id))
		case err != nil || isComplete:
			callback(response, err)
		default:
			shard.ReportRepetition(ctx)
			g.callChunked(ctx, id, servicepb.MethodChunkedRetry, payload, callback)
		}
	})
}

// chunkCache is the gateway's side.
type chunkCache struct {
	mutex     sync.Mutex
	chunks    *simplelru.LRU[chunkDigest, []byte]
	byteCount int
}

func newChunkCache() *chunkCache {
	c := &chunkCache{}
	c.chunks, _ = simplelru.NewLRU(maxChunkCount, func(_ chunkDigest, data []byte) { c.byteCount -= len(data) })
	return c
}

// joinChunks decodes a servicepb.ChunkedResponse. isComplete is false if a chunk is not cached.
func (c *chunkCache) joinChunks(encoded []byte) (response []byte, isComplete bool) {
	var chunked servicepb.ChunkedResponse
	isComplete = chunked.UnmarshalVT(encoded) == nil
	var parts [][]byte
	for _, chunk := range chunked.Chunks {
		if chunk.Digest != nil {
			isComplete = c.resolveChunk(chunk) && isComplete
		}
		parts = append(parts, chunk.Data)
	}
	if len(parts) == 1 {
		return parts[0], isComplete
	}
	return bytes.Join(parts, nil), isComplete
}

// resolveChunk caches the data of chunk, or fills it in.
func (c *chunkCache) resolveChunk(chunk *servicepb.Chunk) (found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if data, found := c.chunks.Get(chunkDigest(chunk.Digest)); found || chunk.Data == nil {
		chunk.Data = data
		return found
	}
	c.chunks.Add(chunkDigest(chunk.Digest), chunk.Data)
	for c.byteCount += len(chunk.Data); c.byteCount > maxChunkCacheBytes; {
		c.chunks.RemoveOldest()
	}
	return true
}
