package model

import (
	"flag"
	"strings"
	"testing"

	"korvel.example/korvel/internal/test/tier"
)

var omittedStepCount = flag.Int("omit-steps", 0, "number of steps at the end of each prefix that the search chooses instead")

type invariant uint8

const (
	keepsConfirmed    invariant = 1 << iota // every answer comes from a log with all committed entries
	keepsAcknowledged                       // the same for the entries that were reported as archived
	hasOneChain                             // the archive contains every acknowledged entry
	revealsLoss                             // a log that lacks a committed entry rejects its receipt
	hasOneLeader                            // no other leader has had the term of one that answers
	survivesOutage                          // see isBlockedInOutage
	keepsArchived     = keepsAcknowledged | hasOneChain | revealsLoss | hasOneLeader
	keepsAll          = keepsConfirmed | keepsArchived
)

func (set invariant) String() string {
	var names []string
	for bit, name := range []string{"confirmed", "acknowledged", "one-chain", "visible-loss", "one-leader", "outage"} {
		if set>>bit&1 == 1 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

type rule string

const (
	markComparison      rule = "compare the runtime mark with the disk"
	allVoters           rule = "without a mark, hear all voters"
	pendingMemberships  rule = "also use the memberships that are pending in the logs"
	intactQuorum        rule = "half of the voters cannot replace the archive"
	voteFloor           rule = "vote only for a log as recent as the answers"
	termRaise           rule = "take a term above the answers"
	peersSuffice        rule = "a single restart needs no archive"
	markWitness         rule = "a matching mark needs a witness"
	peerEpochs          rule = "refuse a superseded copy"
	supersededAnswer    rule = "a superseded copy is not intact"
	headComparison      rule = "the best log must contain the head"
	archivedEpochs      rule = "a start chunk has the epochs"
	startNumberInTerm   rule = "a term has the start number"
	epochsWithTerm      rule = "Raft messages carry all epochs"
	conditionalPut      rule = "a chunk is created if absent, and extends the head"
	startChunkDeposes   rule = "a start chunk deposes earlier leaders"
	acknowledgeAfterPut rule = "acknowledge only after the write"
	receiptNonce        rule = "a receipt covers the leader's nonce"
	recoverFromHead     rule = "a recovery continues the head"
	chainOwner          rule = "only the replicas of the last recovery write"
)

type bounds struct{ entries, changes, stops, rollbacks, copies, recoveries, archiveRollbacks uint8 }

const threeVoters, fourVoters = 0b0111, 0b1111

type scenario struct {
	name          string
	expected      invariant
	initialVoters uint8
	bounds        bounds
	// prefix lists the steps that precede the search. They count towards bounds.
	prefix             string
	copiesRunningNodes bool
	// shrinksToTwo allows the removal of a working voter from three, as in a move with a replication factor of 2.
	shrinksToTwo bool
	// neededRules each have a counterexample in the scenario.
	neededRules []rule
	// limit is an invariant that the rules do not keep in the scenario.
	limit invariant
}

const moveTwoNodes = "crash(A) crash(B) copy(A) copy(B)"

var scenarios = []scenario{
	{
		name: "outage", expected: keepsAll | survivesOutage, initialVoters: threeVoters,
		bounds: bounds{entries: 1, stops: 2, rollbacks: 1}, neededRules: []rule{peersSuffice},
	},
	{
		name: "one old disk", expected: keepsAll, initialVoters: threeVoters, bounds: bounds{entries: 2, rollbacks: 1},
		neededRules: []rule{markComparison, allVoters, voteFloor, termRaise, conditionalPut},
	},
	{
		name: "one running copy", expected: keepsAll, initialVoters: threeVoters, bounds: bounds{entries: 2, copies: 1},
		copiesRunningNodes: true, neededRules: []rule{peerEpochs},
	},
	{
		name: "two moved nodes", expected: keepsArchived, initialVoters: threeVoters,
		bounds: bounds{entries: 2, stops: 2, copies: 2}, prefix: moveTwoNodes, neededRules: []rule{markWitness, archivedEpochs},
	},
	{
		name: "a copy and an old disk", expected: keepsArchived, initialVoters: threeVoters,
		bounds: bounds{entries: 2, rollbacks: 1, copies: 1}, prefix: "copy(A) verify-by-peers(A',B,C) elect(B,A')",
		copiesRunningNodes: true, neededRules: []rule{supersededAnswer},
	},
	{
		name: "a copy of the leader and an old disk", expected: keepsArchived, initialVoters: threeVoters,
		bounds: bounds{entries: 2, rollbacks: 1, copies: 1}, prefix: "copy(A) append(A) commit(A,B)",
		copiesRunningNodes: true, neededRules: []rule{startChunkDeposes},
	},
	{
		name: "two old disks", expected: keepsArchived, initialVoters: threeVoters,
		bounds: bounds{entries: 2, rollbacks: 2}, prefix: "append(A) commit(A,B)",
		neededRules: []rule{headComparison, acknowledgeAfterPut}, limit: keepsConfirmed,
	},
	{
		name: "a reboot and two old disks", expected: keepsArchived, initialVoters: threeVoters,
		bounds: bounds{entries: 2, stops: 1, rollbacks: 2}, prefix: "reboot(A) verify-by-peers(A,B,C) elect(A,B)",
		neededRules: []rule{startNumberInTerm},
	},
	{
		name: "three old disks and a recovery", expected: keepsArchived, initialVoters: threeVoters,
		bounds: bounds{entries: 2, rollbacks: 3, recoveries: 1}, prefix: "append(A) commit(A,B) archive(A)",
		neededRules: []rule{recoverFromHead},
	},
	{
		name: "a recovery beside a running majority", expected: hasOneChain, initialVoters: threeVoters,
		bounds: bounds{entries: 3, copies: 2, recoveries: 1}, prefix: "copy(A) copy(B) recover(A',B')",
		copiesRunningNodes: true, neededRules: []rule{chainOwner},
	},
	{
		name: "two running copies", expected: keepsArchived &^ keepsAcknowledged, initialVoters: threeVoters,
		bounds: bounds{entries: 3, copies: 2}, prefix: "copy(A) copy(B) verify-by-archive(A',C,B') elect(B,A')",
		copiesRunningNodes: true, neededRules: []rule{epochsWithTerm},
	},
	{
		name: "a superseded majority", expected: keepsArchived &^ keepsAcknowledged, initialVoters: threeVoters,
		bounds: bounds{entries: 1, copies: 2}, copiesRunningNodes: true, limit: keepsAcknowledged,
	},
	{
		name: "an old archive and old disks", expected: revealsLoss, initialVoters: threeVoters,
		bounds:      bounds{entries: 2, stops: 2, rollbacks: 2, archiveRollbacks: 1},
		prefix:      "reboot(A) reboot(B) verify-by-archive(A,B,C) verify-by-peers(B,A,C) elect(A,B) commit(A,B)",
		neededRules: []rule{receiptNonce}, limit: keepsAcknowledged,
	},
	{
		name: "two moved nodes beside a removed voter", expected: keepsArchived, initialVoters: fourVoters,
		bounds:      bounds{entries: 4, changes: 1, stops: 2, copies: 2},
		prefix:      "elect(C,A,B) commit(C,A,B) change(C,D) commit(C,A,B) " + moveTwoNodes,
		neededRules: []rule{pendingMemberships},
	},
	{
		name: "an added voter and an old disk", expected: keepsAll, initialVoters: threeVoters,
		bounds: bounds{entries: 3, changes: 2, rollbacks: 1}, prefix: "change(A,D) commit(A,B) change(A,C)",
	},
	{
		name: "an added voter and two old disks", expected: keepsArchived, initialVoters: threeVoters,
		bounds: bounds{entries: 2, changes: 1, rollbacks: 2}, prefix: "change(A,D) commit(A,B)",
	},
	{
		name: "two remaining voters and an old disk", expected: keepsArchived, initialVoters: threeVoters,
		bounds: bounds{entries: 3, changes: 1, rollbacks: 1}, prefix: "change(A,B) commit(A,B)", shrinksToTwo: true,
		neededRules: []rule{intactQuorum}, limit: keepsConfirmed,
	},
	{
		name: "a moved node and an added voter", expected: keepsAll, initialVoters: threeVoters,
		bounds: bounds{entries: 3, changes: 2, stops: 1, copies: 1}, prefix: "crash(B) copy(B)",
	},
}

func TestRulesKeepTheInvariants(t *testing.T) {
	tier.SkipIfShort(t)
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			steps := strings.Fields(s.prefix)
			s.prefix = strings.Join(steps[:max(0, len(steps)-*omittedStepCount)], " ")
			stateCount, violated, trace := searchStates(t, s, "", s.expected)
			if t.Log(stateCount, "states"); violated != 0 {
				t.Errorf("the rules violate %s: %s", violated, trace)
			}
		})
	}
}

func TestEachRuleAndLimitHasACounterexample(t *testing.T) {
	requireViolation := func(name string, s scenario, removed rule, checked invariant) {
		t.Run(s.name+"/"+name, func(t *testing.T) {
			t.Parallel()
			stateCount, violated, trace := searchStates(t, s, removed, checked)
			if t.Logf("%d states; violates %s: %s", stateCount, violated, trace); violated == 0 {
				t.Errorf("no trace violates %s", checked)
			}
		})
	}
	for _, s := range scenarios {
		for _, removed := range s.neededRules {
			requireViolation(string(removed), s, removed, s.expected)
		}
		if s.limit != 0 {
			requireViolation("limit", s, "", s.limit)
		}
	}
}
