//go:build linux && !race

package limitstest

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/gateway"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var bodyFields = (&korvelv1.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()

// wrapBody returns the Request whose body is body.
func wrapBody(body proto.Message) *korvelv1.Request {
	request := &korvelv1.Request{}
	for index := range bodyFields.Len() {
		if field := bodyFields.Get(index); field.Message() == body.ProtoReflect().Descriptor() {
			request.ProtoReflect().Set(field, protoreflect.ValueOfMessage(body.ProtoReflect()))
		}
	}
	return request
}

// buildPadding returns an unknown field whose value has size bytes.
func buildPadding(size int) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, size))
}

func TestRequestSizes(t *testing.T) {
	l := startLimitTest(t)
	limits := map[protoreflect.Name]int{
		"subscribe": 256 << 10, "send": 257 << 10, "revoke": 2 << 20, "upload_key_packages": 2 << 20,
		"commit": 16 << 20, "inner_message": 16 << 20, "inner_commit": 25 << 20, "deposit_escrow": 16 << 20,
	}
	for index := range bodyFields.Len() {
		field, request := bodyFields.Get(index), &korvelv1.Request{}
		limit := cmp.Or(limits[field.Name()], 64<<10)
		request.ProtoReflect().Mutable(field).Message().SetUnknown(buildPadding(limit))
		l.checkRefusal(l.callService(request), korvelv1.Error_TOO_LARGE, fmt.Sprint("the limit is ", limit))
	}
}

func TestFrameSize(t *testing.T) {
	l := startLimitTest(t, func(limits *gateway.Limits) { limits.MaxInputBytes = 4 * korvelv1.MaxFrameBytes })
	s := requireValue(l.dialSocket())
	_ = s.WriteMessage(websocket.BinaryMessage, buildPadding(korvelv1.MaxFrameBytes))
	if err := s.callOnce(wrapBody(&korvelv1.PingRequest{})); err == nil {
		t.Error("the connection is open after an oversized frame")
	}
}

func TestCompressedRequestsSize(t *testing.T) {
	l := startLimitTest(t)
	for size, isAllowed := range map[int]bool{127 << 10: true, 128 << 10: false, 64 << 20: false} {
		s := requireValue(l.dialSocket())
		frame := &korvelv1.ClientFrame{CompressedRequests: snappy.Encode(nil, buildPadding(size))}
		_ = s.WriteMessage(websocket.BinaryMessage, requireValue(frame.MarshalVT()))
		if err := s.callOnce(wrapBody(&korvelv1.PingRequest{})); (err == nil) != isAllowed {
			t.Errorf("a ping after a block with %d bytes of padding returned %v, expected success: %t", size, err, isAllowed)
		}
	}
}

func TestFieldSizes(t *testing.T) {
	l := startLimitTest(t)
	exceedSize := func(limit int) []byte { return make([]byte, limit+1) }
	for body, field := range map[proto.Message]string{
		&korvelv1.SendRequest{Message: exceedSize(256 << 10)}:                                         "message",
		&korvelv1.SendRequest{GenerationId: exceedSize(64)}:                                           "generation_id",
		&korvelv1.CommitRequest{Commit: exceedSize(10 << 20)}:                                         "commit",
		&korvelv1.ProposeUpdateRequest{Proposal: exceedSize(4 << 10)}:                                 "proposal",
		&korvelv1.CreateGroupRequest{GroupInfo: exceedSize(2 << 10)}:                                  "group_info",
		&korvelv1.CancelRejoinRequest{User: strings.Repeat("x", 256)}:                                 "user",
		&korvelv1.ClaimKeyPackageRequest{User: strings.Repeat("x", 256), ClaimId: make([]byte, 16)}:   "user",
		&korvelv1.InnerCommitRequest{Commit: exceedSize(256 << 10)}:                                   "commit",
		&korvelv1.InnerCommitRequest{GroupInfo: exceedSize(256 << 10)}:                                "group_info",
		&korvelv1.InnerCommitRequest{Welcome: exceedSize(24 << 20)}:                                   "link_data",
		&korvelv1.InnerMessageRequest{Message: exceedSize(8 << 20)}:                                   "message",
		&korvelv1.UploadKeyPackagesRequest{KeyPackages: [][]byte{exceedSize(4 << 10)}}:                "key_package",
		&korvelv1.UploadKeyPackagesRequest{KeyPackages: make([][]byte, 1025)}:                         "key_packages",
		&korvelv1.UploadKeyPackagesRequest{KeyPackages: [][]byte{nil}, Upload: exceedSize(256 << 10)}: "upload",
	} {
		l.checkRefusal(l.callService(wrapBody(body)), korvelv1.Error_TOO_LARGE, field+" has ")
	}
	for _, body := range []proto.Message{
		&korvelv1.ClaimKeyPackageRequest{User: heavyUser, ClaimId: make([]byte, 16)}, &korvelv1.ReserveGenerationsRequest{
			OperationType: 1, Count: 1,
		},
	} {
		body.ProtoReflect().SetUnknown(buildPadding(1 << 10))
		l.checkRefusal(l.callService(wrapBody(body)), korvelv1.Error_TOO_LARGE, "the limit is 1024")
	}
	_, err := engine.Enrol(l.ctx, l.BuildConfig("named", strings.Repeat("x", 256)))
	l.checkRefusal(err, korvelv1.Error_TOO_LARGE, "device_name")
	l.checkRefusal(requireValue(l.dialSocket()).openSession(0, strings.Repeat("x", 256), l.key), korvelv1.Error_INVALID_ARGUMENT, "255")
	signIn := &korvelv1.SignIn{IdToken: strings.Repeat("x", 16<<10+1), Salt: make([]byte, 16)}
	l.checkRefusal(l.callService(wrapBody(&korvelv1.EnrolRequest{SignIn: signIn})), korvelv1.Error_PERMISSION_DENIED, "16384")
}

func TestEnrolmentSize(t *testing.T) {
	l, key := startLimitTest(t), generateDeviceKey()
	signIn := &korvelv1.SignIn{Salt: make([]byte, 16)}
	nonce := korvelv1.ComputeSignInNonce(korvelv1.SignIn_ENROL, key[ed25519.SeedSize:], 0, signIn.Salt)
	signIn.IdToken = requireValue(l.Cluster.SignIn("newcomer")(l.ctx, nonce))
	session := l.OpenSession("newcomer", key)
	_, err := session.Call(l.ctx, wrapBody(&korvelv1.EnrolRequest{SignIn: signIn, Tree: make([]byte, 16<<10+1)}))
	l.checkRefusal(err, korvelv1.Error_TOO_LARGE, "group_info and tree")
	member := grouptest.NewAuthority().NewMember("newcomer")
	member.Leaf.Credential = mls.NewBasicCredential(member.Leaf.SignatureKey.Public)
	member.Leaf.Extensions = mls.Extensions{{Type: mls.ExtensionApplicationID, Data: make([]byte, 4<<10)}}
	creation := member.BuildCreation(group.ID(l.group))
	_, err = session.Call(l.ctx, wrapBody(&korvelv1.EnrolRequest{SignIn: signIn, GroupInfo: creation.GroupInfo, Tree: creation.Tree}))
	l.checkRefusal(err, korvelv1.Error_TOO_LARGE, "inner leaf")
}

func TestCommitContents(t *testing.T) {
	l, authority := startLimitTest(t), grouptest.NewAuthority()
	authority.SenderKey = l.loadServiceKeys().Sender
	member := authority.NewMember(heavyUser)
	creation := member.BuildCreation(group.ID(l.group))
	for field, enlarge := range map[string]func(*korvelv1.CommitRequest, *mls.Message){
		"welcome":            func(r *korvelv1.CommitRequest, _ *mls.Message) { r.Welcome = make([]byte, 8<<20+1) },
		"compact_group_info": func(r *korvelv1.CommitRequest, _ *mls.Message) { r.CompactGroupInfo = make([]byte, 2<<10+1) },
		"authenticated_data": func(_ *korvelv1.CommitRequest, m *mls.Message) { m.Public.AuthenticatedData = make([]byte, 1<<10+1) },
		"path secrets": func(_ *korvelv1.CommitRequest, m *mls.Message) {
			m.Public.Commit.Path.Nodes = []mls.UpdatePathNode{{EncryptedPathSecrets: make([]byte, 130)}}
		},
		// A Remove has 7 bytes, and many times that once parsed.
		"proposals": func(_ *korvelv1.CommitRequest, m *mls.Message) {
			m.Public.Commit.Proposals = slices.Repeat([]mls.ProposalOrRef{{Proposal: mls.NewRemoveProposal(1)}}, 1_000_000)
		},
	} {
		request := member.BuildCommit(nil)
		message := requireValue(mls.ParseMessage(request.Commit))
		enlarge(request, message)
		request.Commit = message.Marshal()
		l.runConcurrently(8, func(int) error {
			l.checkRefusal(l.callService(wrapBody(request)), korvelv1.Error_TOO_LARGE, field)
			return nil
		})
	}
	creation.Tree = make([]byte, 4<<10+1)
	l.checkRefusal(l.callService(wrapBody(creation)), korvelv1.Error_TOO_LARGE, "tree")
	member.Leaf.Credential = mls.NewBasicCredential(make([]byte, 2<<10))
	l.checkRefusal(l.callService(wrapBody(member.BuildCreation(group.ID(l.group)))), korvelv1.Error_TOO_LARGE, "leaf")
}

func TestFetchSize(t *testing.T) {
	l := startLimitTest(t)
	for range 20 {
		requireValue(l.device.Send(l.ctx, l.group, make([]byte, engine.MaxPlaintextBytes)))
	}
	for maxBytes, limit := range map[uint32]int{0: 1 << 20, 1 << 31: 4 << 20} {
		request := &korvelv1.Request{
			GroupId: l.group[:], Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{MaxBytes: maxBytes}},
		}
		if size := requireValue(l.session.Call(l.ctx, request)).SizeVT(); size > limit || size < limit-korvelv1.MaxMessageBytes {
			t.Errorf("a fetch with max_bytes %d returned %d bytes, expected almost %d", maxBytes, size, limit)
		}
	}
}
