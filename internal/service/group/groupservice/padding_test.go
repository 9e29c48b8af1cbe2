package groupservice

import (
	"testing"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestPaddingThatAResyncWouldDownloadIsLimited(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		padder := f.members[0]
		buildCommit := func(leafBytes, infoBytes int) *korvelv1.CommitRequest {
			leaf := padder.Leaf
			leaf.Extensions = mls.Extensions{{Type: mls.ExtensionApplicationID, Data: make([]byte, leafBytes)}}
			result := grouptest.Must(padder.Group.Commit(mls.CommitOptions{Leaf: leaf}))
			options := mls.GroupInfoOptions{Extensions: mls.Extensions{{Type: 0xff00, Data: make([]byte, infoBytes)}}}
			info := grouptest.Must(result.Group.SignGroupInfo(options))
			return &korvelv1.CommitRequest{Commit: result.Message.Marshal(), CompactGroupInfo: info.MarshalCompact()}
		}
		f.requireError(padder, buildCommit(900, 1), korvelv1.Error_TOO_LARGE)
		f.requireError(padder, buildCommit(1, 300), korvelv1.Error_TOO_LARGE)
		f.requireSuccess(padder, buildCommit(500, 150))
	})
}
