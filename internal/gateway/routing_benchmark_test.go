package gateway

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const routingUserCount, routingGatewayCount = 50_000, 16

// routingPopulation is a quarter of workloads/peak.toml.
type routingPopulation struct {
	members     [][]string
	sessions    [routingGatewayCount]map[string][]*session
	presence    map[string]uint32 // the mask of a user's gateways
	deviceCount int
}

func buildRoutingPopulation() *routingPopulation {
	p, random := &routingPopulation{presence: map[string]uint32{}}, rand.New(rand.NewPCG(5, 6))
	users := make([]string, routingUserCount)
	for index := range users {
		users[index] = fmt.Sprintf("user-%06d@example.com", index)
	}
	for index := range p.sessions {
		p.sessions[index] = map[string][]*session{}
	}
	for ; p.deviceCount < routingUserCount*onlineDevicesPerUser; p.deviceCount++ {
		user, gateway := users[random.IntN(len(users))], random.IntN(routingGatewayCount)
		p.sessions[gateway][user] = append(p.sessions[gateway][user], &session{})
		p.presence[user] |= 1 << gateway
	}
	for membershipCount := 0; membershipCount < routingUserCount*groupsPerDevice; {
		members := make([]string, drawGroupSize(random))
		for index := range members {
			members[index] = users[random.IntN(len(users))]
		}
		slices.Sort(members)
		p.members, membershipCount = append(p.members, slices.Compact(members)), membershipCount+len(members)
	}
	return p
}

// routeFunc takes one event from the leader to the gateways, and returns the sessions found.
type routeFunc func(index int, transmit func(users []string) []string) (sessionCount int)

func (p *routingPopulation) buildGroupRouting(*testing.B) routeFunc {
	var index topicIndex
	var topics [routingGatewayCount]map[groupID]*sessionList
	for gateway := range topics {
		index.addStream(&pushStream{})
		topics[gateway] = map[groupID]*sessionList{}
	}
	sessionTopics := map[*session][]*sessionList{}
	for number, members := range p.members {
		id := buildGroupID(number)
		p.visitPresence(members, func(gateway int, user string) {
			if topics[gateway][id] == nil {
				topics[gateway][id] = &sessionList{}
				index.subscribe(id, index.slots[gateway])
			}
			topic := topics[gateway][id]
			for _, s := range p.sessions[gateway][user] {
				topic.sessions, sessionTopics[s] = append(topic.sessions, s), append(sessionTopics[s], topic)
			}
		})
	}
	return func(number int, transmit func([]string) []string) (sessionCount int) {
		for stream := range index.findStreams(buildGroupID(number)) {
			transmit(nil)
			sessionCount += len(topics[stream.slot][buildGroupID(number)].sessions)
		}
		runtime.KeepAlive(sessionTopics)
		return sessionCount
	}
}

func (p *routingPopulation) visitPresence(members []string, visit func(gateway int, user string)) {
	for _, user := range members {
		for mask := p.presence[user]; mask != 0; mask &= mask - 1 {
			visit(bits.TrailingZeros32(mask), user)
		}
	}
}

func (p *routingPopulation) routeByPresence(listMembers func(int) []string) routeFunc {
	var recipients [routingGatewayCount][]string
	return func(number int, transmit func([]string) []string) (sessionCount int) {
		p.visitPresence(listMembers(number), func(gateway int, user string) { recipients[gateway] = append(recipients[gateway], user) })
		for gateway, users := range recipients {
			if len(users) > 0 {
				for _, user := range transmit(users) {
					sessionCount += len(p.sessions[gateway][user])
				}
				recipients[gateway] = users[:0]
			}
		}
		return sessionCount
	}
}

func (p *routingPopulation) buildMemoryPresenceRouting(*testing.B) routeFunc {
	return p.routeByPresence(func(number int) []string { return p.members[number] })
}

func (p *routingPopulation) buildStoredPresenceRouting(b *testing.B) routeFunc {
	database, err := pebble.Open(b.TempDir(), &pebble.Options{DisableWAL: true, CacheSize: 256 << 20, MemTableSize: 32 << 20})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = database.Close() })
	buildPrefix := func(number int) []byte { return fmt.Appendf(nil, "%016d", number) }
	for number, members := range p.members {
		batch := database.NewBatch()
		for _, user := range members {
			_ = batch.Set(append(buildPrefix(number), user...), make([]byte, 16), nil)
		}
		_ = batch.Commit(pebble.NoSync)
	}
	if err := database.Flush(); err != nil {
		b.Fatal(err)
	}
	return p.routeByPresence(func(number int) (members []string) {
		iterator, _ := database.NewIter(&pebble.IterOptions{LowerBound: buildPrefix(number), UpperBound: buildPrefix(number + 1)})
		defer iterator.Close()
		for iterator.First(); iterator.Valid(); iterator.Next() {
			members = append(members, string(iterator.Key()[16:]))
		}
		return members
	})
}

// BenchmarkRouting compares subscriptions per group with routing by presence per user, from a
// leader's event to the gateways' lists of sessions.
func BenchmarkRouting(b *testing.B) {
	p := buildRoutingPopulation()
	records := []*korvelv1.Record{{Body: make([]byte, benchmarkRecordBytes)}}
	for name, build := range map[string]func(*testing.B) routeFunc{
		"group": p.buildGroupRouting, "presence-memory": p.buildMemoryPresenceRouting, "presence-stored": p.buildStoredPresenceRouting,
	} {
		idleBytes := measureLiveBytes()
		route := build(b)
		stateBytes := measureLiveBytes() - idleBytes
		b.Run(name, func(b *testing.B) {
			random, sessionCount, byteCount := rand.New(rand.NewPCG(7, 8)), 0, 0
			for b.Loop() {
				sessionCount += route(int(float64(len(p.members))*math.Pow(random.Float64(), 1/0.3)), func(users []string) []string {
					var received servicepb.GroupEvent
					encoded := encodeMessage(&servicepb.GroupEvent{Records: records, RemovedUsers: users})
					_ = received.UnmarshalVT(encoded)
					byteCount += len(encoded)
					return received.RemovedUsers
				})
			}
			b.ReportMetric(float64(sessionCount)/float64(b.N), "deliveries/op")
			b.ReportMetric(float64(byteCount)/float64(b.N), "peer-B/op")
			b.ReportMetric(stateBytes/1e3/float64(p.deviceCount), "KB/device")
		})
	}
}

type sessionList struct{ sessions []*session }
