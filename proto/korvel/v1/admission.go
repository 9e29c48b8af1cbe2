package korvelv1

import (
	"bytes"
	"encoding/binary"
	"time"
)

// A client may add one of these to the ALPN protocols of its ClientHello. A node never selects them.
const (
	// UrgentProtocol says that the device reports a theft, or has a revocation to finish.
	UrgentProtocol = "korvel-urgent"
	// OptionalProtocol says that the client has a working connection to another node.
	OptionalProtocol = "korvel-optional"
)

// MaxConnectionRetryDelay bounds the delay in a refusal, which is not authenticated.
const MaxConnectionRetryDelay = 10 * time.Second

// refusalPrefix is the fatal TLS alert internal_error, which is all that other clients read.
const refusalPrefix = "\x15\x03\x03\x00\x02\x02\x50"

// EncodeConnectionRefusal returns what a node sends instead of a ServerHello. The client should dial that node
// again after retryDelay or, if that is zero, another node.
func EncodeConnectionRefusal(retryDelay time.Duration) []byte {
	milliseconds := (min(retryDelay, MaxConnectionRetryDelay) + time.Millisecond - 1).Milliseconds()
	return binary.BigEndian.AppendUint16([]byte(refusalPrefix), uint16(milliseconds))
}

// DecodeConnectionRefusal reverses EncodeConnectionRefusal. data is the first bytes that a node has sent.
func DecodeConnectionRefusal(data []byte) (retryDelay time.Duration, isRefusal bool) {
	suffix, hasPrefix := bytes.CutPrefix(data, []byte(refusalPrefix))
	if !hasPrefix || len(suffix) < 2 {
		return 0, false
	}
	return min(time.Duration(binary.BigEndian.Uint16(suffix))*time.Millisecond, MaxConnectionRetryDelay), true
}
