package fanout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestIndexMatchesMapAndReusesBlocks(t *testing.T) {
	const groupCount = 40
	index := membershipIndex{groupSlots: map[GroupID]uint32{}, usersByName: map[string]*user{}}
	for number := range groupCount {
		index.addGroup(GroupID{byte(number)}, 0)
	}
	type membership struct {
		group *group
		user  *user
	}
	expected, random := map[membership]bool{}, rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		number := random.IntN(groupCount)
		g, u := index.findGroup(GroupID{byte(number)}), index.getOrAddUser(fmt.Sprint(random.IntN(number+1)))
		if random.IntN(2) == 0 {
			index.addMember(g, u, 1)
			expected[membership{g, u}] = true
		} else if expected[membership{g, u}] {
			index.removeMember(g, u)
			delete(expected, membership{g, u})
		}
		for _, other := range index.usersByName {
			isMember := expected[membership{g, other}]
			if isMember != (index.findMember(g, other) != nil) || isMember != slices.Contains(other.groupSlots, g.slot) {
				t.Fatalf("the membership of user %s in group %d is not %t", other.name, number, isMember)
			}
		}
	}
	if arenaSize := len(index.members.members); index.membershipCount != len(expected) || arenaSize > groupCount*groupCount {
		t.Errorf("the arena has size %d for %d memberships, expected %d", arenaSize, index.membershipCount, len(expected))
	}
}
