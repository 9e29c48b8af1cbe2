//go:build faulttest

package simcluster

import (
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/check"
	"korvel.example/korvel/internal/sim/report"
)

// TestFaultRevocationsInEachRoundTripBlockSends covers the limit on a sender's wait in a sealed group. Each seal
// arrives before the commit that ends the previous one.
func TestFaultRevocationsInEachRoundTripBlockSends(t *testing.T) {
	for name, roundTrip := range map[string]time.Duration{"fault": time.Second, "control": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			stream := revocationStream{roundTrip: roundTrip, interval: 500 * time.Millisecond, callKind: "send"}
			stream.checkDurations(t, maxSealedSendMs*time.Millisecond)
		})
	}
}

// TestFaultRevocationsBlockSendsThatCannotBeWrapped has one of the reasons in docs/seals.md.
func TestFaultRevocationsBlockSendsThatCannotBeWrapped(t *testing.T) {
	for name, roundTrip := range map[string]time.Duration{"fault": time.Second, "control": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			stream := revocationStream{roundTrip: roundTrip, interval: 500 * time.Millisecond, callKind: "send", hasOlderSDK: true}
			stream.checkDurations(t, maxSealedSendMs*time.Millisecond)
		})
	}
}

// runLoneRefresh has one phone upload 1.3 MB of commits. It fails for a violation of any promise but P3's bound.
func runLoneRefresh(t *testing.T, phoneMbitPerSecond float64, schedule ...ScheduledFault) report.Revocation {
	w := loadWorkload(t, "testdata/lone-phone.toml", 1, 1)
	w.Revocations[0].SiblingMbitPerSecond = phoneMbitPerSecond
	// The final status is read after the measured phase, so that lasts three uploads longer.
	w.Duration.Duration += convertSeconds(3 * 1.3 * 8 / phoneMbitPerSecond).Duration
	result := runScenario(t, Scenario{Workload: w, Schedule: schedule})
	for _, violation := range result.Violations {
		if !strings.HasSuffix(violation.Detail, "with a sibling online and a quorum") {
			t.Fatalf("violation: %v", violation)
		}
	}
	revocation := result.Revocations[0]
	if len(result.Errors) > 0 || revocation.DoneMs == nil || revocation.VerifiedGroupCount != revocation.GroupCount {
		t.Fatalf("errors %q and revocation %+v, expected every group refreshed", result.Errors, revocation)
	}
	t.Logf("sealed in %.0f ms, done in %.0f ms", *revocation.SealedMs, *revocation.DoneMs)
	return revocation
}

func checkRefreshBound(t *testing.T, revocation report.Revocation) {
	if duration := time.Duration(*revocation.DoneMs) * time.Millisecond; duration > check.RefreshBound {
		t.Errorf("the refresh took %v, expected at most %v", duration, check.RefreshBound)
	}
}

// TestFaultCommitsExceedThePhonesUplink covers P3. The groups are sealed meanwhile.
func TestFaultCommitsExceedThePhonesUplink(t *testing.T) {
	const maxSealedMs = 3000
	for name, mbitPerSecond := range map[string]float64{"fault": 0.15, "control": 8} {
		t.Run(name, func(t *testing.T) {
			revocation := runLoneRefresh(t, mbitPerSecond)
			if *revocation.SealedMs > maxSealedMs {
				t.Fatalf("the seal took %.0f ms, expected at most %d", *revocation.SealedMs, maxSealedMs)
			}
			checkRefreshBound(t, revocation)
		})
	}
}

// TestFaultCommitsExceedTheNodesLinks covers P3. Each node must send about 6 MB, and is limited for 70 s. The
// control of TestFaultCommitsExceedThePhonesUplink is the same run without that limit.
func TestFaultCommitsExceedTheNodesLinks(t *testing.T) {
	checkRefreshBound(t, runLoneRefresh(t, 8, ScheduledFault{1, 71, []uint32{1, 2, 3}, LimitBandwidth(0.6, 0)}))
}

// TestFaultThiefsCommitIsSentUnabridged covers the goal of 50 MB for a theft among 8,000 devices. The thief omits the
// signature of the abridged form, and adds it after a refusal. In the control it does not commit.
func TestFaultThiefsCommitIsSentUnabridged(t *testing.T) {
	const memberCount, maxAddedBytesPerDevice = 400, 50_000_000 / 8000
	bytesPerDevice := map[string]int64{}
	for _, name := range []string{"control", "fault"} {
		t.Run(name, func(t *testing.T) {
			w := loadWorkload(t, "../../../workloads/large-group.toml", memberCount/10_000.0, 1)
			w.Duration, w.Population.TreeFill, w.Revocations = convertSeconds(12), 0, w.Revocations[:1]
			w.HotGroups[0].Size, w.HotGroups[0].CommitsPerSecond = memberCount, 0
			if name == "control" {
				w.Revocations[0].StolenDeviceActions = nil
			}
			result := runScenario(t, Scenario{Workload: w})
			if len(result.Violations)+len(result.Errors) > 0 {
				t.Fatalf("violations %v and failed steps %q, expected none", result.ViolationCounts, result.Errors)
			}
			for _, node := range result.Nodes {
				bytesPerDevice[name] += node.SentBytes / int64(result.Population.ConnectionCount)
			}
			if addedBytes := bytesPerDevice[name] - bytesPerDevice["control"]; addedBytes > maxAddedBytesPerDevice {
				t.Errorf("the commit added %d bytes for each device, expected at most %d", addedBytes, maxAddedBytesPerDevice)
			}
		})
	}
}
