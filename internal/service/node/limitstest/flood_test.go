//go:build linux && !race

package limitstest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"google.golang.org/protobuf/proto"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Each test in this file offers more input, or requests more output, than fits under the cap.

// holdConnections lets the node process the input before the connections close.
func holdConnections() { time.Sleep(time.Second) }

func TestPartialFrames(t *testing.T) {
	l, prefix := startLimitTest(t), make([]byte, 15<<20)
	for range 100 {
		if writer, err := requireValue(l.dialSocket()).NextWriter(websocket.BinaryMessage); err == nil {
			_, _ = writer.Write(prefix)
		}
	}
	holdConnections()
}

// Each request has 2 bytes, and its refusal about 60.
func TestEmptyRequests(t *testing.T) {
	l := startLimitTest(t)
	for range 100 {
		requireValue(l.dialSocket()).writeRepeated(&korvelv1.Request{}, 256<<10)
	}
	holdConnections()
}

func TestUnreadResponses(t *testing.T) {
	for _, usesGatewayNode := range []bool{false, true} {
		for _, body := range []proto.Message{&korvelv1.FetchRequest{MaxBytes: 4 << 20}, &korvelv1.SyncAccountRequest{}} {
			t.Run(fmt.Sprintf("%T,gateway=%t", body, usesGatewayNode), func(t *testing.T) {
				l := startLimitTest(t)
				if usesGatewayNode {
					l.selectNode(requireValue(l.Cluster.AddNode(l.ctx, true)))
				}
				l.requestWithoutReading(wrapBody(body))
			})
		}
	}
}

func (l *limitTest) requestWithoutReading(request *korvelv1.Request) {
	l.requireNoError(l.callService(wrapBody(&korvelv1.InnerMessageRequest{Message: make([]byte, 7<<20)})))
	for range 20 {
		requireValue(l.device.Send(l.ctx, l.group, make([]byte, 200<<10)))
	}
	request.GroupId = l.group[:]
	for _, s := range l.dialSessions(8) {
		s.writeRepeated(request, 5000)
	}
	if response, err := l.session.Call(l.ctx, request); response.SizeVT() < 4e6 {
		l.Errorf("a reading client got %d bytes and %v, expected at least 4 MB", response.SizeVT(), err)
	}
	holdConnections()
}

func TestUnreadPushes(t *testing.T) {
	l := startLimitTest(t)
	for _, s := range l.dialSessions(12) {
		l.requireNoError(s.callOnce(wrapBody(&korvelv1.SubscribeRequest{Groups: []*korvelv1.GroupCursor{{GroupId: l.group[:]}}})))
	}
	for range 1600 {
		requireValue(l.device.Send(l.ctx, l.group, make([]byte, 60<<10)))
	}
}

func TestConcurrentLargeRequests(t *testing.T) {
	l := startLimitTest(t)
	commit := make([]byte, 6<<20)
	for _, s := range l.dialSessions(8) {
		go func() {
			for range 25 {
				s.writeRepeated(&korvelv1.Request{GroupId: l.group[:], Body: &korvelv1.Request_Commit{Commit: &korvelv1.CommitRequest{Commit: commit}}}, 1)
			}
		}()
	}
	holdConnections()
	l.checkRefusal(l.callService(wrapBody(&korvelv1.CommitRequest{Commit: commit})), korvelv1.Error_INVALID_ARGUMENT, "commit")
}

// An empty element has 2 bytes in the request, and at least 24 once decoded.
func TestRequestsWithManyEmptyElements(t *testing.T) {
	l := startLimitTest(t)
	upload := wrapBody(&korvelv1.UploadKeyPackagesRequest{KeyPackages: make([][]byte, 1_000_000)})
	sockets := l.dialSessions(12)
	l.runConcurrently(len(sockets), func(index int) error {
		for range 4 {
			sockets[index].writeRepeated(upload, 1)
		}
		return nil
	})
	l.checkRefusal(l.callService(upload), korvelv1.Error_TOO_LARGE, "key_packages")
}

func TestAccountLogIsTrimmed(t *testing.T) {
	l := startLimitTest(t)
	l.requireNoError(l.device.Close()) // Its own uploads would add small records to the log.
	for index := range 20 {
		l.requireNoError(l.callService(wrapBody(&korvelv1.InnerMessageRequest{Message: bytes.Repeat([]byte{byte(index)}, 7<<20)})))
	}
	update := requireValue(l.session.Call(l.ctx, wrapBody(&korvelv1.SyncAccountRequest{}))).GetAccount()
	if retainedCount := update.HeadSequence - update.Records[0].Sequence + 1; retainedCount != 9 || len(update.Records) != 1 || !update.HasMore {
		t.Errorf("the log retains %d records of 7 MiB and returned %d, expected 9 and 1", retainedCount, len(update.Records))
	}
}

func TestRecordsOfAccountLog(t *testing.T) {
	const recordLimit = 4096
	l := startLimitTest(t)
	l.runConcurrently(2*recordLimit, func(index int) error {
		return l.callService(wrapBody(&korvelv1.InnerMessageRequest{Message: fmt.Append(nil, index)}))
	})
	update := requireValue(l.session.Call(l.ctx, wrapBody(&korvelv1.SyncAccountRequest{}))).GetAccount()
	if len(update.Records) != recordLimit || update.HasMore {
		t.Errorf("the log returned %d records with has_more %t, expected all %d", len(update.Records), update.HasMore, recordLimit)
	}
}

func TestRecordsOfRevokedDevice(t *testing.T) {
	l := startLimitTest(t)
	lost := requireValue(l.StartDevice(l.ctx, l.device.LinkSibling, l.BuildConfig(heavyUser, "lost")))
	session := l.OpenSession(heavyUser, requireValue(lost.ExportSecrets()).DeviceKey)
	for index := range 200 {
		requireValue(session.Call(l.ctx, wrapBody(&korvelv1.InnerMessageRequest{Message: bytes.Repeat([]byte{byte(index)}, 256<<10)})))
	}
	requireValue(l.device.Revoke(l.ctx, lost.ID()))
	byteCount := 0
	for _, record := range requireValue(l.session.Call(l.ctx, wrapBody(&korvelv1.SyncAccountRequest{}))).GetAccount().Records {
		if record.Kind == korvelv1.AccountRecord_INNER_MESSAGE {
			byteCount += len(record.Body)
		}
	}
	if byteCount != 1<<20 {
		t.Errorf("the update has %d bytes of the revoked device's messages, expected 1 MiB", byteCount)
	}
}
