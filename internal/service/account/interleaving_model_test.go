package account

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The model has two existing groups and one that an action may create.
const (
	modelGroupCount = 3
	createdGroup    = 2
	otherUser       = "ama"
)

// model is one global state of a real account shard, a real group shard and the network between.
type model struct {
	*fixture
	groupStore *shard.MemoryStore
	// network holds every message ever sent. Delivery does not remove one, so each is delayed,
	// reordered and duplicated in every possible way.
	network     map[string]func(*model)
	usedActions uint32
	// usedRefs holds the single-use KeyPackages of the applied commits.
	usedRefs  []string
	trace     []string
	violation error
	// disableFences plants a bug: the group answers ResolveJoin without fencing the attempt.
	disableFences bool
}

// action is something that a client does once. It returns false if it is not possible yet.
type action struct {
	name string
	run  func(*model) bool
}

func newModel(tb testing.TB) *model {
	m := &model{fixture: newFixture(tb), groupStore: shard.NewMemoryStore(), network: map[string]func(*model){}}
	m.requireSuccess(m.uploadKeyPackages(0, "single", lastResortRef))
	m.requireSuccess(m.claimKeyPackage("claim"))
	for index := range createdGroup {
		change := &grouppb.MemberChange{
			User: otherUser, State: korvelv1.Membership_MEMBER, JoinKind: korvelv1.GetJoinResponse_CREATION,
		}
		m.applyGroupCommand(buildCommit(index, 0, []byte("creation"), change))
	}
	m.network = map[string]func(*model){"confirm leases": func(m *model) { m.confirmLeases() }}
	return m
}

func (m *model) cloneModel(step string) *model {
	clone := *m
	clone.fixture = &fixture{m.TB, m.store.Clone(), m.unixMs}
	clone.groupStore, clone.network = m.groupStore.Clone(), maps.Clone(m.network)
	clone.usedRefs, clone.trace = slices.Clip(m.usedRefs), append(slices.Clip(m.trace), step)
	return &clone
}

// groupCountersKey is the key of the group shard's outbox counter, which each duplicate advances.
// It is the only row that a clock command writes to an empty shard.
var groupCountersKey = func() (countersKey []byte) {
	store := shard.NewMemoryStore()
	applyToGroupStore(store, &grouppb.Command{Body: &grouppb.Command_Expire{Expire: &grouppb.Expire{Clock: 1}}})
	store.Scan(nil, nil, func(key, _ []byte) bool {
		countersKey = key
		return false
	})
	return countersKey
}()

func (m *model) computeFingerprint() string {
	messages := strings.Join(slices.Sorted(maps.Keys(m.network)), "\n")
	return string(computeDigest([]byte(hashStore(m.store, nil)+hashStore(m.groupStore, groupCountersKey)), fmt.Append(nil, m.usedActions, m.usedRefs, messages)))
}

func applyToGroupStore(store shard.Store, command *grouppb.Command) *group.Result {
	encoded, _ := group.EncodeCommand(command)
	return group.NewMachine(func() int { return 1 << 20 }).Apply(store, encoded).(*group.Result)
}

func (m *model) readGroups(read func(*group.View)) {
	if err := group.ReadSnapshot(m.groupStore, func(view *group.View) error { read(view); return nil }); err != nil {
		m.Fatal(err)
	}
}

// getGroupState returns the group's own record of the user, which the account's index must follow.
func (m *model) getGroupState(groupIndex int) (epoch uint64, member *grouppb.Member) {
	m.readGroups(func(view *group.View) {
		id := group.ID(buildGroupID(groupIndex))
		epoch = view.GetGroup(id).GetEpoch()
		member = view.GetMember(id, testUser)
	})
	return epoch, member
}

// applyGroupCommand applies command and moves the resulting reports to the network.
func (m *model) applyGroupCommand(command *grouppb.Command) {
	reports := applyToGroupStore(m.groupStore, command).Reports
	acknowledgement := &grouppb.AcknowledgeReports{}
	m.readGroups(func(view *group.View) {
		outbox, lastID := view.ReadOutbox(0, 100)
		reports, acknowledgement.OutboxId = append(reports, outbox...), lastID
	})
	applyToGroupStore(m.groupStore, &grouppb.Command{Body: &grouppb.Command_AcknowledgeReports{AcknowledgeReports: acknowledgement}})
	for _, report := range reports {
		entry, attempt := report.Membership, report.ClosedAttempt
		name := fmt.Sprintf("report %s %s at sequence %d closing %s", entry.GetGroupId(), entry.GetState(),
			entry.GetSequence(), attempt.GetCommitHash())
		m.network[name] = func(m *model) { m.applyReports(report) }
	}
}

func buildCommit(groupIndex int, epoch uint64, hash []byte, change *grouppb.MemberChange) *grouppb.Command {
	record := &korvelv1.Record{Kind: korvelv1.Record_COMMIT, Epoch: epoch, User: otherUser}
	if change.JoinKind == korvelv1.GetJoinResponse_CREATION {
		record.Kind = korvelv1.Record_CREATION
	}
	if change.State == korvelv1.Membership_MEMBER && change.JoinKind != korvelv1.GetJoinResponse_WELCOME {
		record.User = change.User
	}
	commit := &grouppb.Commit{Record: record, Next: &grouppb.Epoch{AttemptHash: hash}, Changes: []*grouppb.MemberChange{change}}
	return &grouppb.Command{GroupId: buildGroupID(groupIndex), Body: &grouppb.Command_Commit{Commit: commit}}
}

// admitCommit does what a group's leader does with a valid commit of the current epoch.
func (m *model) admitCommit(name string, groupIndex int, keyPackageRef string, change *grouppb.MemberChange) {
	epoch, _ := m.getGroupState(groupIndex)
	name = fmt.Sprintf("%s at epoch %d", name, epoch)
	commit := buildCommit(groupIndex, epoch, []byte(name), change)
	if change.JoinKind == korvelv1.GetJoinResponse_UNSPECIFIED {
		m.network["commit "+name] = func(m *model) { m.applyGroupCommand(commit) }
		return
	}
	join := buildJoin(groupIndex, epoch, keyPackageRef, change.RevocationCount)
	join.Attempt.CommitHash = []byte(name)
	m.network["prepare "+name] = func(m *model) {
		if m.prepareJoins(join).Err == nil {
			m.network["commit "+name] = func(m *model) { m.deliverJoinCommit(groupIndex, commit, join) }
			m.network["resolve "+name] = func(m *model) { m.resolveAttempt(join.Attempt) }
		}
	}
}

func (m *model) resolveAttempt(attempt *servicepb.JoinAttempt) {
	before := m.groupStore.Clone()
	m.applyGroupCommand(&grouppb.Command{
		Body: &grouppb.Command_Resolve{Resolve: &grouppb.Resolve{Attempts: []*servicepb.JoinAttempt{attempt}}},
	})
	if m.disableFences {
		m.groupStore = before
	}
}

func (m *model) deliverJoinCommit(groupIndex int, commit *grouppb.Command, join *servicepb.PrepareJoin) {
	_, before := m.getGroupState(groupIndex)
	m.applyGroupCommand(commit)
	if _, after := m.getGroupState(groupIndex); len(after.GetJoins()) == len(before.GetJoins()) {
		return
	}
	for _, status := range m.listStatuses() {
		if status.Acknowledged && join.RevocationCount < status.RevocationCount {
			m.reportViolation("P2: a stale leaf entered group %d after the acknowledgement", groupIndex)
		}
	}
	if ref := string(join.KeyPackageRef); slices.Contains(m.usedRefs, ref) {
		m.reportViolation("KeyPackage %s was used twice", ref)
	} else if ref != "" && ref != lastResortRef {
		m.usedRefs = append(m.usedRefs, ref)
	}
}

func (m *model) reportViolation(format string, arguments ...any) {
	m.violation = cmp.Or(m.violation, fmt.Errorf("%s, after:\n%s", fmt.Sprintf(format, arguments...), strings.Join(m.trace, "\n")))
}

func (m *model) listStatuses() (statuses []*korvelv1.RevocationStatus) {
	for _, device := range ListDevices(m.store, testUser) {
		if device.State == korvelv1.Device_REVOKED {
			statuses = append(statuses, m.getStatus(string(device.Key)))
		}
	}
	return statuses
}

// newJoinAction brings in a leaf with the credential from before any revocation.
func newJoinAction(name string, groupIndex int, kind korvelv1.GetJoinResponse_Kind, ref string) action {
	return action{name, func(m *model) bool {
		_, member := m.getGroupState(groupIndex)
		isPossible := member.GetState() != korvelv1.Membership_MEMBER
		if kind == korvelv1.GetJoinResponse_EXTERNAL_COMMIT { // I3
			isPossible = member != nil && member.State != korvelv1.Membership_REMOVED && member.RevocationCount == 0
		}
		m.admitCommit(name, groupIndex, ref, &grouppb.MemberChange{User: testUser, State: korvelv1.Membership_MEMBER, JoinKind: kind})
		return isPossible
	}}
}

// newLeafAction refreshes, removes or evicts the user's leaf.
func newLeafAction(name string, groupIndex int, state korvelv1.Membership_State) action {
	return action{name, func(m *model) bool {
		_, member := m.getGroupState(groupIndex)
		change := &grouppb.MemberChange{User: testUser, State: state, RevocationCount: member.GetRevocationCount()}
		isStale := change.RevocationCount < m.getAccount().RevocationCount
		if state == korvelv1.Membership_MEMBER {
			change.RevocationCount = m.getAccount().RevocationCount
		}
		m.admitCommit(name, groupIndex, "", change)
		return member.GetState() == korvelv1.Membership_MEMBER && (isStale || state == korvelv1.Membership_REMOVED)
	}}
}

func newRevokeAction(device string) action {
	return action{"revoke " + device, func(m *model) bool { m.revokeDevice(device); return true }}
}
