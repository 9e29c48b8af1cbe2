package model

import (
	"slices"
	"strings"
	"testing"
)

func (s step) String() string {
	names := []string{machineNames[s.machine]}
	for _, j := range s.peers {
		names = append(names, machineNames[j])
	}
	return s.name + "(" + strings.Join(names, ",") + ")"
}

// buildInitialState starts with A as the leader, and takes the steps of the scenario's prefix.
func (t *transitions) buildInitialState(test *testing.T) state {
	current := state{entries: [7]entry{{log: 1, term: 1, voters: t.initialVoters}}, remaining: t.bounds}
	for i := range replicaCount {
		if t.initialVoters>>i&1 == 1 || t.bounds.changes > 0 {
			current.machines[i] = machine{mode: running, isLeader: i == 0, term: 1, formerTips: 1}
		}
	}
	for name := range strings.FieldsSeq(t.prefix) {
		previous, isFound := current, false
		t.visit = func(next state, taken step, _ invariant) {
			if !isFound && taken.String() == name {
				current, isFound = next, true
			}
		}
		if t.visitSuccessors(&previous); !isFound {
			test.Fatalf("step %s of the prefix is not enabled", name)
		}
	}
	return current
}

// searchStates returns the number of states, and the shortest trace that violates one of checked.
func searchStates(test *testing.T, s scenario, removed rule, checked invariant) (stateCount int, violated invariant, trace string) {
	type node struct {
		parent int
		taken  step
	}
	t := &transitions{scenario: s, removed: removed}
	queue := []state{t.buildInitialState(test)}
	nodes, seen, current := []node{{}}, map[state]struct{}{queue[0]: {}}, 0
	t.visit = func(next state, taken step, found invariant) {
		for i := 0; i < len(next.machines) && next.remaining.rollbacks == 0; i++ {
			next.machines[i].formerTips = 0 // No step reads it again.
		}
		if _, isSeen := seen[next]; violated != 0 || found&checked == 0 && isSeen {
			return
		} else if next.acknowledged&^next.entries[next.head].log != 0 && removed != acknowledgeAfterPut {
			found |= hasOneChain
		} else if checked&survivesOutage != 0 && isBlockedInOutage(next, removed) {
			found |= survivesOutage
		}
		nodes, queue = append(nodes, node{current, taken}), append(queue, next)
		seen[next], violated = struct{}{}, found&checked
	}
	for ; len(queue) > 0 && violated == 0; current, queue = current+1, queue[1:] {
		t.visitSuccessors(&queue[0])
	}
	var names []string
	for index := len(nodes) - 1; violated != 0 && index != 0; index = nodes[index].parent {
		names = append(names, nodes[index].taken.String())
	}
	slices.Reverse(names)
	return len(nodes), violated, s.prefix + " " + strings.Join(names, " ")
}

// isBlockedInOutage reports whether the three machines cannot reach one committed log without the archive. It exempts
// two disks without a matching mark, a stale disk beside no running process, and a floor that no disk has any longer.
func isBlockedInOutage(start state, removed rule) bool {
	counts, floors, stored := [stale + 1]int{}, uint8(0), uint8(0)
	for _, m := range start.machines {
		counts[m.mode], floors, stored = counts[m.mode]+1, floors|1<<m.floor, stored|start.entries[m.tip].log
	}
	isDone := counts[unmarked]+counts[stale] > 1 || counts[stale] == 1 && counts[running] == 0 || floors&^stored != 0
	seen, t := map[state]bool{}, transitions{removed: removed, isArchiveDown: true}
	t.visit = func(s state, taken step, _ invariant) {
		a, b, c := s.machines[0], s.machines[1], s.machines[2]
		areRunning := a.mode == running && b.mode == running && c.mode == running
		if isDone = isDone || taken.name == "commit" && areRunning && a.tip == b.tip && b.tip == c.tip; !isDone && !seen[s] {
			seen[s] = true
			next := s
			t.visitSuccessors(&next)
		}
	}
	start.remaining = bounds{entries: 2}
	t.visit(start, step{}, 0)
	return !isDone
}
