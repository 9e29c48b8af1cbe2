//go:build faulttest

package simcluster

import (
	"context"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/report"
)

const maxBystanderRevocationMs = 2000

// surgeResult has the durations of the revocations of an organization outside the workload.
type surgeResult struct {
	*Result
	RevocationMs []int64
}

// revokeBystanderDevices reports a theft of a user in 20 groups every 5 s, in an organization of its own.
func revokeBystanderDevices(t *testing.T, s *simulation, cluster *localcluster.Cluster) (durationsMs []int64) {
	const theftCount, groupCount, interval = 3, 20, 5 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	f, startTime := &fixture.Fixture{Cluster: cluster}, time.Now()
	defer f.CloseClients()
	startDevice := func(start fixture.StartFunc, user, name string) *fixture.Device {
		d, err := f.StartDevice(ctx, start, engine.Config{
			User: user, Name: name, SignIn: cluster.BuildSignIn("bystander", user), SelfUpdateInterval: -1, KeyPackageCount: -1,
			Client: f.Dial(transport.Config{DialContext: s.StartPhone(50*time.Millisecond, 0).DialContext}),
		})
		requireSuccess(t, err)
		return d
	}
	phone, colleague := startDevice(engine.Enrol, "kofi", "phone"), startDevice(engine.Enrol, "ama", "phone")
	var laptops []*fixture.Device
	for index := range theftCount {
		laptops = append(laptops, startDevice(phone.LinkSibling, "kofi", "laptop"+strconv.Itoa(index)))
	}
	requireSuccess(t, fixture.RunParallel(ctx, groupCount, func(ctx context.Context, _ int) error {
		_, err := phone.CreateGroupWith(ctx, colleague.User())
		return err
	}))
	for index, laptop := range laptops {
		time.Sleep(time.Until(startTime.Add(time.Duration(2+index) * interval)))
		reportTime := time.Now()
		_, err := phone.Revoke(ctx, laptop.ID())
		requireSuccess(t, err)
		_, err = phone.WatchRevocation(ctx, laptop.ID(), nil)
		requireSuccess(t, err)
		durationsMs = append(durationsMs, time.Since(reportTime).Milliseconds())
	}
	return durationsMs
}

// surgeCase overloads one resource in one way.
type surgeCase struct {
	name      string
	configure func(*Scenario)
}

// Without a surge, the ten organizations use about 70% of the limited resource.
var surgeBottlenecks = []surgeCase{
	{"links", func(s *Scenario) { s.Schedule = []ScheduledFault{{0, 24, []uint32{4, 5, 6}, LimitBandwidth(12, 0)}} }},
	{"processors", func(s *Scenario) { s.DataNodeCores, s.GatewayCores = 0.11, 0.055 }},
}

var surgeCauses = []surgeCase{
	{"control", func(s *Scenario) { s.Workload.Surge = nil }},
	{"messages", func(*Scenario) {}},
	{"commits", func(s *Scenario) {
		surge := s.Workload.Surge
		surge.MessagesPerSecond, surge.CommitsPerSecond = 0, surge.MessagesPerSecond
	}},
	// For each message, one organization refreshes ten times as many groups as the whole of peak.toml does.
	{"revocations", func(s *Scenario) {
		r := &s.Workload.Revocations[0]
		s.Workload.Surge, r.UserCount, r.Interval = nil, 16, convertSeconds(0.9)
	}},
}

// runSurge runs a tenth of surge.toml.
func runSurge(t *testing.T, bottleneck, cause surgeCase) surgeResult {
	return runInBubble(t, func(t *testing.T, directory string) (result surgeResult) {
		w := loadWorkload(t, "../../../workloads/surge.toml", 0.1, 0.1)
		w.Seed += int64(*firstSeed - 1)
		w.Duration, w.Revocations[0].UserCount = convertSeconds(25), 1
		w.Surge.MessagesPerSecond *= 0.1
		scenario := Scenario{Workload: w, runClients: func(s *simulation, cluster *localcluster.Cluster) {
			result.RevocationMs = revokeBystanderDevices(t, s, cluster)
		}}
		bottleneck.configure(&scenario)
		cause.configure(&scenario)
		var err error
		result.Result, err = Run(t.Context(), scenario, directory, os.Stdout)
		requireSuccess(t, err)
		return result
	})
}

func checkSurge(t *testing.T, result surgeResult) {
	others := result.Traffic.OtherOrganizations
	t.Logf("p99 of the others: acknowledgement %.0f ms, delivery %.0f ms; revocations %v ms; %.0f messages and %.0f commits a second",
		others.AckMs.P99, others.DeliveryMs.P99, result.RevocationMs, result.Traffic.MessagesPerSecond, result.Traffic.CommitsPerSecond)
	if len(result.Violations)+len(result.Errors) > 0 || slices.Max(result.RevocationMs) > maxBystanderRevocationMs {
		t.Errorf("violations %v and failed steps %q, expected none and revocations within %d ms",
			result.ViolationCounts, result.Errors, maxBystanderRevocationMs)
	}
}

// TestFaultSurgeOfOneOrganizationDelaysTheOthers compares each surge, from its first second, with a control.
func TestFaultSurgeOfOneOrganizationDelaysTheOthers(t *testing.T) {
	for _, bottleneck := range surgeBottlenecks {
		t.Run(bottleneck.name, func(t *testing.T) {
			t.Parallel()
			latencies := make([]report.Latencies, len(surgeCauses))
			t.Cleanup(func() {
				control := latencies[0]
				for index, l := range latencies {
					if control.AckMs.P99 > 0 && (l.AckMs.P99 > 2*control.AckMs.P99 || l.DeliveryMs.P99 > 2*control.DeliveryMs.P99) {
						t.Errorf("%s: the others had %+v, expected at most twice the p99 of %+v", surgeCauses[index].name, l, control)
					}
				}
			})
			for index, cause := range surgeCauses {
				t.Run(cause.name, func(t *testing.T) {
					if cause.name == "revocations" && *seedCount == 0 {
						t.Skip("this case needs -seeds: no gateway limits refreshes, so its p99 comes close to the limit")
					}
					t.Parallel()
					result := runSurge(t, bottleneck, cause)
					checkSurge(t, result)
					latencies[index] = result.Traffic.OtherOrganizations
				})
			}
		})
	}
}
