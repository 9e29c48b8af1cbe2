package check

import (
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/sim/history"
)

// buildIncidentHistory is buildValidHistory with user 0 as a background user of an incident.
func buildIncidentHistory() *history.History {
	h := buildValidHistory()
	user := &history.IncidentUser{KeepsDevice: true, LastPending: 200, Done: 400}
	h.Revocations, h.Incidents = nil, []*history.Incident{{Reported: 100, Done: 300, Users: []*history.IncidentUser{user}}}
	h.Devices[memberDevice].IsOnline = true
	return h
}

func TestIncidentChecks(t *testing.T) {
	type H = history.History
	keepStaleLeaf := func(h *H) { h.Logs[0].Leaves, h.Incidents[0].Users[0].Done = h.Logs[0].Leaves[:2], 0 }
	keepOfflineLeaf := func(h *H) {
		keepStaleLeaf(h)
		h.Devices[memberDevice].IsOnline = false
	}
	// recoverAtRefresh makes the sibling a recovered device, which reports the messages up to lastSequence as a gap.
	recoverAtRefresh := func(h *H, lastSequence uint64) {
		h.Devices[siblingDevice].Recovered = 260
		h.Streams[0].Gaps, h.Streams[0].Runs = []*history.Span{{First: 3, Last: lastSequence}}, nil
	}
	for name, test := range map[string]struct {
		mutate func(*H)
		// detail is empty if no violation is expected.
		detail string
	}{
		"refresh":             {func(*H) {}, ""},
		"eviction":            {evictUser, ""},
		"offline group":       {keepOfflineLeaf, ""},
		"online group":        {keepStaleLeaf, "still has a stale leaf"},
		"user done and stale": {func(h *H) { keepOfflineLeaf(h); h.Incidents[0].Users[0].Done = 400 }, "still has a stale leaf"},
		"job done early":      {func(h *H) { h.Incidents[0].Done = 240 }, "done was reported before the refresh"},
		"user done early":     {func(h *H) { h.Incidents[0].Users[0].Done = 240 }, "done was reported before the refresh"},
		"late":                {func(h *H) { h.Incidents[0].Users[0].LastPending = 61 * second }, "not done after"},
		"gap before the recovery": {func(h *H) {
			recoverAtRefresh(h, 3)
			h.Streams[0].Runs = []*history.Span{{First: 5, Last: 5, Count: 1}}
		}, ""},
		"loss before the recovery": {func(h *H) {
			recoverAtRefresh(h, 3)
			h.Streams[0].Gaps, h.Streams[0].Runs = nil, []*history.Span{{First: 5, Last: 5, Count: 1}}
		}, "neither the message at sequence 3"},
		"join after Recover has returned": {func(h *H) {
			recoverAtRefresh(h, 3)
			h.Devices[siblingDevice].Recovered = 15
		}, "readable messages, the first at 3"},
		"gap after the recovery":  {func(h *H) { recoverAtRefresh(h, 5) }, "readable messages, the first at 5"},
		"loss after the recovery": {func(h *H) { recoverAtRefresh(h, 3) }, "neither the message at sequence 5"},
	} {
		h := buildIncidentHistory()
		test.mutate(h)
		violations := checkHistory(t, h).Violations
		isFound := slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Detail, test.detail) })
		if isFound != (test.detail != "") {
			t.Errorf("%s: violations = %v, expected %q", name, violations, test.detail)
		}
	}
}
