package accountservice

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/shardtest"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const directoryShardCount = 8

func (f *fixture) locateKey(key string) shard.ID {
	return servicepb.LocateAccount(f.cluster.Router(1).Layout(), key)
}

func (f *fixture) locateSubject(subject string) shard.ID {
	return f.locateKey(string(account.ComputeSubjectDigest("", subject)))
}

// findName returns a name with prefix whose account, folded name and subject are not on the shard id.
func (f *fixture) findName(prefix string, id shard.ID) string {
	for number := 0; ; number++ {
		name := fmt.Sprint(prefix, number)
		foldedName := account.ListRequestKeys(&servicepb.LookupRequest{Name: name})[0]
		if !slices.Contains([]shard.ID{f.locateKey(name), f.locateKey(string(foldedName)), f.locateSubject(name)}, id) {
			return name
		}
	}
}

func (f *fixture) enrolSubject(name, subject string) korvelv1.Error_Code {
	device := newTestDevice()
	transition := mustSucceed(virtualclient.CreateInnerGroup(device.key[:16], device.privateKey))
	input := &servicepb.DeviceRequest{
		Caller: &servicepb.Caller{User: name, DeviceKey: device.key},
		Request: &korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: &korvelv1.EnrolRequest{
			SignIn:    buildSignIn(name+"="+subject, korvelv1.SignIn_ENROL, device),
			GroupInfo: transition.GroupInfo.Marshal(), Credential: buildCredentialRequest(transition),
		}}},
	}
	return mustSucceed(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(1), f.locateKey(name), input)).GetError().GetCode()
}

func (f *fixture) isNameAbsent(source shard.ID, name string) bool {
	keys := account.ListRequestKeys(&servicepb.LookupRequest{Name: name})
	return (&service{router: f.cluster.Router(2)}).areKeysAbsent(f.Context(), source, keys)
}

func TestEnrolmentNeedsOnlyTheShardsThatMayHaveItsNameOrSubject(t *testing.T) {
	runWithAccountShards(t, directoryShardCount, func(f *fixture) {
		const owner = "Ama"
		stopped := f.locateKey(owner)
		subject := f.findName("subject", stopped)
		requireEqual(f, "the folded name is on the owner's shard", f.locateKey("ama") == stopped, false)
		requireEqual(f, "the owner's code", f.enrolSubject(owner, subject), 0)
		advanceClock(time.Minute) // The subject's reservation expires.
		f.cluster.SetAvailable(stopped, false)

		newcomer, newName := f.findName("newcomer", stopped), f.findName("renamed", stopped)
		requireEqual(f, "the code of an unrelated user", f.enrolSubject(newcomer, newcomer), 0)
		requireEqual(f, "the code of the renamed owner", f.enrolSubject(newName, subject), korvelv1.Error_UNAVAILABLE)
		requireEqual(f, "the code of another spelling", f.enrolSubject("ama", f.findName("other", stopped)), korvelv1.Error_UNAVAILABLE)
		f.cluster.SetAvailable(stopped, true)
		requireEqual(f, "the last code of the renamed owner", f.enrolSubject(newName, subject), korvelv1.Error_PERMISSION_DENIED)
	})
}

func (f *fixture) holdsName(name string) bool {
	return account.HoldsName(mustSucceed(f.cluster.Service(accountShard).(*service).readDirectoryEntry(testUser)), name)
}

func TestRevocationUnderANewNameNeedsNoOtherShard(t *testing.T) {
	runWithAccountShards(t, directoryShardCount, func(f *fixture) {
		newName := f.findName("renamed", accountShard)
		requireEqual(f, "the name is absent at first", f.isNameAbsent(accountShard, newName), true)
		f.cluster.SetAvailable(f.locateKey(newName), false)
		revocation := &korvelv1.RevokeRequest{SignIn: buildSignIn(newName+"="+testUser, korvelv1.SignIn_REVOKE, f.laptop)}
		start := time.Now()
		f.revokeLaptop(revocation, 0)
		requireEqual(f, "the revocation took at most publicationTimeout", time.Since(start) <= publicationTimeout, true)
		requireEqual(f, "the account holds an unpublished name", f.holdsName(newName), false)
		advanceClock(time.Hour)
		f.cluster.SetAvailable(f.locateKey(newName), true)
		f.revokeLaptop(revocation, 0)
		requireEqual(f, "the account holds the name at last", f.holdsName(newName), true)
		requireEqual(f, "the name is absent at last", f.isNameAbsent(accountShard, newName), false)
	})
}

// The account's shard fails just after a revocation under a new name, which the provider then gives to another person.
func TestEnrolmentDoesNotOverlookTheNewNameOfARevocation(t *testing.T) {
	for _, losesKeys := range []bool{false, true} {
		t.Run(fmt.Sprint("lost keys ", losesKeys), func(t *testing.T) {
			runWithAccountShards(t, directoryShardCount, func(f *fixture) {
				newName := f.findName("renamed", accountShard)
				f.setKeyLoss(losesKeys)
				f.revokeLaptop(&korvelv1.RevokeRequest{SignIn: buildSignIn(newName+"="+testUser, korvelv1.SignIn_REVOKE, f.laptop)}, 0)
				f.requireOneHolderInOutage(newName, losesKeys)
			})
		})
	}
}

func (f *fixture) setKeyLoss(losesKeys bool) {
	f.cluster.SetInterceptor(func(_ shard.ID, method shard.Method, _ []byte) shardtest.Fault {
		if losesKeys && method == saveDirectoryKeys.Method {
			return shardtest.DropRequest
		}
		return shardtest.NoFault
	})
}

// requireOneHolderInOutage stops the account's shard, and enrols another subject under name.
func (f *fixture) requireOneHolderInOutage(name string, hasLostKeys bool) {
	holdsName := f.holdsName(name)
	requireEqual(f, "the account holds the name, or the keys are lost", holdsName || hasLostKeys, true)
	f.cluster.SetAvailable(accountShard, false)
	f.cluster.SetInterceptor(nil)
	requireEqual(f, "two accounts hold the name", holdsName && f.enrolSubject(name, f.findName("other", accountShard)) == 0, false)
}

// The account's shard fails just after a link under a new name, which the provider then gives to another person.
func TestEnrolmentDoesNotOverlookTheNewNameOfALink(t *testing.T) {
	for _, losesKeys := range []bool{false, true} {
		t.Run(fmt.Sprint("lost keys ", losesKeys), func(t *testing.T) {
			runWithAccountShards(t, directoryShardCount, func(f *fixture) {
				newName, tablet := f.findName("renamed", accountShard), newTestDevice()
				f.setKeyLoss(losesKeys)
				keyPackage := mustSucceed(virtualclient.CreateJoinRequest(tablet.privateKey)).KeyPackage
				link := &korvelv1.RequestLinkRequest{
					SignIn: buildSignIn(newName+"="+testUser, korvelv1.SignIn_LINK, tablet), KeyPackage: keyPackage.Marshal(),
				}
				response := f.callAsUser(testUser, tablet, &korvelv1.Request{Body: &korvelv1.Request_RequestLink{RequestLink: link}})
				if refusal := response.GetError(); refusal != nil {
					requireEqual(f, "the link's code", refusal.Code, korvelv1.Error_UNAVAILABLE)
				} else {
					f.commitInner(f.phone, f.phone.buildCommit(virtualclient.InnerChange{Add: keyPackage}), 0)
				}
				f.requireOneHolderInOutage(newName, losesKeys)
			})
		})
	}
}

// S11. After a change of provider, a sign-in may bind the account to a new subject. The account's shard fails just
// afterwards, and the provider renames the person.
func TestSubjectOfAReboundAccountGetsNoSecondAccount(t *testing.T) {
	for name, sendRequest := range map[string]func(f *fixture, token string) *korvelv1.Response{
		"revocation": func(f *fixture, token string) *korvelv1.Response {
			return f.revokeLaptop(&korvelv1.RevokeRequest{SignIn: buildSignIn(token, korvelv1.SignIn_REVOKE, f.laptop)}, 0)
		},
		"link": func(f *fixture, token string) *korvelv1.Response {
			tablet := newTestDevice()
			keyPackage := mustSucceed(virtualclient.CreateJoinRequest(tablet.privateKey)).KeyPackage
			link := &korvelv1.RequestLinkRequest{SignIn: buildSignIn(token, korvelv1.SignIn_LINK, tablet), KeyPackage: keyPackage.Marshal()}
			response := f.callAsUser(testUser, tablet, &korvelv1.Request{Body: &korvelv1.Request_RequestLink{RequestLink: link}})
			if response.GetError() == nil {
				f.commitInner(f.phone, f.phone.buildCommit(virtualclient.InnerChange{Add: keyPackage}), 0)
			}
			return response
		},
	} {
		for _, losesKeys := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " with lost keys ", losesKeys), func(t *testing.T) {
				runWithAccountShards(t, directoryShardCount, func(f *fixture) {
					subject, newName := f.findName("subject", accountShard), f.findName("renamed", accountShard)
					f.verifier.providerChangeCount = 1
					f.setKeyLoss(losesKeys)
					if refusal := sendRequest(f, testUser+"="+subject).GetError(); refusal != nil {
						requireEqual(f, "the request's code", refusal.Code, korvelv1.Error_UNAVAILABLE)
					}
					entry := mustSucceed(f.cluster.Service(accountShard).(*service).readDirectoryEntry(testUser))
					isBound := bytes.Equal(entry.Binding.SubjectDigest, account.ComputeSubjectDigest("", subject))
					requireEqual(f, "the account is bound, or the keys are lost", isBound || losesKeys, true)
					f.cluster.SetAvailable(accountShard, false)
					f.cluster.SetInterceptor(nil)
					requireEqual(f, "the subject has two accounts", isBound && f.enrolSubject(newName, subject) == 0, false)
				})
			})
		}
	}
}

func TestNewLeaderPublishesTheKeysOfExistingAccounts(t *testing.T) {
	runWithAccountShards(t, 2, func(f *fixture) {
		var names []string
		for len(names) <= maxKeysPerCall {
			name := f.findName(fmt.Sprint("user", len(names), "-"), accountShard)
			names = append(names, name)
			replay := &accountpb.Replay{User: name, Outcome: &accountpb.Account{Binding: &servicepb.Binding{Name: name}}}
			command := &accountpb.Command{Body: &accountpb.Command_Replay{Replay: replay}}
			mustSucceed(f.cluster.Service(accountShard).(*service).proposeCommand(f.Context(), command))
		}
		f.cluster.ChangeLeader(accountShard)
		advanceClock(time.Second)
		for _, name := range names {
			requireEqual(f, name+" is absent", f.isNameAbsent(accountShard, name), false)
		}
		requireEqual(f, "an unused name is absent", f.isNameAbsent(accountShard, f.findName("unused", accountShard)), true)
	})
}

func TestRolledBackShardConfirmsNoAbsenceUntilItHasANewCopy(t *testing.T) {
	runWithAccountShards(t, 2, func(f *fixture) {
		name := f.findName("unused", accountShard)
		for _, id := range []shard.ID{f.locateKey(name), accountShard} {
			step := &servicepb.RestoreStep{Kind: servicepb.RestoreStep_BEGIN, Incarnation: 1, IsRolledBack: id != accountShard}
			mustSucceed(servicepb.Restore.Call(f.Context(), f.cluster.Router(1), id, step))
			advanceClock(time.Second)
			requireEqual(f, fmt.Sprint("the absence after the step of ", id), f.isNameAbsent(accountShard, name), id == accountShard)
		}
	})
}
