// Package plan expands a workload into users, groups and scheduled operations. The result depends
// only on the workload and its seed, so every worker computes the same plan and takes its share.
package plan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Plan is the population of a workload. Users, devices and groups are identified by index.
// Revoked users come first: Revocations[i] belongs to Users[i].
type Plan struct {
	Workload    *workload.Workload
	Users       []User
	Revocations []Revocation
	// Groups starts with HotGroupCount hot groups.
	Groups        []Group
	HotGroupCount int
	DeviceCount   int
}

// User owns the devices from FirstDevice, of which the first OnlineCount carry background traffic.
// A revoked user has none of those, and its first device is the stolen one.
type User struct {
	FirstDevice, DeviceCount, OnlineCount int
	GroupCount                            int
}

// Group is an outer group as it is at the start of the measured phase.
type Group struct {
	// Members[0] is the owner, who creates the group, is never removed or revoked, and is online
	// if any member is.
	Members []int32
	// FillerIndexes lists, in ascending order, the Members who commit a path during set-up.
	FillerIndexes []int
}

// Revocation is the loss of one device.
type Revocation struct {
	*workload.Revocation
	Block, User int
	ReportAt    time.Duration
	Groups      []int
}

// Build returns the plan of the validated workload w.
func Build(w *workload.Workload) *Plan {
	p := &Plan{Workload: w}
	for block := range w.Revocations {
		table := &w.Revocations[block]
		for index := range table.UserCount {
			reportAt := table.At.Duration + time.Duration(index)*table.Interval.Duration
			p.Revocations = append(p.Revocations, Revocation{Revocation: table, Block: block, User: len(p.Revocations), ReportAt: reportAt})
		}
	}
	random := p.NewRandom("population", 0)
	p.addUsers(random)
	p.addHotGroups(random)
	for firstUser := 0; firstUser < len(p.Users); firstUser += w.Population.OrganizationSize {
		p.addOrganizationGroups(random, firstUser)
		if firstUser == 0 {
			p.addRevokedMembers(random)
		}
	}
	for index := range p.Groups {
		p.assignRoles(random, &p.Groups[index])
	}
	return p
}

// IsRevoked reports whether user loses a device.
func (p *Plan) IsRevoked(user int) bool { return user < len(p.Revocations) }

// GetOrdinaryUsers returns the range [first, end) of the unrevoked users in user's organization.
func (p *Plan) GetOrdinaryUsers(user int) (first, end int) {
	size := p.Workload.Population.OrganizationSize
	first = user / size * size
	return max(first, len(p.Revocations)), min(first+size, len(p.Users))
}

func (p *Plan) isOnline(user int32) bool { return p.Users[user].OnlineCount > 0 }

func (p *Plan) addUsers(random *rand.Rand) {
	population := p.Workload.Population
	deviceCounts := newWeightedChoice(len(population.DevicesPerUser), func(i int) float64 { return population.DevicesPerUser[i].Weight })
	for index := range population.UserCount {
		user := User{FirstDevice: p.DeviceCount}
		if p.IsRevoked(index) {
			user.DeviceCount = p.Revocations[index].DeviceCount
		} else {
			user.DeviceCount = population.DevicesPerUser[deviceCounts.drawIndex(random)].Count
			for range user.DeviceCount {
				if random.Float64() < population.OnlineFraction {
					user.OnlineCount++
				}
			}
		}
		p.Users = append(p.Users, user)
		p.DeviceCount += user.DeviceCount
	}
}

func (p *Plan) addGroup(random *rand.Rand, firstUser, size int) int {
	first, end := p.GetOrdinaryUsers(firstUser)
	members := drawDistinct(random, first, end, min(size, end-first))
	p.Groups = append(p.Groups, Group{Members: members})
	return len(members)
}

// addHotGroups leaves room for the revoked users. A group that they alone would fill grows.
func (p *Plan) addHotGroups(random *rand.Rand) {
	for _, hot := range p.Workload.HotGroups {
		for range hot.Count {
			p.addGroup(random, 0, max(hot.Size-len(p.Revocations), 1))
			members := p.Groups[len(p.Groups)-1].Members
			first, end := p.GetOrdinaryUsers(0)
			for user := first; user < end && !slices.ContainsFunc(members, p.isOnline); user++ {
				if p.isOnline(int32(user)) {
					members[0] = int32(user)
				}
			}
		}
	}
	p.HotGroupCount = len(p.Groups)
}

func (p *Plan) addOrganizationGroups(random *rand.Rand, firstUser int) {
	population := p.Workload.Population
	bands := newWeightedChoice(len(population.GroupSizes), func(i int) float64 { return population.GroupSizes[i].Weight })
	minGroupCount := 0
	for _, revocation := range p.Workload.Revocations {
		minGroupCount = max(minGroupCount, revocation.GroupCount)
	}
	first, end := p.GetOrdinaryUsers(firstUser)
	for remaining := int(float64(end-first) * population.GroupsPerUser); remaining > 0 || len(p.Groups) < minGroupCount; {
		remaining -= p.addGroup(random, firstUser, drawLogUniform(random, population.GroupSizes[bands.drawIndex(random)].Range))
	}
}

// addRevokedMembers draws groups without replacement in proportion to size, by sorting on
// exponential keys. Hot groups have key 0 and full groups have an infinite key.
func (p *Plan) addRevokedMembers(random *rand.Rand) {
	sizes, keys, order := make([]float64, len(p.Groups)), make([]float64, len(p.Groups)), make([]int, len(p.Groups))
	for index, group := range p.Groups {
		sizes[index], order[index] = float64(len(group.Members)), index
	}
	for user := range p.Revocations {
		for index := p.HotGroupCount; index < len(keys); index++ {
			keys[index] = random.ExpFloat64() / sizes[index]
			if len(p.Groups[index].Members) >= korvelv1.MaxGroupMembers {
				keys[index] = math.Inf(1)
			}
		}
		slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(keys[a], keys[b]), a-b) })
		revocation := &p.Revocations[user]
		revocation.Groups = slices.Clone(order[:revocation.GroupCount])
		for _, index := range revocation.Groups {
			p.Groups[index].Members = append(p.Groups[index].Members, int32(user))
		}
	}
}

// assignRoles shuffles the leaf order and picks the owner and the fillers. Online members are
// preferred as fillers; being online is independent of leaf position, so the fill stays uniform.
func (p *Plan) assignRoles(random *rand.Rand, group *Group) {
	members := group.Members
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	owner := slices.IndexFunc(members, p.isOnline)
	if owner < 0 {
		owner = slices.IndexFunc(members, func(user int32) bool { return !p.IsRevoked(int(user)) })
	}
	members[0], members[owner] = members[owner], members[0]
	var online, offline []int
	for _, index := range random.Perm(len(members)) {
		user := members[index]
		p.Users[user].GroupCount++
		if p.isOnline(user) {
			online = append(online, index)
		} else {
			offline = append(offline, index)
		}
	}
	fillerCount := int(float64(len(members))*p.Workload.Population.TreeFill + random.Float64())
	group.FillerIndexes = slices.Sorted(slices.Values(append(online, offline...)[:fillerCount]))
}

// SetupCommit is one step in building a group.
type SetupCommit struct {
	Committer  int32
	AddedUsers []int32
	HasPath    bool
}

// ListSetupCommits returns the commits that build g after its creation. Each filler adds the members
// up to and including the next filler. A parent above both a filler and a later batch is also above
// that next filler, so no leaf stays unmerged: the tree has the shape it would have if the fillers
// committed after one bulk add, without the large commits of a blank tree.
func (g *Group) ListSetupCommits() (commits []SetupCommit) {
	committer, hasPath := 0, false
	for _, next := range append(slices.Clip(g.FillerIndexes), len(g.Members)-1) {
		if hasPath || next > committer {
			commits = append(commits, SetupCommit{g.Members[committer], g.Members[committer+1 : next+1], hasPath})
		}
		committer, hasPath = next, true
	}
	return commits
}
