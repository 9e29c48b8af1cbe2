package transport

import (
	"github.com/klauspost/compress/snappy"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// buildFrame returns the frame of requests. It compresses the commits and proposals at the end, because
// those of a refresh repeat their credential, capabilities and framing. They hold no secret in plaintext,
// so the compressed size reveals none; other requests, which can hold tokens, are never compressed.
func buildFrame(requests []*korvelv1.Request) *korvelv1.ClientFrame {
	start := len(requests)
	for start > 0 && (requests[start-1].GetCommit() != nil || requests[start-1].GetProposeUpdate() != nil) {
		start--
	}
	commits := &korvelv1.ClientFrame{Requests: requests[start:]}
	if len(commits.Requests) < 2 || commits.SizeVT() > korvelv1.MaxDecompressedBytes {
		return &korvelv1.ClientFrame{Requests: requests}
	}
	// The generated encoder has no failure case for proto3 messages.
	encoded, _ := commits.MarshalVT()
	return &korvelv1.ClientFrame{Requests: requests[:start], CompressedRequests: snappy.Encode(nil, encoded)}
}
