package rafthost

import (
	"errors"
	"fmt"
)

// A node's replicas share one volume. On an old copy of it, a shard that has been idle since still matches the archive.
// If that shard started, the right volumes would lack its new entries. So a shard without an intact voter starts only
// after the node's other replicas have made their comparisons. See journal/recover-command.md.

var errOtherShardsPending = errors.New("the node's other replicas have yet to be compared with it")

// diskComparison describes the attempts to verify a replica.
type diskComparison struct {
	// startTick is the start of the latest attempt that has finished.
	startTick int
	// passedTick is the end of the first attempt since which only the other replicas have been awaited, or 0.
	passedTick int
}

// volumeError is the errArchiveMismatch of a replica that matches the archive itself.
type volumeError struct{ error }

func (e volumeError) Unwrap() error { return e.error }

// judgeNodeVolume returns nil once each other unverified replica has finished an attempt that began after r had passed.
func (r *replica) judgeNodeVolume() (verdict error) {
	if r.record.Trust != TrustUnverified {
		return nil
	}
	for _, other := range r.host.getReplicas() {
		switch {
		case other == r || other.record.Trust != TrustUnverified || other.isRestoring:
		case errors.Is(other.archiveFailure, errOldDisk):
			return volumeError{fmt.Errorf("fenced (its data is older than the archive, as shard %s shows) %w", other.id, errArchiveMismatch)}
		case r.comparison.passedTick == 0 || other.comparison.startTick <= r.comparison.passedTick:
			verdict = volumeError{errOtherShardsPending}
		}
	}
	return verdict
}

// recordComparison takes the result of pollForVerification.
func (r *replica) recordComparison(startTick int, err error) {
	r.comparison.startTick = startTick
	if _, hasPassed := errors.AsType[volumeError](err); !hasPassed {
		r.comparison.passedTick = 0
	} else if r.comparison.passedTick == 0 {
		r.comparison.passedTick = r.host.loop.tickCount
	}
	isPending := func(err error) bool { return err == nil || errors.Is(err, errOtherShardsPending) }
	if !isPending(err) && isPending(r.archiveFailure) {
		r.logger.Error("the disk cannot be verified", "error", err)
	}
	r.archiveFailure = err
}
