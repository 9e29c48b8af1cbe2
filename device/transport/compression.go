package transport

import (
	"fmt"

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

// expandGroupUpdates moves the compressed updates of frame to the end of its GroupUpdates.
func expandGroupUpdates(frame *korvelv1.ServerFrame) error {
	if len(frame.CompressedGroupUpdates) == 0 {
		return nil
	}
	var expanded korvelv1.ServerFrame
	encoded, err := korvelv1.DecompressBlock(frame.CompressedGroupUpdates, korvelv1.MaxDecompressedBytes)
	if err == nil {
		err = expanded.UnmarshalVT(encoded)
	}
	if err != nil {
		return fmt.Errorf("decoding compressed_group_updates: %w", err)
	}
	frame.GroupUpdates, frame.CompressedGroupUpdates = append(frame.GroupUpdates, expanded.GroupUpdates...), nil
	return nil
}
