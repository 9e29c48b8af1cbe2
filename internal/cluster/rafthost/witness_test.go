package rafthost

import "testing"

func TestWitnessRule(t *testing.T) {
	three := Membership{Version: 1, Voters: []ReplicaID{1, 2, 3}}
	four, shrunk := Membership{Version: 2, Voters: []ReplicaID{1, 2, 3, 4}}, Membership{Version: 3, Voters: three.Voters}
	restarted := func(id ReplicaID, membership Membership, pending ...Membership) ReplicaStatus {
		return ReplicaStatus{ID: id, Trust: TrustVerified, NeedsWitness: true, Membership: membership, PendingMemberships: pending}
	}
	running := func(id ReplicaID, membership Membership) ReplicaStatus {
		return ReplicaStatus{ID: id, Trust: TrustVerified, Membership: membership}
	}
	knowsCopy := restarted(1, three)
	knowsCopy.Epochs = verificationEpochs{2: 1}
	for name, test := range map[string]struct {
		statuses []ReplicaStatus
		expected bool
	}{
		"no answer":             {[]ReplicaStatus{restarted(1, three)}, false},
		"running voter":         {[]ReplicaStatus{restarted(1, three), running(2, three)}, true},
		"restarted voter":       {[]ReplicaStatus{restarted(1, three), restarted(2, three)}, false},
		"superseded voter":      {[]ReplicaStatus{knowsCopy, running(2, three)}, false},
		"all voters":            {[]ReplicaStatus{restarted(1, three), restarted(2, three), {ID: 3, Trust: TrustUnverified}}, true},
		"stale third voter":     {[]ReplicaStatus{restarted(1, three), restarted(2, three), {ID: 3, Trust: TrustStale}}, false},
		"half of four voters":   {[]ReplicaStatus{restarted(1, four), running(4, four)}, false},
		"removed voter":         {[]ReplicaStatus{restarted(1, four), restarted(2, shrunk), running(4, four)}, false},
		"pending removal":       {[]ReplicaStatus{restarted(1, four), restarted(2, four, shrunk), running(4, four)}, false},
		"three of four running": {[]ReplicaStatus{restarted(1, four), restarted(2, four), running(4, four)}, true},
	} {
		if actual := summarizePoll(test.statuses).hasWitness(nil); actual != test.expected {
			t.Errorf("%s: hasWitness is %t, expected %t", name, actual, test.expected)
		}
	}
}

// Replica 1 has an old disk. Replica 2 answers from a former machine, which lacks what its successor has acknowledged.
func TestSupersededCopyDoesNotVouchForADisk(t *testing.T) {
	membership := Membership{Version: 1, Voters: []ReplicaID{1, 2, 3}}
	for successorEpoch, expected := range map[uint64]bool{1: false, 2: true} {
		poll := summarizePoll([]ReplicaStatus{
			{ID: 1, Trust: TrustUnverified, Membership: membership},
			{ID: 2, Trust: TrustVerified, Membership: membership, Epochs: verificationEpochs{2: 1}},
			{ID: 3, Trust: TrustVerified, Membership: membership, Epochs: verificationEpochs{2: successorEpoch}},
		})
		if actual := poll.needsArchive(); actual != expected {
			t.Errorf("with epoch %d, needsArchive is %t, expected %t", successorEpoch, actual, expected)
		}
	}
}

func TestMessagesCarryAllEpochsAndExposeSupersededCopies(t *testing.T) {
	runWithRebootedReplica(t, func(r *replica) {
		r.finishPoll(peerPoll{hasNewEpoch: true, membership: r.membership, epochs: verificationEpochs{1: 5}})
		encodeEpochs := func(epochs verificationEpochs) []byte {
			sender := &replica{membership: r.membership}
			sender.record.Epochs = epochs
			return sender.appendEpochs(nil, r.record.ID)
		}
		if !r.acceptEpochs(encodeEpochs(verificationEpochs{3: 2}), 2) || r.acceptEpochs(encodeEpochs(verificationEpochs{3: 1}), 3) {
			t.Error("expected to accept replica 2, and then to refuse the copy of replica 3 that it knows to be superseded")
		}
		r.acceptEpochs(encodeEpochs(verificationEpochs{1: 6}), 2)
		if r.record.Trust != TrustUnverified {
			t.Errorf("the replica is %s after a later epoch of its own, expected unverified", r.record.Trust)
		}
	})
}
