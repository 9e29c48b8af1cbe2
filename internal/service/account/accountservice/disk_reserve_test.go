package accountservice

import (
	"bytes"
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func TestNoDeviceConsumesTheDiskReserve(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var messageCount byte
		sendMessage := func(device *testDevice, expected korvelv1.Error_Code) {
			messageCount++
			request := &korvelv1.InnerMessageRequest{Message: bytes.Repeat([]byte{messageCount}, hourlyReserveBytes-1<<10)}
			f.callService(device, &korvelv1.Request{Body: &korvelv1.Request_InnerMessage{InnerMessage: request}}, expected)
		}
		f.cluster.Disk(accountShard).IsLow.Store(true)
		for _, device := range []*testDevice{f.laptop, f.phone} {
			sendMessage(device, 0)
			sendMessage(device, korvelv1.Error_QUOTA_EXCEEDED)
		}
		for byteCount := 0; ; {
			transition := f.laptop.buildCommit(virtualclient.InnerChange{})
			request := &korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: buildCommitRequest(transition)}}
			if f.callAsUser(testUser, f.laptop, request).GetError().GetCode() == korvelv1.Error_QUOTA_EXCEEDED {
				break
			}
			f.laptop.transition, f.phone.transition = transition, mustSucceed(f.phone.transition.Inner.ProcessCommit(transition.Commit))
			byteCount += request.SizeVT()
			if byteCount > hourlyReserveBytes {
				f.Fatalf("the laptop wrote %d bytes of inner commits, expected at most %d", byteCount, hourlyReserveBytes)
			}
		}
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		f.commitInner(f.phone, f.phone.buildRemoval(f.laptop), 0)
		f.cluster.Disk(accountShard).IsLow.Store(false)
		sendMessage(f.phone, 0)
	})
}
