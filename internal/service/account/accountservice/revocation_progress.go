package accountservice

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The values of the label "stage", in the order in which a revocation reaches them.
var stageNames = [...]string{"enforced", "acknowledged", "done"}

// stageDoneAfterAbsence replaces the last stage if the user had no connected device at some time.
const stageDoneAfterAbsence = "done_after_absence"

// presenceDelay is how long the gateways may take to report their sessions to a new leader.
const presenceDelay = 5 * time.Second

func newStageHistogram() *prometheus.HistogramVec {
	histogram := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "korvel_revocation_stage_seconds", Help: "Time from the report of a revocation to each stage.",
		Buckets: []float64{0.1, 0.25, 0.5, 1, 2.5, 5, 10, 20, 30, 60, 120, 300, 900, 3600},
	}, []string{"stage"})
	for _, stage := range append(stageNames[:], stageDoneAfterAbsence) {
		histogram.WithLabelValues(stage) // Without an initial zero, increase() misses the first sample.
	}
	return histogram
}

func countStages(status *korvelv1.RevocationStatus) int {
	switch {
	case status.Done:
		return 3
	case status.Acknowledged:
		return 2
	case status.Enforced:
		return 1
	}
	return 0
}

// revocationProgress is what one leader has seen of an account's revocations. Only metrics use it.
type revocationProgress struct {
	mutex       sync.Mutex
	state       *accountpb.Account
	revocations map[uint64]*observedRevocation // by revocation count
}

type observedRevocation struct {
	reportTime, firstSeenTime time.Time
	stageCount                int
	// onlineTime is that of the latest sample of presence, or zero if the user was then offline. It starts at
	// the report, so that a change of leader hides no late revocation.
	onlineTime     time.Time
	onlineDuration time.Duration
	wasOffline     bool
}

// observeAccount adds the stages that the revocations have reached since the first call that listed them.
func (p *revocationProgress) observeAccount(state *accountpb.Account, now time.Time, stages *prometheus.HistogramVec) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.revocations == nil {
		p.revocations = map[uint64]*observedRevocation{}
	}
	for _, status := range state.Revocations {
		if p.revocations[status.RevocationCount] == nil && !status.Done {
			reportTime := time.UnixMilli(status.ReportedUnixMs)
			p.revocations[status.RevocationCount] = &observedRevocation{
				reportTime: reportTime, stageCount: countStages(status),
				firstSeenTime: time.Now(), onlineTime: time.Now().Add(-max(0, now.Sub(reportTime))),
			}
		}
	}
	for count, observed := range p.revocations {
		stageCount := len(stageNames) // The account lists every revocation that is not done.
		index := slices.IndexFunc(state.Revocations, func(status *korvelv1.RevocationStatus) bool { return status.RevocationCount == count })
		if index >= 0 {
			stageCount = countStages(state.Revocations[index])
		}
		for ; observed.stageCount < stageCount; observed.stageCount++ {
			stage := stageNames[observed.stageCount]
			if observed.stageCount == len(stageNames)-1 && observed.wasOffline {
				stage = stageDoneAfterAbsence
			}
			stages.WithLabelValues(stage).Observe(max(0, now.Sub(observed.reportTime).Seconds()))
		}
		if stageCount == len(stageNames) {
			delete(p.revocations, count)
		}
	}
	p.state = state
}

// samplePresence returns the latest state, and the longest time for which a pending revocation has had a connected device.
// That time counts the intervals between two successive samples that both found one.
func (p *revocationProgress) samplePresence(isOnline bool) (_ *accountpb.Account, onlineDuration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	for _, observed := range p.revocations {
		if !isOnline {
			if now.Sub(observed.firstSeenTime) >= presenceDelay {
				observed.onlineTime, observed.wasOffline = time.Time{}, true
			}
			continue
		}
		if !observed.onlineTime.IsZero() {
			observed.onlineDuration += now.Sub(observed.onlineTime)
		}
		observed.onlineTime, onlineDuration = now, max(onlineDuration, observed.onlineDuration)
	}
	return p.state, onlineDuration
}
