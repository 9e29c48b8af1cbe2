package refresh

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (d *fakeDevice) runRandomStep(random *rand.Rand) {
	index := random.IntN(len(d.groups))
	group := &d.groups[index]
	attempt, isRunning := d.attempts[index]
	switch choice := random.IntN(200); {
	case choice == 0:
		d.revocationCount++
		d.reportAccount(AccountChanged{OwnCount: d.revocationCount})
	case choice == 1:
		d.revocationCount++
		d.reportAccount(AccountChanged{})
	case choice == 2:
		d.closeConnection()
	case choice == 3:
		d.reportTheft()
	case choice < 10:
		d.handleEvent(Resumed{})
	case choice < 15:
		d.advanceTime(time.Duration(random.IntN(1000)) * time.Millisecond)
	case choice < 20:
		d.reportAccount(AccountChanged{UrgentGroups: []GroupID{group.ID}})
	case choice < 30:
		group.HasLeaf = !group.HasLeaf
		d.handleEvent(GroupChanged{*group})
	case choice < 40: // A restore can lower the count.
		group.LeafCount = random.Uint64N(d.revocationCount + 1)
		d.handleEvent(GroupChanged{*group})
	case choice < 42:
		d.handleEvent(ReplacementUploaded{d.revocationCount})
	case choice < 90:
		d.reportAccount(AccountChanged{UnattendedGroups: []GroupID{group.ID}})
	case !isRunning:
	case choice < 140:
		d.handleEvent(RequestSent{group.ID})
	case choice < 160:
		group.LeafCount = attempt.RevocationCount
		d.endAttempt(index, OutcomeChanged, nil)
	case choice < 180:
		d.endAttempt(index, OutcomeConflict, &korvelv1.Conflict{Epoch: random.Uint64N(2)})
	default:
		d.endAttempt(index, Outcome(random.IntN(len(outcomeNames))), nil)
	}
}

func TestEveryLeafIsRefreshedAfterAnyInterleaving(t *testing.T) {
	for seed := range uint64(60) {
		random, d := rand.New(rand.NewPCG(seed, 0)), newFakeDevice(t)
		for range 1 + random.IntN(400) {
			d.addGroup(Group{State: State(random.IntN(3)), MemberCount: 1 << random.IntN(17), HeadSequence: random.Uint64N(3)})
		}
		for range random.IntN(2000) {
			d.runRandomStep(random)
		}
		d.handleEvent(Resumed{})
		d.advanceTime((1 + memberTakeoverFactor) * (d.scheduler.Config.TakeoverTimeout + minTimerInterval))
		for len(d.attempts) > 0 {
			for _, index := range slices.Sorted(maps.Keys(d.attempts)) {
				d.groups[index].LeafCount = d.attempts[index].RevocationCount
				d.endAttempt(index, OutcomeChanged, nil)
			}
		}
		for _, group := range d.groups {
			if group.isStale(d.revocationCount) {
				t.Fatalf("seed %d: group %+v is below revocation count %d", seed, group, d.revocationCount)
			}
		}
		if s := &d.scheduler; s.windows != (windows{}) || s.leaves != nil || s.isBusy() {
			t.Fatalf("seed %d: the idle scheduler holds state: %+v", seed, s)
		}
	}
}
