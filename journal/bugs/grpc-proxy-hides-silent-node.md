# A gRPC proxy hid a silent node

**Found by** an independent model tester of the connectors, with grpc-go and nginx as the proxy.

**Symptom.** With the phone's node paused, `Revoke` did not fail over, and timed out after 50 s.

**Cause.** The SDK counted every received byte as the node's liveness. A proxy answers each message with HTTP/2 control frames of its own.

**Fix.** With `Config.OpenStream`, only a complete frame or a read of at least 256 bytes counts. Counting only frames
would end a connection whose large frame takes longer than the read timeout, and grpc-go does not report a partly
received message. A cumulative threshold would be reached by the control frames of a busy client.

**Cost.** Control frames that arrive together in a read of 256 bytes delay the detection by one ping.

**Test.** `TestControlFramesOfGRPCProxyDoNotHideSilentNode` in `device/transport`.
