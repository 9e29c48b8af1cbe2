package groupservice

import (
	"testing"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestLargeCommitNeedsAnAbridgedForm(t *testing.T) {
	const memberCount = 60 // Their ciphertexts exceed korvelv1.MaxUnabridgedPathBytes.
	runWithGroup(t, memberCount, func(f *fixture) {
		committer := f.members[0]
		buildCommit := func(minAbridgedRecipients int) *korvelv1.CommitRequest {
			config := &mls.Config{MinAbridgedRecipients: minAbridgedRecipients}
			state := grouptest.Must(mls.LoadGroup(config, committer.Group.MarshalState(), committer.Group.Tree()))
			result := grouptest.Must(state.Commit(mls.CommitOptions{Leaf: committer.Leaf}))
			return &korvelv1.CommitRequest{
				Commit: result.Message.Marshal(), CompactGroupInfo: result.GroupInfo.MarshalCompact(),
				AbridgedSignature: grouptest.Must(state.SignAbridgedCommit(result)),
			}
		}
		f.accounts.devices = []*korvelv1.Device{{Key: []byte(committer.User), ClientVersion: korvelv1.ClientVersion4}}
		for _, f.clientVersion = range []uint32{korvelv1.ClientVersion3, korvelv1.ClientVersion4} {
			unsigned, wronglySigned, unbound := buildCommit(1), buildCommit(1), buildCommit(0)
			unsigned.AbridgedSignature = nil
			wronglySigned.AbridgedSignature[0] ^= 1
			for _, request := range []*korvelv1.CommitRequest{unsigned, wronglySigned, unbound} {
				f.requireError(committer, request, korvelv1.Error_TOO_LARGE)
			}
		}
		if f.requireSuccess(committer, buildCommit(1)).GetCommit().GetSequence() == 0 {
			f.Error("the commit with a valid abridged_signature has no sequence")
		}
	})
	runWithGroup(t, memberCount, func(f *fixture) {
		committer := f.members[0]
		f.accounts.devices = []*korvelv1.Device{
			{Key: []byte(committer.User), ClientVersion: korvelv1.ClientVersion3},
			{Key: []byte("sibling"), ClientVersion: korvelv1.ClientVersion4},
		}
		if f.requireSuccess(committer, committer.BuildCommit(nil)).GetCommit().GetSequence() == 0 {
			f.Error("the commit of a device with client_version 3 has no sequence")
		}
	})
}

// The abridged form keeps the ciphertexts for parent nodes, so padding in one of them would reach every member.
func TestPaddedPathSecretIsRefused(t *testing.T) {
	runWithGroup(t, 8, func(f *fixture) {
		request := f.members[0].BuildCommit(nil)
		message := grouptest.Must(mls.ParseMessage(request.Commit))
		commit := *message.Public.Commit
		commit.Path.Nodes[0].EncryptedPathSecrets = wire.AppendVector(wire.AppendVector(nil, make([]byte, 32)), make([]byte, 200))
		padded := &mls.PublicMessage{FramedContent: message.Public.FramedContent}
		padded.Commit = &commit
		request.Commit = (&mls.Message{Public: padded}).Marshal()
		f.requireError(f.members[0], request, korvelv1.Error_TOO_LARGE)
	})
}
