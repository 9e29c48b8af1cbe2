// Package plan expands a workload into users, groups and scheduled operations. The result depends
// only on the workload and its seed, and each organization has random generators of its own, so a
// worker expands only the organizations of its users.
package plan

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Plan is the population of a workload. Users and devices are identified by index.
// Revoked users come first: Revocations[i] belongs to Users[i].
type Plan struct {
	Workload    *workload.Workload
	Users       []User
	Revocations []Revocation
	// IncidentUsers lists the background users of the incident, in random order. Those without a device come first.
	IncidentUsers                  []int32
	Organizations                  []*Organization
	DeviceCount, OnlineDeviceCount int
	// firstRandom draws the users and then the groups of the first organization.
	firstRandom *rand.Rand
}

// Organization is a range of users and their groups. The first has the revoked users.
type Organization struct {
	// Groups is nil until BuildGroups. It starts with the hot groups, if there are any.
	Groups []Group

	// Index is the position in Plan.Organizations.
	Index int
	// The users who are not revoked are [firstUser, endUser).
	firstUser, endUser                              int
	onlineDeviceCount, hotGroupCount, minGroupCount int
	// The group of local Zipf rank r, from 0, has the global rank (r + rankOffset) * rankStride.
	rankOffset, rankStride float64
	trafficFraction        float64
}

// FormatName returns the name of the organization in the service. The first, which the help desk
// belongs to, is the default organization.
func (o *Organization) FormatName() string {
	if o.Index == 0 {
		return korvelv1.DefaultOrganization
	}
	return fmt.Sprint("organization-", o.Index)
}

// User owns the devices from FirstDevice, of which the first OnlineCount carry background traffic.
// A revoked user has none of those, and its first device is the stolen one.
type User struct {
	FirstDevice, DeviceCount, OnlineCount int
	// LostCount is the number of the user's last devices that the incident revokes. They are offline.
	LostCount int
	// GroupCount is set by BuildGroups.
	GroupCount int
}

// Group is an outer group as it is at the start of the measured phase.
type Group struct {
	// ID is unique in the plan. That of the first hot group is 0.
	ID int
	// Members[0] is the owner, who creates the group, is never removed, keeps a device, and is online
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
	// Groups holds group IDs, and is set by BuildGroups.
	Groups []int
}

// New returns the plan of the validated workload w, without groups.
func New(w *workload.Workload) *Plan {
	p := &Plan{Workload: w}
	for block := range w.Revocations {
		table := &w.Revocations[block]
		for index := range table.UserCount {
			reportAt := table.At.Duration + time.Duration(index)*table.Interval.Duration
			p.Revocations = append(p.Revocations, Revocation{Revocation: table, Block: block, User: len(p.Revocations), ReportAt: reportAt})
		}
	}
	for first, size := 0, w.Population.OrganizationSize; first < w.Population.UserCount; first += size {
		p.Organizations = append(p.Organizations, &Organization{
			Index: len(p.Organizations), firstUser: max(first, len(p.Revocations)), endUser: min(first+size, w.Population.UserCount),
		})
	}
	for _, revocation := range w.Revocations {
		p.Organizations[0].minGroupCount = max(p.Organizations[0].minGroupCount, revocation.GroupCount)
	}
	p.firstRandom = p.NewRandom("population", 0)
	p.addUsers(p.firstRandom)
	p.assignTraffic()
	return p
}

// BuildGroups draws the groups of o, unless it has them.
func (p *Plan) BuildGroups(o *Organization) {
	if o.Groups != nil {
		return
	}
	o.Groups = []Group{}
	random := p.firstRandom
	if o.Index == 0 {
		p.addHotGroups(random, o)
		p.addOrdinaryGroups(random, o)
		p.addRevokedMembers(random, o)
	} else {
		random = p.NewRandom("population", o.Index)
		p.addOrdinaryGroups(random, o)
	}
	for index := range o.Groups {
		p.assignRoles(random, &o.Groups[index])
	}
}

// FindGroup returns nil if no group that has been built has id.
func (p *Plan) FindGroup(id uint64) *Group {
	count := uint64(len(p.Organizations))
	if groups := p.Organizations[id%count].Groups; id/count < uint64(len(groups)) {
		return &groups[id/count]
	}
	return nil
}

// IsRevoked reports whether user loses a device.
func (p *Plan) IsRevoked(user int) bool { return user < len(p.Revocations) }

// GetOrganization returns the organization of user.
func (p *Plan) GetOrganization(user int) *Organization {
	return p.Organizations[user/p.Workload.Population.OrganizationSize]
}

func (p *Plan) isOnline(user int32) bool { return p.Users[user].OnlineCount > 0 }

func (p *Plan) addUsers(random *rand.Rand) {
	population := p.Workload.Population
	deviceCounts := newWeightedChoice(len(population.DevicesPerUser), func(i int) float64 { return population.DevicesPerUser[i].Weight })
	losses := p.drawIncidentUsers()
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
		if loss, isAffected := losses[int32(index)]; isAffected {
			loss.applyTo(&user)
		}
		p.Users = append(p.Users, user)
		p.DeviceCount += user.DeviceCount
		p.OnlineDeviceCount += user.OnlineCount
		p.GetOrganization(index).onlineDeviceCount += user.OnlineCount
	}
}

// addGroup returns the members of the new group.
func (p *Plan) addGroup(random *rand.Rand, o *Organization, size int) []int32 {
	members := drawDistinct(random, o.firstUser, o.endUser, min(size, o.endUser-o.firstUser))
	for !slices.ContainsFunc(members, p.keepsDevice) { // Otherwise no session could read the log.
		members[0] = int32(o.firstUser + random.IntN(o.endUser-o.firstUser))
	}
	o.Groups = append(o.Groups, Group{ID: len(o.Groups)*len(p.Organizations) + o.Index, Members: members})
	return members
}

// countOrdinaryMembers leaves room for the revoked users. A group that they alone would fill grows.
func (p *Plan) countOrdinaryMembers(hot workload.HotGroups) int {
	return max(hot.Size-len(p.Revocations), 1)
}

func (p *Plan) addHotGroups(random *rand.Rand, o *Organization) {
	for _, hot := range p.Workload.HotGroups {
		for range hot.Count {
			members := p.addGroup(random, o, p.countOrdinaryMembers(hot))
			for user := o.firstUser; user < o.endUser && !slices.ContainsFunc(members, p.isOnline); user++ {
				if p.isOnline(int32(user)) {
					members[0] = int32(user)
				}
			}
		}
	}
	o.hotGroupCount = len(o.Groups)
}

func (p *Plan) newSizeGenerator(random *rand.Rand) func() int {
	sizes := p.Workload.Population.GroupSizes
	bands := newWeightedChoice(len(sizes), func(i int) float64 { return sizes[i].Weight })
	return func() int { return drawLogUniform(random, sizes[bands.drawIndex(random)].Range) }
}

func (p *Plan) addOrdinaryGroups(random *rand.Rand, o *Organization) {
	drawSize := p.newSizeGenerator(random)
	for remaining := int(float64(o.endUser-o.firstUser) * p.Workload.Population.GroupsPerUser); remaining > 0 || len(o.Groups) < o.minGroupCount; {
		remaining -= len(p.addGroup(random, o, drawSize()))
	}
}

// addRevokedMembers draws groups without replacement in proportion to size, by taking the smallest
// of exponential keys. Hot groups have key 0 and full groups have an infinite key.
func (p *Plan) addRevokedMembers(random *rand.Rand, o *Organization) {
	sizes, keys := make([]float64, len(o.Groups)), make([]float64, len(o.Groups))
	for index, group := range o.Groups {
		sizes[index] = float64(len(group.Members))
	}
	for user := range p.Revocations {
		for index := o.hotGroupCount; index < len(keys); index++ {
			keys[index] = random.ExpFloat64() / sizes[index]
			if len(o.Groups[index].Members) >= korvelv1.MaxGroupMembers {
				keys[index] = math.Inf(1)
			}
		}
		revocation := &p.Revocations[user]
		for _, index := range selectSmallest(keys, revocation.GroupCount) {
			group := &o.Groups[index]
			group.Members, revocation.Groups = append(group.Members, int32(user)), append(revocation.Groups, group.ID)
		}
	}
}

// selectSmallest returns the indexes of the count smallest keys, in ascending order of key and index.
func selectSmallest(keys []float64, count int) (indexes []int) {
	trimIndexes := func() {
		slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(cmp.Compare(keys[a], keys[b]), a-b) })
		indexes = indexes[:count]
	}
	limit := math.Inf(1)
	for index, key := range keys {
		if key > limit {
			continue
		}
		if indexes = append(indexes, index); len(indexes) == 2*count {
			trimIndexes()
			limit = keys[indexes[count-1]]
		}
	}
	trimIndexes()
	return indexes
}

// assignRoles shuffles the leaf order and picks the owner and the fillers. Online members are
// preferred as fillers; being online is independent of leaf position, so the fill stays uniform.
func (p *Plan) assignRoles(random *rand.Rand, group *Group) {
	members := group.Members
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	owner := slices.IndexFunc(members, p.isOnline)
	if owner < 0 {
		owner = slices.IndexFunc(members, func(user int32) bool { return !p.IsRevoked(int(user)) && p.keepsDevice(user) })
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
