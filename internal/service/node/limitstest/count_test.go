//go:build linux && !race

package limitstest

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestSubscriptionsOfSession(t *testing.T) {
	l := startLimitTest(t)
	subscribe := &korvelv1.SubscribeRequest{}
	for range 10_000 {
		id := engine.NewGroupID()
		subscribe.Groups = append(subscribe.Groups, &korvelv1.GroupCursor{GroupId: id[:]})
	}
	// Subscriptions to unknown groups count only while they are queued, as does the session's budget.
	const requestCount = 100
	s, codes := l.dialSessions(1)[0], []korvelv1.Error_Code{}
	s.writeRepeated(wrapBody(subscribe), requestCount)
	for len(codes) < requestCount {
		for _, response := range requireValue(s.readFrame()).Responses {
			codes = append(codes, response.GetError().GetCode())
		}
	}
	if !slices.Contains(codes, korvelv1.Error_TOO_LARGE) && !slices.Contains(codes, korvelv1.Error_OVERLOADED) {
		t.Errorf("a million subscriptions returned %v, expected a refusal", codes)
	}
}

func TestDevicesOfUser(t *testing.T) {
	l := startLimitTest(t)
	for index := 1; index < korvelv1.MaxDevices; index++ {
		requireValue(l.StartDevice(l.ctx, l.device.LinkSibling, l.BuildConfig(heavyUser, fmt.Sprint(index))))
	}
	_, err := engine.BeginLink(l.ctx, l.BuildConfig(heavyUser, "excess"))
	l.checkRefusal(err, korvelv1.Error_TOO_LARGE, "32")
}

func TestKeyPackagePoolAndClaimRate(t *testing.T) {
	const poolLimit, claimBurst = 16384, 4096
	l := startLimitTest(t)
	count := requireValue(l.session.Call(l.ctx, wrapBody(&korvelv1.CountKeyPackagesRequest{}))).GetKeyPackageCount().AvailableCount
	l.requireNoError(l.device.UploadKeyPackages(l.ctx, poolLimit-int(count)))
	l.checkRefusal(l.device.UploadKeyPackages(l.ctx, 1), korvelv1.Error_TOO_LARGE, fmt.Sprint(poolLimit))

	s := l.dialSessions(1)[0]
	buildClaim := func(int) *korvelv1.Request {
		id := engine.NewGroupID()
		return wrapBody(&korvelv1.ClaimKeyPackageRequest{User: heavyUser, ClaimId: id[:]})
	}
	l.requireNoError(s.callInBatches(claimBurst, buildClaim))
	l.checkRefusal(s.callInBatches(claimBurst, buildClaim), korvelv1.Error_OVERLOADED, "claims")
}

func (l *limitTest) loadServiceKeys() *pki.ServiceKeys {
	return requireValue(pki.LoadServiceKeys(filepath.Join(l.node.Directory, pki.ServiceKeysFile)))
}

func TestKeyPackageLifetime(t *testing.T) {
	l, suite := startLimitTest(t), ciphersuite.Default()
	keys, signingKey := l.loadServiceKeys(), suite.GenerateSigningKey()
	issuer := requireValue(credential.NewIssuer(keys.Issuer))
	issued := requireValue(issuer.Issue(credential.Credential{
		User: heavyUser, Epoch: 1, EpochID: signingKey.Public, SigningKey: signingKey.Public,
	}))
	keyPackage, _, err := mls.NewKeyPackage(suite, mls.KeyPackageOptions{Leaf: mls.LeafOptions{
		Credential: mls.NewBasicCredential(issued.Marshal()), SignatureKey: signingKey, Lifetime: mls.Lifetime{
			NotAfter: uint64(time.Now().AddDate(0, 0, 367).Unix()),
		},
	}})
	upload := &korvelv1.UploadKeyPackagesRequest{KeyPackages: [][]byte{requireValue(keyPackage, err).Marshal()}}
	l.checkRefusal(l.callService(wrapBody(upload)), korvelv1.Error_INVALID_ARGUMENT, "not_after")
}

func TestGenerationsOfEpoch(t *testing.T) {
	l := startLimitTest(t)
	creation := requireValue(l.session.Call(l.ctx, wrapBody(&korvelv1.SyncAccountRequest{}))).GetAccount().Records[0]
	request := wrapBody(&korvelv1.ReserveGenerationsRequest{
		EpochId: requireValue(credential.Parse(creation.Credential)).EpochID, OperationType: 1, Count: 1 << 31,
	})
	if reserved := requireValue(l.session.Call(l.ctx, request)).GetGenerationRange(); reserved.First+reserved.Count != 1<<16 {
		t.Errorf("the reserved range is %v, expected it to end at 65536", reserved)
	}
	l.checkRefusal(l.callService(request), korvelv1.Error_GENERATIONS_EXHAUSTED, "65536")
}

func TestReadableMemberships(t *testing.T) {
	l := startLimitTest(t)
	member := l.enrolUser("member")
	session := l.OpenSession("member", requireValue(member.ExportSecrets()).DeviceKey)
	l.requireNoError(member.Close())
	var joins []engine.Position
	for range 9 {
		joins = append(joins, requireValue(l.device.AddMembers(l.ctx, l.group, "member")))
		requireValue(l.device.RemoveMembers(l.ctx, l.group, "member"))
		requireValue(l.device.Send(l.ctx, l.group, []byte("outside the memberships")))
	}
	var cursor uint64
	for _, join := range joins {
		request := &korvelv1.Request{GroupId: l.group[:], Body: wrapBody(&korvelv1.FetchRequest{AfterSequence: cursor}).Body}
		records := requireValue(session.Call(l.ctx, request)).GetFetch().Records
		cursor = join.Sequence + 1
		if len(records) != 2 || records[0].Sequence != join.Sequence || records[1].Sequence != cursor {
			t.Fatalf("the fetch returned %d records, expected only the Add at %d and its Remove", len(records), join.Sequence)
		}
	}
}

func TestMembersOfGroup(t *testing.T) {
	l, users := startLargeTest(t), make([]string, korvelv1.MaxGroupMembers)
	l.runConcurrently(len(users), func(index int) error {
		users[index] = fmt.Sprint("member", index)
		member, err := l.enrolWithoutStore(users[index])
		if err != nil {
			return err
		}
		return member.Close()
	})
	requireValue(l.device.AddMembers(l.ctx, l.group, users[1:]...))
	_, err := l.device.AddMembers(l.ctx, l.group, users[0])
	l.checkRefusal(err, korvelv1.Error_TOO_LARGE, "10000")
	// The repair of a full group is the largest valid commit.
	requireValue(l.device.ReplaceMembers(l.ctx, l.group, users[1:]...))
}

func TestGroupsOfUser(t *testing.T) {
	const groupLimit = 32768
	l := startLargeTest(t)
	creator := requireValue(l.enrolWithoutStore("creator"))
	defer creator.Close()
	var groupCount atomic.Int64
	l.runConcurrently(groupLimit+100, func(int) error {
		_, err := creator.CreateGroup(l.ctx)
		if errors.Is(err, engine.ErrInvalidArgument) {
			l.checkRefusal(err, korvelv1.Error_TOO_LARGE, fmt.Sprint(groupLimit))
			return nil
		}
		groupCount.Add(1)
		return err
	})
	if groupCount.Load() != groupLimit {
		t.Errorf("the user has %d groups, expected %d", groupCount.Load(), groupLimit)
	}
}
