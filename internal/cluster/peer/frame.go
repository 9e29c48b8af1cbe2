package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"korvel.example/korvel/internal/cluster/traffic"
)

// MaxPayloadBytes is the size limit of a message or reply payload.
const MaxPayloadBytes = 40 << 20

type frameType uint8

const (
	frameMessage frameType = iota + 1 // a request if callID is not zero
	frameReply                        // Tag holds the sender's processor delay
	frameError                        // Method holds RemoteError.Code
	frameNoHandler
	framePing
	framePong // Tag holds the sender's traffic.ReadClock
)

// frame is encoded in little-endian order as: payload length (4 bytes), type
// (1), method (2), tag (8), call ID (8), deadline (8), trace length (1), trace, payload.
type frame struct {
	Message
	frameType frameType
	callID    uint64
}

const frameHeaderBytes = 32

func newSizeError(size int) error {
	return fmt.Errorf("payload of %d bytes exceeds the limit of %d", size, MaxPayloadBytes)
}

func appendFrameHeader(buffer []byte, f frame) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(f.Payload)))
	buffer = append(buffer, byte(f.frameType))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(f.Method))
	buffer = binary.LittleEndian.AppendUint64(buffer, f.Tag)
	buffer = binary.LittleEndian.AppendUint64(buffer, f.callID)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(f.Deadline))
	return append(append(buffer, byte(len(f.Trace))), f.Trace...)
}

func readFrame(reader *bufio.Reader) (frame, error) {
	header, err := reader.Peek(frameHeaderBytes)
	if err != nil {
		return frame{}, err
	}
	size := binary.LittleEndian.Uint32(header)
	if size > MaxPayloadBytes {
		return frame{}, newSizeError(int(size))
	}
	f := frame{frameType: frameType(header[4]), callID: binary.LittleEndian.Uint64(header[15:])}
	f.Method, f.Tag = Method(binary.LittleEndian.Uint16(header[5:])), binary.LittleEndian.Uint64(header[7:])
	f.Deadline = traffic.Deadline(binary.LittleEndian.Uint64(header[23:]))
	traceSize := uint32(header[31])
	body := make([]byte, traceSize+size)
	f.Trace, f.Payload = body[:traceSize], body[traceSize:]
	_, _ = reader.Discard(frameHeaderBytes) // cannot fail after Peek
	_, err = io.ReadFull(reader, body)
	return f, err
}
