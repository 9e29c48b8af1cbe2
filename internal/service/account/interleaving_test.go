package account

import (
	"bytes"
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var exploreLargeScenarios = flag.Bool("large-interleavings", false, "also explore the scenarios that take minutes")

var (
	addAction           = newJoinAction("add", 0, korvelv1.GetJoinResponse_WELCOME, "single")
	addAgainAction      = newJoinAction("add again", 0, korvelv1.GetJoinResponse_WELCOME, "single")
	addElsewhereAction  = newJoinAction("add to second group", 1, korvelv1.GetJoinResponse_WELCOME, "single")
	addLastResortAction = newJoinAction("add by last resort", 0, korvelv1.GetJoinResponse_WELCOME, lastResortRef)
	rejoinAction        = newJoinAction("stale external commit", 0, korvelv1.GetJoinResponse_EXTERNAL_COMMIT, "")
	createAction        = newJoinAction("stale creation", createdGroup, korvelv1.GetJoinResponse_CREATION, "")
	refreshAction       = newLeafAction("refresh", 0, korvelv1.Membership_MEMBER)
	removeAction        = newLeafAction("remove", 0, korvelv1.Membership_REMOVED)
	evictAction         = newLeafAction("evict", 0, korvelv1.Membership_EVICTED)
	revokeAction        = newRevokeAction("laptop")
	sealAction          = newSealAction(false)
	revokeSecondAction  = newRevokeAction("tablet")
	otherCommitAction   = action{"other member's update", func(m *model) bool {
		m.admitCommit("update", 0, "", &grouppb.MemberChange{User: otherUser, State: korvelv1.Membership_MEMBER})
		return true
	}}
)

func TestInterleavingsKeepPromises(t *testing.T) {
	tier.SkipIfShort(t)
	scenarios := map[string][]action{
		"join and refresh":           {addAction, revokeAction, refreshAction},
		"lost epoch and retry":       {addAction, otherCommitAction, addAgainAction, revokeAction},
		"one package, two groups":    {addAction, addElsewhereAction, revokeAction},
		"removal and reuse":          {addAction, removeAction, addAgainAction},
		"removal and second join":    {addAction, removeAction, addLastResortAction, revokeAction},
		"creation by the thief":      {createAction, revokeAction, newLeafAction("refresh", createdGroup, korvelv1.Membership_MEMBER)},
		"eviction and stale rejoin":  {addAction, revokeAction, evictAction, rejoinAction},
		"seal and join":              {addAction, revokeAction, sealAction, refreshAction},
		"seal and creation":          {createAction, revokeAction, sealAction},
		"seal and second revocation": {addAction, revokeAction, sealAction, refreshAction, revokeSecondAction, sealAction},
		"overlapping revocations":    {addAction, revokeAction, revokeSecondAction, refreshAction, refreshAction},
	}
	if *exploreLargeScenarios {
		scenarios["large: two joins"] = []action{
			addAction, removeAction, addLastResortAction, revokeAction, revokeSecondAction, refreshAction,
		}
		scenarios["large: two groups"] = []action{
			addAction, addElsewhereAction, removeAction, addAgainAction, revokeAction, refreshAction,
		}
		scenarios["large: eviction"] = []action{
			addAction, otherCommitAction, revokeAction, evictAction, rejoinAction, refreshAction,
		}
	}
	for name, actions := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			search := newExploration(actions)
			if err := search.visitState(newModel(t)); err != nil {
				t.Fatal(err)
			}
			requireEqual(t, "a state used every action", search.hasUsedAllActions, true)
			t.Logf("%d states, %d transitions", len(search.visited), search.transitionCount)
		})
	}
}

func TestInterleavingsDetectMissingFence(t *testing.T) {
	initial := newModel(t)
	initial.disableFences = true
	if err := newExploration([]action{addAction, revokeAction}).visitState(initial); err == nil {
		t.Fatal("the exploration found no violation although ResolveJoin fenced nothing")
	}
}

// exploration is an exhaustive depth-first search of the states that actions can lead to.
type exploration struct {
	actions           []action
	visited           map[string]bool
	transitionCount   int
	hasUsedAllActions bool
}

func newExploration(actions []action) *exploration {
	return &exploration{actions: actions, visited: map[string]bool{}}
}

func (e *exploration) visitState(m *model) error {
	e.transitionCount++
	fingerprint := m.computeFingerprint()
	if m.violation != nil || e.visited[fingerprint] {
		return m.violation
	}
	e.visited[fingerprint] = true
	e.hasUsedAllActions = e.hasUsedAllActions || m.usedActions == 1<<len(e.actions)-1
	m.checkStatus()
	m.checkSeals()
	if m.violation != nil {
		return m.violation
	}
	if err := m.cloneModel("resolve all intents and deliver all reports").checkConvergence(); err != nil {
		return err
	}
	for _, next := range e.listSuccessors(m) {
		if err := e.visitState(next); err != nil {
			return err
		}
	}
	return nil
}

func (e *exploration) listSuccessors(m *model) (successors []*model) {
	for index, action := range e.actions {
		if m.usedActions&(1<<index) != 0 {
			continue
		}
		if next := m.cloneModel(action.name); action.run(next) {
			next.usedActions |= 1 << index
			successors = append(successors, next)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.network)) {
		next := m.cloneModel(name)
		m.network[name](next)
		successors = append(successors, next)
	}
	return successors
}

// checkStatus checks P3: every group that has a stale leaf is listed as pending.
func (m *model) checkStatus() {
	for _, status := range m.listStatuses() {
		for index := range modelGroupCount {
			_, member := m.getGroupState(index)
			isStale := member.GetState() == korvelv1.Membership_MEMBER && member.RevocationCount < status.RevocationCount
			isListed := slices.ContainsFunc(status.Pending, func(pending *korvelv1.PendingGroup) bool {
				return bytes.Equal(pending.GroupId, buildGroupID(index))
			})
			if isStale && (status.Done || !isListed) {
				m.reportViolation("P3: group %d has a stale leaf but the status is {%v}", index, status)
			}
		}
	}
}

// checkConvergence checks that a reliable network makes the index equal to the groups' own records,
// and that each revocation then waits for stale leaves only.
func (m *model) checkConvergence() error {
	for _, attempt := range m.listIntents() {
		m.resolveAttempt(attempt)
	}
	for _, name := range slices.Sorted(maps.Keys(m.network)) {
		if strings.HasPrefix(name, "report") {
			m.network[name](m)
		}
	}
	m.confirmLeases()
	m.recordSeal(&accountpb.SealProgress{RevocationCount: m.getAccount().RevocationCount})
	for index := range modelGroupCount {
		_, member := m.getGroupState(index)
		entry := (&transaction{store: m.store, editors: map[string]*editor{}}).editAccount(testUser).getMembership(buildGroupID(index)).GetMembership()
		if entry.GetState() != member.GetState() || entry.GetRevocationCount() != member.GetRevocationCount() {
			m.reportViolation("index entry {%v} differs from the group's row {%v}", entry, member)
		}
	}
	for _, status := range m.getAccount().Revocations {
		staleCount := len(ListStaleLeaves(m.store, testUser, status.RevocationCount))
		if !status.Acknowledged || int(status.PendingCount) != staleCount || status.Done != (staleCount == 0) {
			m.reportViolation("status is {%v} with %d stale leaves", status, staleCount)
		}
	}
	return m.violation
}
