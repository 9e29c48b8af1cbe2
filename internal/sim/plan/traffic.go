package plan

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// OperationKind is the type of a background operation.
type OperationKind int

// The background operations.
const (
	OperationSend OperationKind = iota
	OperationUpdate
	OperationAdd
	OperationRemove
	OperationReconnect
)

// String returns the operation's name in reports.
func (k OperationKind) String() string {
	return [...]string{"send", "update", "add", "remove", "reconnect"}[k]
}

const (
	// membershipCooldown is how long after an add or a removal its user is not drawn in that group.
	membershipCooldown = 20 * time.Second
	maxDrawCount       = 32
)

// Operation is one scheduled action of a background device.
type Operation struct {
	At           time.Duration
	Kind         OperationKind
	User, Device int
	Group        int
	// Target is the user who is added or removed.
	Target       int
	MessageBytes int
}

// DescribeOperation returns the kind of operation and the class of its group, for counting failures.
func (p *Plan) DescribeOperation(operation Operation) string {
	if operation.Kind == OperationReconnect {
		return operation.Kind.String()
	}
	first, memberCount := p.Organizations[0], len(p.FindGroup(uint64(operation.Group)).Members)
	if operation.Group%len(p.Organizations) == 0 && operation.Group/len(p.Organizations) < first.hotGroupCount {
		return fmt.Sprintf("%v in a hot group of %d members", operation.Kind, memberCount)
	}
	maxMemberCount := 10
	for maxMemberCount < memberCount {
		maxMemberCount *= 10
	}
	return fmt.Sprintf("%v in a group of %d-%d members", operation.Kind, maxMemberCount/10+1, maxMemberCount)
}

type membershipKey struct {
	group int
	user  int32
}

// trafficSource is one Poisson process. A negative group means a Zipf draw for each operation.
type trafficSource struct {
	kind  OperationKind
	group int
	rate  float64
}

// trafficPhase lasts from the end of the previous one until endTime.
type trafficPhase struct {
	sources []trafficSource
	endTime time.Duration
}

// trafficGenerator tracks the membership that the operations drawn so far lead to.
type trafficGenerator struct {
	*Plan
	organization   *Organization
	random         *rand.Rand
	now            time.Duration
	rankedGroups   []int
	ranks          weightedChoice
	onlineUsers    weightedChoice
	changedMembers map[int][]int32
	cooldownEnds   map[membershipKey]time.Duration
}

// GenerateTraffic yields the operations of the measured phase in o, whose groups are built, in time order.
// Only groups with an online member carry traffic.
func (p *Plan) GenerateTraffic(o *Organization) iter.Seq[Operation] {
	return func(yield func(Operation) bool) {
		g := p.newTrafficGenerator(o)
		seconds := 0.0
		for _, phase := range g.listPhases() {
			rates := newWeightedChoice(len(phase.sources), func(i int) float64 { return phase.sources[i].rate })
			for len(phase.sources) > 0 {
				seconds += g.random.ExpFloat64() / rates.getTotal()
				if seconds >= phase.endTime.Seconds() {
					break
				}
				g.now = time.Duration(seconds * float64(time.Second))
				if !yield(g.drawOperation(phase.sources[rates.drawIndex(g.random)])) {
					return
				}
			}
			seconds = phase.endTime.Seconds()
		}
	}
}

func (g *trafficGenerator) listPhases() []trafficPhase {
	w, sources := g.Workload, g.listSources()
	if w.Surge == nil || g.organization.Index < len(g.Organizations)-1 || len(g.ranks) == 0 {
		return []trafficPhase{{sources, w.Duration.Duration}}
	}
	surgeSources := slices.DeleteFunc(
		[]trafficSource{{OperationSend, -1, w.Surge.MessagesPerSecond}, {OperationUpdate, -1, w.Surge.CommitsPerSecond}},
		func(s trafficSource) bool { return s.rate == 0 })
	return []trafficPhase{
		{sources, min(w.Surge.At.Duration, w.Duration.Duration)}, {slices.Concat(sources, surgeSources), w.Duration.Duration},
	}
}

func (p *Plan) newTrafficGenerator(o *Organization) *trafficGenerator {
	g := &trafficGenerator{
		Plan: p, organization: o, random: p.NewRandom("traffic", o.Index),
		changedMembers: map[int][]int32{}, cooldownEnds: map[membershipKey]time.Duration{},
	}
	for _, index := range g.random.Perm(len(o.Groups)) {
		if group := &o.Groups[index]; index >= o.hotGroupCount && p.isOnline(group.Members[0]) {
			g.rankedGroups = append(g.rankedGroups, group.ID)
		}
	}
	g.ranks = newWeightedChoice(len(g.rankedGroups), func(rank int) float64 { return p.computeZipfWeight(o, rank) })
	g.onlineUsers = newWeightedChoice(o.endUser-o.firstUser, func(offset int) float64 { return float64(p.Users[o.firstUser+offset].OnlineCount) })
	return g
}

func (g *trafficGenerator) listSources() []trafficSource {
	o, traffic, mix := g.organization, g.Workload.Traffic, g.Workload.Traffic.CommitMix
	if o.onlineDeviceCount == 0 {
		return nil
	}
	sources := []trafficSource{
		{OperationReconnect, 0, traffic.ReconnectsPerSecond * (float64(o.onlineDeviceCount) / float64(g.OnlineDeviceCount))},
		{OperationSend, -1, traffic.MessagesPerSecond * o.trafficFraction},
	}
	if traffic.CommitsPerSecond > 0 {
		scale := traffic.CommitsPerSecond * o.trafficFraction / (mix.Update + mix.Add + mix.Remove)
		sources = append(sources, trafficSource{OperationUpdate, -1, mix.Update * scale},
			trafficSource{OperationAdd, -1, mix.Add * scale}, trafficSource{OperationRemove, -1, mix.Remove * scale})
	}
	hotGroups := o.Groups[:o.hotGroupCount]
	for _, hot := range g.Workload.HotGroups {
		for range min(hot.Count, len(hotGroups)) {
			group := hotGroups[0].ID
			sources = append(sources, trafficSource{OperationSend, group, hot.MessagesPerSecond}, trafficSource{OperationUpdate, group, hot.CommitsPerSecond})
			hotGroups = hotGroups[1:]
		}
	}
	return slices.DeleteFunc(sources, func(s trafficSource) bool { return s.rate == 0 || s.group < 0 && len(g.ranks) == 0 })
}

// drawOperation draws again while the group has no user to add or remove, and then falls back to an update.
func (g *trafficGenerator) drawOperation(source trafficSource) Operation {
	operation := Operation{At: g.now, Kind: source.kind, Group: source.group}
	for drawCount := 1; source.group < 0; drawCount++ {
		operation.Group = g.rankedGroups[g.ranks.drawIndex(g.random)]
		if drawCount == maxDrawCount {
			operation.Kind = OperationUpdate
		}
		if g.drawTarget(&operation) {
			break
		}
	}
	if source.kind == OperationReconnect {
		operation.User = g.organization.firstUser + g.onlineUsers.drawIndex(g.random)
	} else {
		operation.User = int(g.drawSender(operation.Group))
	}
	user := g.Users[operation.User]
	operation.Device = user.FirstDevice + g.random.IntN(user.OnlineCount)
	if source.kind == OperationSend {
		operation.MessageBytes = drawLogUniform(g.random, g.Workload.Traffic.MessageBytes)
	}
	return operation
}

func (g *trafficGenerator) getMembers(group int) []int32 {
	if members, ok := g.changedMembers[group]; ok {
		return members
	}
	return g.FindGroup(uint64(group)).Members
}

func (g *trafficGenerator) isInCooldown(group int, user int32) bool {
	return g.now < g.cooldownEnds[membershipKey{group, user}]
}

// drawTarget completes an add or a removal, and reports whether the operation is possible.
func (g *trafficGenerator) drawTarget(operation *Operation) bool {
	members := g.getMembers(operation.Group)
	var target int32
	switch operation.Kind {
	case OperationAdd:
		first, end := g.organization.firstUser, g.organization.endUser
		target = int32(first + g.random.IntN(end-first))
		if len(members) >= korvelv1.MaxGroupMembers || slices.Contains(members, target) {
			return false
		}
		members = append(slices.Clip(members), target)
	case OperationRemove:
		index := g.random.IntN(len(members))
		if target = members[index]; len(members) <= 2 || index == 0 || g.IsRevoked(int(target)) {
			return false
		}
		members = slices.Concat(members[:index], members[index+1:])
	default:
		return true
	}
	if g.isInCooldown(operation.Group, target) || g.Users[target].LostCount > 0 {
		return false
	}
	operation.Target = int(target)
	g.changedMembers[operation.Group] = members
	g.cooldownEnds[membershipKey{operation.Group, target}] = g.now + membershipCooldown
	return true
}

func (g *trafficGenerator) drawSender(group int) int32 {
	members := g.getMembers(group)
	for range maxDrawCount {
		if user := members[g.random.IntN(len(members))]; g.isOnline(user) && !g.isInCooldown(group, user) {
			return user
		}
	}
	return members[0]
}
