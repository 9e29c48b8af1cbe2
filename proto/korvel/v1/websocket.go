package korvelv1

// WebSocketPath is the HTTP/1.1 path, on a node's client port, of the WebSocket form of
// Delivery.Exchange. Each binary message is one ClientFrame or ServerFrame.
const WebSocketPath = "/v1/exchange"
