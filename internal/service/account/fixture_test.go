package account

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	testUser             = "kofi"
	lastResortRef        = "last-resort"
	dayMs                = 24 * 3600 * 1000
	keyPackageLifetimeMs = 80 * dayMs
)

// fixture applies commands as a leader would have admitted them. Keys and packages are plain names.
type fixture struct {
	testing.TB
	store  *shard.MemoryStore
	unixMs int64
}

// newFixture returns an account with the devices phone, laptop and tablet.
func newFixture(tb testing.TB) *fixture {
	f := &fixture{tb, shard.NewMemoryStore(), dayMs}
	f.requireSuccess(f.enrolDevice("phone", &accountpb.Enrol{Creation: f.buildTransition(0, "phone")}))
	f.linkDevice("laptop", "phone")
	f.linkDevice("tablet", "phone", "laptop")
	return f
}

// applyCommand applies command for device, or for an administrator if device is empty. It checks
// that a refused command writes nothing.
func (f *fixture) applyCommand(device string, command *accountpb.Command) *Result {
	f.Helper()
	command.Caller, command.UnixMs = &servicepb.Caller{User: testUser, DeviceKey: []byte(device)}, f.unixMs
	command.FormatVersion = cmp.Or(command.FormatVersion, FormatVersion)
	if device == "" {
		command.Caller.Administrator = "admin"
	}
	before := f.store.Clone()
	result := ApplyEncoded(f.store, encodeRow(command))
	if result.Err != nil && hashStore(before, nil) != hashStore(f.store, nil) {
		f.Fatalf("command %T was refused with %v but changed the store", command.Body, result.Err)
	}
	return result
}

func hashStore(reader shard.Reader, ignoredKey []byte) string {
	hash := sha256.New()
	reader.Scan(nil, nil, func(key, value []byte) bool {
		if !slices.Equal(key, ignoredKey) {
			hash.Write(key)
			hash.Write(value)
		}
		return true
	})
	return string(hash.Sum(nil))
}

func (f *fixture) requireSuccess(result *Result) *Result {
	f.Helper()
	if result.Err != nil {
		f.Fatal(result.Err)
	}
	return result
}

func (f *fixture) requireCode(result *Result, expected korvelv1.Error_Code) {
	f.Helper()
	if korvelv1.GetErrorCode(result.Err) != expected {
		f.Fatalf("error is %v, expected code %s", result.Err, expected)
	}
}

func requireEqual[T comparable](tb testing.TB, name string, actual, expected T) {
	tb.Helper()
	if actual != expected {
		tb.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func (f *fixture) getAccount() *accountpb.Account { return GetAccount(f.store, testUser) }

func (f *fixture) getStatus(device string) *korvelv1.RevocationStatus {
	status, err := GetRevocation(f.store, testUser, &korvelv1.GetRevocationRequest{DeviceKey: []byte(device), ListPending: true},
		Listing{IsOnline: true, Layout: testLayout})
	if err != nil {
		f.Fatal(err)
	}
	return status
}

func (f *fixture) listIntents() []*servicepb.JoinAttempt {
	return ListIntents(f.store, testUser, math.MaxUint64)
}

func (f *fixture) buildTransition(revocationCount uint64, leaves ...string) *accountpb.InnerTransition {
	epoch := f.getAccount().GetCredentialEpoch() + 1
	name := fmt.Append(nil, epoch, leaves)
	transition := &accountpb.InnerTransition{
		CredentialEpoch: epoch, RevocationCount: revocationCount, EpochId: name, Credential: name, Body: name,
	}
	for _, leaf := range leaves {
		transition.LeafKeys = append(transition.LeafKeys, []byte(leaf))
	}
	return transition
}

func (f *fixture) enrolDevice(device string, enrol *accountpb.Enrol) *Result {
	return f.applyCommand(device, &accountpb.Command{Body: &accountpb.Command_Enrol{Enrol: enrol}})
}

func (f *fixture) requestLink(device string, signInCount uint64) *Result {
	request := &accountpb.RequestLink{SignInRevocationCount: signInCount, KeyPackage: []byte(device)}
	return f.applyCommand(device, &accountpb.Command{Body: &accountpb.Command_RequestLink{RequestLink: request}})
}

func (f *fixture) commitInner(device string, transition *accountpb.InnerTransition) *Result {
	return f.applyCommand(device, &accountpb.Command{Body: &accountpb.Command_InnerCommit{InnerCommit: transition}})
}

func (f *fixture) addDevice(device string, siblings ...string) *Result {
	transition := f.buildTransition(0, append(siblings, device)...)
	transition.AddedKey, transition.Link = []byte(device), &korvelv1.GetLinkResponse{Welcome: []byte("welcome")}
	return f.commitInner(siblings[0], transition)
}

func (f *fixture) linkDevice(device string, siblings ...string) {
	f.requireSuccess(f.requestLink(device, 0))
	f.requireSuccess(f.addDevice(device, siblings...))
}

func (f *fixture) applyRevoke(reporter string, revoke *accountpb.Revoke) *Result {
	return f.applyCommand(reporter, &accountpb.Command{Body: &accountpb.Command_Revoke{Revoke: revoke}})
}

func (f *fixture) revokeDevice(device string) {
	f.requireSuccess(f.applyRevoke("", &accountpb.Revoke{DeviceKey: []byte(device)}))
}

// confirmLeases also confirms the durability, so that only seals and intents delay an acknowledgement.
func (f *fixture) confirmLeases() {
	f.applyCommand("", &accountpb.Command{
		Body: &accountpb.Command_ConfirmDurability{ConfirmDurability: f.getAccount().GetRevocationCount()},
	})
	f.applyCommand("", &accountpb.Command{
		Body: &accountpb.Command_ConfirmLeases{ConfirmLeases: &accountpb.ConfirmLeases{Cursor: math.MaxUint64}},
	})
}

func (f *fixture) uploadKeyPackages(revocationCount uint64, refs ...string) *Result {
	upload := &accountpb.Upload{Upload: fmt.Append(nil, refs), RevocationCount: revocationCount}
	for _, ref := range refs {
		row := &accountpb.KeyPackageRow{
			KeyPackage: []byte(ref), LastResort: strings.HasPrefix(ref, lastResortRef), ExpiryUnixMs: f.unixMs + keyPackageLifetimeMs,
		}
		upload.Entries = append(upload.Entries, &accountpb.Upload_Entry{Ref: []byte(ref), Row: row})
	}
	return f.applyCommand("phone", &accountpb.Command{Body: &accountpb.Command_Upload{Upload: upload}})
}

func (f *fixture) claimKeyPackage(claimID string) *Result {
	claim := &korvelv1.ClaimKeyPackageRequest{User: testUser, ClaimId: []byte(claimID)}
	return f.applyCommand("phone", &accountpb.Command{Body: &accountpb.Command_Claim{Claim: claim}})
}

func buildGroupID(index int) []byte { return fmt.Appendf(nil, "%016d", index) }

func buildJoin(groupIndex int, epoch uint64, ref string, revocationCount uint64) *servicepb.PrepareJoin {
	attempt := &servicepb.JoinAttempt{
		User: testUser, GroupId: buildGroupID(groupIndex), Epoch: epoch, CommitHash: fmt.Append(nil, epoch, ref),
	}
	return &servicepb.PrepareJoin{Attempt: attempt, KeyPackageRef: []byte(ref), RevocationCount: revocationCount}
}

func (f *fixture) prepareJoins(joins ...*servicepb.PrepareJoin) *Result {
	return f.applyCommand("", &accountpb.Command{
		Body: &accountpb.Command_PrepareJoin{PrepareJoin: &servicepb.PrepareJoinRequest{Joins: joins}},
	})
}

func (f *fixture) applyReports(reports ...*servicepb.MembershipReport) {
	f.applyCommand("", &accountpb.Command{Body: &accountpb.Command_Reports{Reports: &servicepb.MembershipReports{Reports: reports}}})
}

func buildReport(groupIndex int, state korvelv1.Membership_State, revocationCount, sequence uint64) *servicepb.MembershipReport {
	membership := &korvelv1.Membership{
		GroupId: buildGroupID(groupIndex), State: state, RevocationCount: revocationCount, Sequence: sequence,
	}
	return &servicepb.MembershipReport{User: testUser, Membership: membership}
}

// joinGroup completes a join at sequence 1. An empty ref stands for a creation.
func (f *fixture) joinGroup(groupIndex int, ref string) {
	f.Helper()
	join := buildJoin(groupIndex, 0, ref, f.getAccount().RevocationCount)
	f.requireSuccess(f.prepareJoins(join))
	report := buildReport(groupIndex, korvelv1.Membership_MEMBER, join.RevocationCount, 1)
	report.ClosedAttempt = join.Attempt
	f.applyReports(report)
}

func (f *fixture) advanceDays(dayCount int64) {
	for f.unixMs += dayCount * dayMs; HasExpiredRows(f.store, f.unixMs); {
		f.applyCommand("", &accountpb.Command{Body: &accountpb.Command_ExpireRows{ExpireRows: &accountpb.ExpireRows{}}})
	}
}

var testLayout = shard.Layout{AccountShardCount: 1, GroupShardCount: 4}
