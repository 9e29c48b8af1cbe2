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
		if actual := summarizePoll(test.statuses).hasWitness(); actual != test.expected {
			t.Errorf("%s: hasWitness is %t, expected %t", name, actual, test.expected)
		}
	}
}
