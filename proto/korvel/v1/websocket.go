package korvelv1

// WebSocketPath is the HTTP/1.1 path, on a node's client port, of the WebSocket form of
// Delivery.Exchange. Each binary message is one ClientFrame or ServerFrame.
const WebSocketPath = "/v1/exchange"

// A browser reports no progress within a message, so a large one on a slow link looks like a silent
// node. With the subprotocol SplitFramesProtocol, a node sends each ServerFrame as messages of exactly
// FramePartBytes, followed by one shorter message, which may be empty.
const (
	SplitFramesProtocol = "korvel-split-frames"
	FramePartBytes      = 4 << 10
)
