package model

// poll summarizes the answers of a starting machine and its peers, as summarizePoll does in package rafthost.
type poll struct {
	machines   []int
	known      epochs
	best, term uint8
	// voterSets has the newest applied membership, and then the later ones in the logs.
	voterSets []uint8
	// answered is the bit set of the replicas, and required that of the voters in any set.
	answered, required uint8
}

// summarizeAnswers returns false if one of machines has a stale disk.
func (t *transitions) summarizeAnswers(s *state, p *poll) bool {
	applied := s.machines[p.machines[0]].applied
	for _, j := range p.machines {
		m := &s.machines[j]
		if m.mode == stale {
			return false
		}
		applied, p.known = s.selectLatest(applied, m.applied), mergeEpochs(p.known, m.epochs)
	}
	p.voterSets, p.required = append(p.voterSets, s.entries[applied].voters), s.entries[applied].voters
	for _, j := range p.machines {
		last := s.entries[s.machines[j].tip]
		if last.change != applied && last.priorChange == applied && t.hasRule(pendingMemberships) {
			p.voterSets, p.required = append(p.voterSets, last.voters), p.required|last.voters
		}
	}
	for _, j := range p.machines {
		if m := &s.machines[j]; getReplicas(j)&p.required != 0 {
			p.answered, p.best, p.term = p.answered|getReplicas(j), s.selectLatest(p.best, m.tip, m.floor), max(p.term, m.term)
		}
	}
	return true
}

// findIntact returns two bit sets of replicas.
func (t *transitions) findIntact(s *state, p *poll, known epochs) (intact, runningIntact uint8) {
	for index, j := range p.machines {
		isSuperseded := s.isSuperseded(j, known) && (index == 0 || t.hasRule(supersededAnswer))
		if m := &s.machines[j]; m.mode != unmarked && !isSuperseded {
			if intact |= getReplicas(j); m.mode == running {
				runningIntact |= getReplicas(j)
			}
		}
	}
	return intact, runningIntact
}

func (t *transitions) matchesArchive(s *state, p *poll) bool {
	return !t.isArchiveDown && (s.getRank(p.best) >= s.getRank(s.head) || !t.hasRule(headComparison))
}

// startReplica starts the marked or unmarked machine i, given the answers of peers.
func (t *transitions) startReplica(s *state, i int, peers []int) {
	p := &poll{machines: append(append(make([]int, 0, replicaCount), i), peers...), voterSets: make([]uint8, 0, replicaCount+1)}
	switch {
	case !t.summarizeAnswers(s, p), t.isArchiveDown && !t.hasRule(peersSuffice):
	case s.machines[i].mode == marked && !s.isSuperseded(i, p.known):
		if t.hasWitness(s, p, false) || !s.isSuperseded(i, s.archivedEpochs) && t.hasWitness(s, p, true) {
			next := *s
			next.machines[i].mode, next.machines[i].epochs = running, p.known
			t.visit(next, step{"start-by-mark", i, peers}, 0)
		}
	case p.required&getReplicas(i) != 0 && (p.answered == p.required || !t.hasRule(allVoters)):
		t.verifyDisk(*s, p, peers)
	}
}

func (t *transitions) hasWitness(s *state, p *poll, usesArchive bool) bool {
	known := p.known
	if p.answered == p.required || !t.hasRule(markWitness) {
		return true
	} else if usesArchive {
		known = mergeEpochs(known, s.archivedEpochs)
	}
	intact, runningIntact := t.findIntact(s, p, known)
	for _, voters := range p.voterSets {
		isCurrent := runningIntact&voters != 0 || usesArchive && t.matchesArchive(s, p)
		if !isCurrent || !isQuorum(intact, voters) {
			return false
		}
	}
	return true
}

// isExcluded reports whether the scenario forbids a verification with machine i, whose replica runs on another machine.
func (t *transitions) isExcluded(s *state, i int) bool {
	twin := i ^ replicaCount
	return !t.copiesRunningNodes && twin < len(s.machines) && s.machines[twin].mode == running
}

func (t *transitions) verifyDisk(s state, p *poll, peers []int) {
	i, known, term, name := p.machines[0], p.known, p.term, "verify-by-peers"
	intact, _ := t.findIntact(&s, p, known)
	needsArchive := false
	for _, voters := range p.voterSets {
		needsArchive = needsArchive || isQuorum(^intact, voters) || !isQuorum(intact, voters) && t.hasRule(intactQuorum)
	}
	for _, j := range p.machines {
		if t.isExcluded(&s, j) {
			return
		}
	}
	if needsArchive && !t.matchesArchive(&s, p) {
		return
	} else if needsArchive {
		name, known = "verify-by-archive", mergeEpochs(known, s.archivedEpochs)
	}
	if t.bounds.copies+t.bounds.recoveries > 0 { // Otherwise an epoch has no effect.
		known = raiseEpoch(known, i)
	}
	if needsArchive {
		if startTerm := t.createStartChunk(&s, known, term); t.hasRule(startNumberInTerm) {
			term = startTerm
		}
	}
	for _, j := range peers {
		s.machines[j].epochs[i%replicaCount] = known[i%replicaCount]
	}
	m := &s.machines[i]
	if m.mode, m.epochs = running, known; t.hasRule(termRaise) {
		m.term = term + 1
	}
	if t.hasRule(voteFloor) && p.best != m.tip {
		m.floor = p.best
	}
	t.visit(s, step{name, i, peers}, 0)
}

// createStartChunk returns the first term of the start number that follows the archive's and that of term.
func (t *transitions) createStartChunk(s *state, known epochs, term uint8) uint8 {
	s.archivedTerm = (max(s.archivedTerm, term)/termsPerStart + 1) * termsPerStart
	if t.hasRule(archivedEpochs) {
		s.archivedEpochs = known
	}
	return s.archivedTerm
}
