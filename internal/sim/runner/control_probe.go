package runner

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/observe"
)

const controlProbeCount = 3

// controlProbes are messages from before the first report. The stolen state must decrypt one, or its failure to
// decrypt later messages proves nothing. The revocation's mutex guards them.
type controlProbes struct {
	// sequences holds, by group, the probes that followed the copy of the stolen state.
	sequences map[uint64]uint64
	// initialSequences holds the probe that preceded the traffic, which theft.initialSecrets decrypts. It counts only
	// if an overload has delayed all others past the report.
	initialSequences map[uint64]uint64
}

// getSequence returns 0 if the group has no probe that counts.
func (p *controlProbes) getSequence(groupKey uint64) uint64 {
	if len(p.sequences) == 0 {
		return p.initialSequences[groupKey]
	}
	return p.sequences[groupKey]
}

// sendInitialControlProbe is called before the traffic starts.
func (r *revocation) sendInitialControlProbe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.worker.Workload.Duration.Duration+operationTimeout)
	defer cancel()
	return r.sendControlProbe(ctx, r.Groups[len(r.Groups)-1], r.controls.initialSequences)
}

// awaitControlProbes returns once all control probes are acknowledged, or at reportTime.
func (r *revocation) awaitControlProbes(ctx context.Context, reportTime time.Time, tasks *sync.WaitGroup) {
	sending, finishSending := context.WithCancel(ctx)
	tasks.Go(func() {
		defer finishSending()
		r.reportError("send control probes", r.sendControlProbes(ctx))
	})
	if r.worker.hasRestore() { // It may lose the earlier probes, and one that follows the report is no control.
		<-sending.Done()
	}
	sleepUntil(sending, reportTime)
}

func (r *revocation) sendControlProbes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.worker.Workload.Duration.Duration+operationTimeout)
	defer cancel()
	var probes errgroup.Group
	for _, group := range r.Groups[max(len(r.Groups)-controlProbeCount, 0):] {
		probes.Go(func() error { return r.sendControlProbe(ctx, group, r.controls.sequences) })
	}
	return probes.Wait()
}

// sendControlProbe adds the probe to sequences if it is acknowledged before the first report.
func (r *revocation) sendControlProbe(ctx context.Context, group int, sequences map[uint64]uint64) error {
	sender, plaintext := r.findConnectedMember(group), observe.BuildPlaintext(probeBytes, 0)
	sequence, err := sender.sendMessage(ctx, repeatingSender{sender}, r.worker.buildGroupID(group), plaintext)
	isReported := isClosed(r.thefts[0].reported)
	if isReported && sender.isStolen && errors.Is(err, engine.ErrRevoked) {
		return nil
	}
	if err == nil && !isReported {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		sequences[uint64(group)] = sequence
	}
	return err
}
