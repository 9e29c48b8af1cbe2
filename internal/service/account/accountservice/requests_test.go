package accountservice

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func TestUnknownDeviceIsRefusedEveryRequest(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for number := protoreflect.FieldNumber(10); number <= 23; number++ {
			request := &korvelv1.Request{}
			request.ProtoReflect().Mutable(request.ProtoReflect().Descriptor().Fields().ByNumber(number))
			expected := korvelv1.Error_PERMISSION_DENIED
			switch request.Body.(type) {
			case *korvelv1.Request_Revoke, *korvelv1.Request_ReserveGenerations, *korvelv1.Request_UploadKeyPackages,
				*korvelv1.Request_ClaimKeyPackage:
				expected = korvelv1.Error_INVALID_ARGUMENT
			case *korvelv1.Request_GetLink:
				expected = korvelv1.Error_EXPIRED
			}
			f.callService(newTestDevice(), request, expected)
		}
	})
}

func TestRevocationNeedsBoundToken(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for _, signIn := range []*korvelv1.SignIn{
			{}, buildSignIn("ama", korvelv1.SignIn_REVOKE, f.laptop),
			buildSignIn(testUser, korvelv1.SignIn_LINK, f.laptop), buildSignIn(testUser, korvelv1.SignIn_REVOKE, f.phone),
		} {
			f.revokeLaptop(&korvelv1.RevokeRequest{SignIn: signIn}, korvelv1.Error_PERMISSION_DENIED)
		}
		request := &korvelv1.RevokeRequest{
			InnerCommit: buildCommitRequest(f.phone.buildRemoval(f.laptop)), Sync: &korvelv1.SyncAccountRequest{AfterSequence: 2},
		}
		for _, expectedRangeCount := range []int{2, 0} {
			response := f.revokeLaptop(request, 0)
			records := response.GetAccount().Records
			requireEqual(f, "records and generation ranges", [2]int{len(records), len(response.Generations)}, [2]int{2, expectedRangeCount})
			requireEqual(f, "count of the credential", mustSucceed(credential.Parse(records[1].Credential)).RevocationCount, 1)
		}
	})
}

func TestInnerCommitAdmission(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.commitInner(f.laptop, f.laptop.buildRemoval(f.phone), korvelv1.Error_PERMISSION_DENIED)
		f.commitInner(f.phone, f.laptop.buildCommit(virtualclient.InnerChange{}), korvelv1.Error_PERMISSION_DENIED)
		unlinked := mustSucceed(virtualclient.CreateJoinRequest(newTestDevice().privateKey))
		f.commitInner(f.laptop, f.laptop.buildCommit(virtualclient.InnerChange{Add: unlinked.KeyPackage}), korvelv1.Error_PERMISSION_DENIED)

		update, rival := f.laptop.buildCommit(virtualclient.InnerChange{}), f.phone.buildCommit(virtualclient.InnerChange{})
		for _, corrupt := range []func(*korvelv1.InnerCommitRequest){
			func(r *korvelv1.InnerCommitRequest) { r.Commit = r.Commit[:100] },
			func(r *korvelv1.InnerCommitRequest) { r.Commit[100] ^= 1 },
			func(r *korvelv1.InnerCommitRequest) { r.GroupInfo = rival.GroupInfo.Marshal() },
			func(r *korvelv1.InnerCommitRequest) { r.Credential = nil },
		} {
			request := buildCommitRequest(update)
			corrupt(request)
			f.callService(f.laptop, &korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: request}},
				korvelv1.Error_INVALID_ARGUMENT)
		}
		oversized := &korvelv1.InnerCommitRequest{Commit: make([]byte, 1<<20)}
		f.callService(f.laptop, &korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: oversized}}, korvelv1.Error_TOO_LARGE)
		f.commitInner(f.laptop, update, 0)
		f.commitInner(f.laptop, update, 0)
		f.commitInner(f.phone, rival, korvelv1.Error_WRONG_EPOCH)
	})
}

func TestResyncBeforeInnerRemoveGetsNoCredential(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.commitInner(f.laptop, f.laptop.buildCommit(virtualclient.InnerChange{}), 0)
		f.revokeLaptop(&korvelv1.RevokeRequest{InnerCommit: buildCommitRequest(f.phone.buildRemoval(f.laptop))}, 0)
		inner := f.callService(f.phone, &korvelv1.Request{Body: &korvelv1.Request_GetInnerGroup{GetInnerGroup: &korvelv1.GetInnerGroupRequest{}}}, 0).GetGroupInfo()
		info := mustSucceed(mls.ParseGroupInfo(inner.GroupInfo))
		f.commitInner(f.laptop, mustSucceed(f.laptop.transition.Inner.Resync(info, nil, f.laptop.privateKey)),
			korvelv1.Error_DEVICE_REVOKED)
		f.commitInner(f.phone, mustSucceed(f.phone.transition.Inner.Resync(info, nil, f.phone.privateKey)), 0)
		requireEqual(f, "credential bytes", len(f.phone.credential), 0)
		f.commitInner(f.phone, f.phone.buildCommit(virtualclient.InnerChange{}), korvelv1.Error_STALE_CREDENTIAL)
		f.commitInner(f.phone, f.phone.buildRemoval(f.laptop), 0)
		requireEqual(f, "count of the credential", mustSucceed(credential.Parse(f.phone.credential)).RevocationCount, 1)
	})
}

func TestRecoveryCredentialSucceedsEarlierOnes(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		recovered := mustSucceed(credential.Parse(f.enrolDevice(korvelv1.SignIn_RECOVER).credential))
		requireEqual(f, "successor error", credential.CheckSuccessor(mustSucceed(credential.Parse(f.laptop.credential)), recovered), nil)
		requireEqual(f, "count of the credential", recovered.RevocationCount, 2)
	})
}

func TestKeyPackageSurvivesLostEpoch(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		keyring, epoch := virtualclient.NewKeyring(nil), f.laptop.transition.Epoch
		keyring.AddEpoch(epoch)
		requireEqual(f, "error", keyring.SetCredential(epoch.ID(), f.laptop.credential), nil)
		keyPackage := mustSucceed(keyring.CreateKeyPackages(virtualclient.Generation{EpochID: epoch.ID()}, virtualclient.KeyPackageOptions{Count: 1})).KeyPackages[0]
		uploadPackages := func(expected korvelv1.Error_Code, packages ...[]byte) {
			f.callService(f.laptop, &korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: &korvelv1.UploadKeyPackagesRequest{KeyPackages: packages}}}, expected)
		}
		uploadPackages(korvelv1.Error_INVALID_ARGUMENT, keyPackage.Marshal(), keyPackage.Marshal())
		uploadPackages(korvelv1.Error_INVALID_ARGUMENT,
			mustSucceed(virtualclient.CreateJoinRequest(f.laptop.privateKey)).KeyPackage.Marshal())
		uploadPackages(korvelv1.Error_TOO_LARGE, make([][]byte, korvelv1.MaxKeyPackagesPerUpload+1)...)
		uploadPackages(0, keyPackage.Marshal())

		claim := &korvelv1.ClaimKeyPackageRequest{User: testUser, ClaimId: make([]byte, 16)}
		claimed := f.callService(f.phone, &korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{ClaimKeyPackage: claim}}, 0).GetKeyPackage()
		requireEqual(f, "claim returned the upload", bytes.Equal(claimed.KeyPackage, keyPackage.Marshal()), true)
		for epoch, expected := range []korvelv1.Error_Code{0, korvelv1.Error_UNAVAILABLE, 0} {
			f.cluster.SetAvailable(groupShard, expected == 0)
			_, code := f.prepareJoin("group", uint64(epoch), keyPackage.Ref())
			requireEqual(f, "code of the join", code, expected)
		}
	})
}

func TestClaimLimitIsPerPair(t *testing.T) {
	limiter, now, pair := newClaimLimiter(), time.Now(), claimPair{"ama", "kofi"}
	for range claimBurst {
		requireEqual(t, "error within the burst", limiter.takeToken(pair, now), nil)
	}
	requireEqual(t, "code after the burst", korvelv1.GetErrorCode(limiter.takeToken(pair, now)), korvelv1.Error_OVERLOADED)
	requireEqual(t, "error of another claimer", limiter.takeToken(claimPair{"yaw", "kofi"}, now), nil)
	requireEqual(t, "error a second later", limiter.takeToken(pair, now.Add(time.Second)), nil)
}
