//go:build faulttest

package robustness

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// requestGenerator fills requests with boundary values and with values that the service knows.
type requestGenerator struct {
	byteValues [][]byte
	names      []string
}

func pickElement[T any](values ...T) T { return values[rand.IntN(len(values))] }

func pickNumber() uint64 {
	return pickElement[uint64](0, 0, 1, 2, 3, rand.Uint64N(16), rand.Uint64N(4096), math.MaxInt32, math.MaxUint32, 1<<36-1, 1<<36, 1<<36+1,
		math.MaxInt64, 1<<63, math.MaxUint64-1, math.MaxUint64)
}

func (g *requestGenerator) generateValue(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(rand.IntN(2) == 0)
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(uint32(pickNumber()))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOfUint64(pickNumber())
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(pickNumber()))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(pickElement(g.names...))
	case protoreflect.BytesKind:
		value := slices.Clone(pickElement(g.byteValues...))
		if len(value) > 0 && rand.IntN(4) == 0 {
			value[rand.IntN(len(value))] = byte(pickNumber())
		}
		return protoreflect.ValueOfBytes(value)
	}
	g.fillFields(empty.Message())
	return empty
}

// fillFields sets about half of the fields of message that are unset and belong to no oneof.
func (g *requestGenerator) fillFields(message protoreflect.Message) {
	for fields, index := message.Descriptor().Fields(), 0; index < fields.Len(); index++ {
		field := fields.Get(index)
		if oneof := field.ContainingOneof(); oneof != nil && !oneof.IsSynthetic() || message.Has(field) || rand.IntN(2) == 0 {
			continue
		}
		for range pickElement(1, 1, 2, 25) {
			if field.IsMap() {
				message.Mutable(field).Map().Set(g.generateValue(field.MapKey(), protoreflect.Value{}).MapKey(), protoreflect.ValueOfUint64(pickNumber()))
			} else if field.IsList() {
				list := message.Mutable(field).List()
				list.Append(g.generateValue(field, list.NewElement()))
			} else {
				message.Set(field, g.generateValue(field, message.NewField(field)))
			}
		}
	}
}

// generateRequest returns a request of any kind that keeps the session and its device.
func (g *requestGenerator) generateRequest(group device.GroupID) *korvelv1.Request {
	for {
		request := &korvelv1.Request{GroupId: group[:]}
		message := request.ProtoReflect()
		bodies := message.Descriptor().Oneofs().ByName("body").Fields()
		body := bodies.Get(rand.IntN(bodies.Len()))
		message.Set(body, g.generateValue(body, message.NewField(body)))
		g.fillFields(message)
		request.SessionId = 0
		isDisruptive := request.GetLeave() != nil || request.GetSubscribe().GetEndPushes() || request.GetInnerMessage() != nil
		if request.GetAuthenticate() == nil && request.GetCloseSession() == nil && (!isDisruptive || rand.IntN(100) == 0) {
			return request
		}
	}
}

// sendSignedHandshakes resyncs in group, and then sends correctly signed commits, proposals and messages whose
// other fields are random. It returns the number of accepted commits.
func (g *requestGenerator) sendSignedHandshakes(s *socket, group device.GroupID, user string, leaf mls.LeafOptions) (acceptedCount int64) {
	config := &mls.Config{Identity: engine.ReadIdentity}
	response, err := s.call(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_GetGroupInfo{GetGroupInfo: &korvelv1.GetGroupInfoRequest{}}})
	if err != nil {
		return 0
	}
	info := requireValue(mls.ParseGroupInfo(response.GetGroupInfo().GroupInfo))
	public := requireValue(mls.NewPublicGroup(config, info, requireValue(mls.ParseTree(config, &info.Context, response.GetGroupInfo().Tree))))
	external := mls.ExternalCommitOptions{Leaf: leaf}
	if index, _, _ := public.Tree().FindLeaf([]byte(user)); index != mls.NoLeaf {
		external.Proposals = []*mls.Proposal{mls.NewRemoveProposal(index)}
	}
	for result, err := public.CommitExternally(external); err == nil && acceptedCount < 4; acceptedCount++ {
		commit := &korvelv1.CommitRequest{}
		g.fillFields(commit.ProtoReflect())
		commit.Commit, commit.CompactGroupInfo, commit.GroupInfo, commit.Welcome = result.Message.Marshal(), result.GroupInfo.MarshalCompact(), nil, nil
		commit.AbridgedSignature = pickElement(nil, generateRandomBytes(64))
		if welcome := result.Welcome; welcome != nil {
			welcome.EncryptedGroupInfo = pickElement(welcome.EncryptedGroupInfo, welcome.EncryptedGroupInfo, nil)
			commit.Welcome = (&mls.Message{Welcome: welcome}).Marshal()
		}
		if response, _ = s.call(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Commit{Commit: commit}}); response.GetCommit().GetSequence() == 0 {
			break
		}
		state := result.Group
		_, encrypted, _ := state.Encrypt(nil, nil, mls.EncryptOptions{})
		send := &korvelv1.SendRequest{Message: encrypted.Message.Marshal()}
		update := &korvelv1.ProposeUpdateRequest{Proposal: requireValue(state.ProposeUpdate(leaf, mls.ProposalOptions{})).Message.Marshal()}
		g.fillFields(send.ProtoReflect())
		g.fillFields(update.ProtoReflect())
		_, _ = s.sendRequests(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Send{Send: send}},
			&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_ProposeUpdate{ProposeUpdate: update}})

		options := mls.CommitOptions{Leaf: leaf, AuthenticatedData: make([]byte, pickElement(0, 1, 1024))}
		name := fmt.Sprint("user-", 1+rand.IntN(randomUserCount-1))
		if index, _, _ := state.Tree().FindLeaf([]byte(name)); index != mls.NoLeaf {
			options.Proposals = append(options.Proposals, mls.NewRemoveProposal(index))
		}
		claim := &korvelv1.ClaimKeyPackageRequest{User: name, ClaimId: generateRandomBytes(16)}
		if claimed, claimErr := s.call(&korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{ClaimKeyPackage: claim}}); claimErr == nil && rand.IntN(4) > 0 {
			options.OmitPath = len(options.Proposals) == 0 && rand.IntN(2) == 0
			options.Proposals = append(options.Proposals, mls.NewAddProposal(requireValue(mls.ParseKeyPackage(claimed.GetKeyPackage().KeyPackage))))
		}
		result, err = state.Commit(options)
	}
	return acceptedCount
}

const randomUserCount = 8

// TestHeldRandomRequestsDuringChurn sends requests with random and boundary fields from connections that end
// abruptly, while SDK devices link, revoke, undo, add, remove, leave and send in the same groups. No node may exit
// or, if it was built with -race, report a data race.
func TestHeldRandomRequestsDuringChurn(t *testing.T) {
	const duration, groupCount = 3 * time.Minute, 3
	c := startCluster(t, clusterOptions{})
	var users []*application
	generator := &requestGenerator{names: []string{"", "\x00", "\xff", "USER-1", "user-1 (2)", "*", strings.Repeat("a", 255), strings.Repeat("\u0130", 127), strings.Repeat("a", 256)}}
	var memberNames []string
	for index := range randomUserCount {
		users = append(users, c.enrolUser(fmt.Sprint("user-", index)))
		id := users[index].ID()
		memberNames, generator.byteValues = append(memberNames, users[index].User()), append(generator.byteValues, id[:])
	}
	sender := c.enrolUser("mallory")
	memberNames = append(memberNames, sender.User())
	var groups []device.GroupID
	for index := range groupCount {
		groups = append(groups, users[0].createGroup(memberNames[1:]...))
		generator.byteValues = append(generator.byteValues, groups[index][:], groups[index][:], groups[index][:])
	}
	harness.RequireSuccess(t, "join", sender.SyncGroup(sender.createContext(), groups[0]))
	revokedID := sender.linkDevice("revoked").ID()
	harness.RequireSuccess(t, "revoke a device", sender.revokeDevice(sender.createContext(), revokedID))
	secrets := sender.closeAndReadSecrets()
	state := secrets.Groups[groups[0]].Group
	leaf := mls.LeafOptions{Credential: requireValue(state.OwnLeaf()).Credential, SignatureKey: mls.KeyPair{Private: state.ExportSecrets().SignatureKey}}
	commit := requireValue(state.Commit(mls.CommitOptions{}))
	keyPackage, _, _ := mls.NewKeyPackage(state.Context().Suite, mls.KeyPackageOptions{Leaf: leaf})
	generator.names = append(generator.names, memberNames...)
	generator.byteValues = append(generator.byteValues, nil, []byte{0}, slices.Repeat([]byte{0xff}, 24), make([]byte, 64), make([]byte, 300), revokedID[:], revokedID[:],
		secrets.Keyring.Current().ID(), commit.Message.Marshal(), commit.GroupInfo.Marshal(), commit.GroupInfo.MarshalCompact(), keyPackage.Marshal(),
		requireValue(state.ProposeUpdate(leaf, mls.ProposalOptions{})).Message.Marshal(), buildUndecryptableMessage(state, make([]byte, 32), 0))

	var workers sync.WaitGroup
	var requestCount, commitCount, callCount, revocationCount atomic.Int64
	deadline := time.Now().Add(duration)
	repeatUntilDeadline := func(step func()) {
		workers.Go(func() {
			for time.Now().Before(deadline) && !slices.ContainsFunc(c.nodes[:], (*node).hasExited) {
				step()
			}
		})
	}
	for index := range 2 * nodeCount {
		repeatUntilDeadline(func() {
			s, err := c.dialSocket(index % nodeCount)
			if err != nil {
				return
			}
			defer s.close()
			_, _ = s.sendRequests(s.buildAuthentication(secrets.User, secrets.DeviceKey))
			for range rand.IntN(20) {
				_, _ = s.sendRequests(buildRequests(10, func() *korvelv1.Request { return generator.generateRequest(pickElement(groups...)) })...)
				requestCount.Add(10)
				time.Sleep(rand.N(40 * time.Millisecond))
			}
			if index == 0 {
				commitCount.Add(generator.sendSignedHandshakes(s, pickElement(groups...), secrets.User, leaf))
			}
		})
	}
	for index, user := range users {
		repeatUntilDeadline(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			group, name := pickElement(groups...), pickElement(memberNames[1:]...)
			callCount.Add(1)
			switch choice := rand.IntN(40); {
			case choice < 12:
				_ = user.sendMessage(ctx, group, 10)
			case choice < 26:
				_, _ = user.AddMembers(ctx, group, pickElement(name, sender.User()))
			case choice < 29:
				_, _ = user.RemoveMembers(ctx, group, name)
			case choice < 32:
				_, _ = user.ReplaceMembers(ctx, group, name)
			case choice < 34:
				_ = user.ResyncGroup(ctx, group)
			case choice < 37 || index == 0:
				_, _ = user.UpdateLeaf(ctx, group)
			case choice < 39:
				_ = user.LeaveGroup(ctx, group)
			default:
				sibling, err := user.tryLinkDevice(ctx, "laptop")
				if err != nil {
					return
				}
				_, _ = sibling.AddMembers(ctx, group, name)
				_ = sibling.LeaveGroup(ctx, pickElement(groups...))
				_ = sibling.Close()
				if rand.IntN(2) == 0 { // With no device online, a waiting sender has the user evicted.
					user.Disconnect()
					_, _ = c.runAdmin(8*time.Second, "revoke", user.User(), sibling.ID().String())
					user.Connect()
				}
				_, _ = user.Revoke(user.createContext(), sibling.ID())
				_, _ = user.UndoAllMembershipChanges(user.createContext(), sibling.ID(), time.Time{})
				revocationCount.Add(1)
			}
			time.Sleep(rand.N(100 * time.Millisecond))
		})
	}
	workers.Wait()
	t.Logf("%d random requests, %d accepted commits with random fields, %d SDK calls, %d revocations; peak RSS %v MiB",
		requestCount.Load(), commitCount.Load(), callCount.Load(), revocationCount.Load(), c.listPeakRSSMiB())
	for _, crash := range c.listCrashes() {
		t.Error(crash)
	}
	for _, user := range users {
		workers.Go(func() {
			expectWithin(t, time.Minute, user.User()+" syncs and sends in each of its groups", func(ctx context.Context) error {
				err := user.Sync(ctx)
				for _, group := range user.ListGroups() {
					if sendErr := user.sendMessage(ctx, group, 10); err == nil && !errors.Is(sendErr, device.ErrNotMember) {
						err = sendErr
					}
				}
				return err
			})
		})
	}
	workers.Wait()
}
