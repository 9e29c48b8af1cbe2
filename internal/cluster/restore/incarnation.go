package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// incarnationPeriod bounds the wait of a resume. The 28 bits of an incarnation count such periods until 2068.
const incarnationPeriod = 5 * time.Second

// maxRandomIncrement makes two recoveries with a late clock collide once in 65,536 times. It uses up to 4 days of numbers.
const maxRandomIncrement = 1 << 16

var incarnationOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// chooseIncarnation returns an incarnation above highestKnown that is at least the number of the present period, and
// the end of that period. No shard opens before then. So a later resume chooses a higher incarnation, even if no data
// and no ledger of this one remains. A clock that is behind highestKnown cannot tell such resumes apart, so the
// increment is then random. If the later one is lower, a device's receipt fences it.
func chooseIncarnation(highestKnown uint64, now time.Time) (incarnation uint64, openTime time.Time, _ error) {
	elapsed := max(0, now.Sub(incarnationOrigin))
	incarnation = uint64(elapsed / incarnationPeriod)
	if incarnation <= highestKnown {
		incarnation = highestKnown + 1 + rand.Uint64N(maxRandomIncrement)
	}
	if limit := korvelv1.GetIncarnation(math.MaxUint64); incarnation >= limit {
		return 0, time.Time{}, fmt.Errorf("the time %s gives incarnation %d, expected less than %d; check this machine's clock",
			now.Format(time.RFC3339), incarnation, limit)
	}
	return incarnation, now.Add(incarnationPeriod - elapsed%incarnationPeriod), nil
}

// errOutdatedInspection means that another run has lifted a fence since the inspection, or may have.
var errOutdatedInspection = errors.New("the shards must be inspected again")

// waitForUnusedPeriod waits and returns errOutdatedInspection if highestKnown is the number of the present period.
// Interrupted runs would otherwise raise the incarnation faster than the clock. It waits until the middle of the next
// period, also if that has begun, because a run that is still active lifts its fences at the start.
func (r *resumption) waitForUnusedPeriod(ctx context.Context, highestKnown uint64) error {
	elapsed := r.ReadTime().Sub(incarnationOrigin)
	remaining := time.Duration(highestKnown)*incarnationPeriod + incarnationPeriod*3/2 - elapsed
	if elapsed < 0 || highestKnown > uint64(elapsed/incarnationPeriod) || remaining <= 0 {
		return nil
	}
	r.printProgress("Waiting, because another run has just started incarnation %d", highestKnown)
	shard.SleepContext(ctx, remaining)
	return cmp.Or(ctx.Err(), errOutdatedInspection)
}

// claimShard precedes every step that changes a rolled-back shard. The run of an earlier incarnation has then either
// lifted the fence, which gives errOutdatedInspection, or can no longer do so.
func (r *resumption) claimShard(ctx context.Context, id shard.ID) error {
	command := &ledgerpb.Command{Body: &ledgerpb.Command_ClaimIncarnation{ClaimIncarnation: r.incarnation}}
	status, err := r.controlLedger(ctx, id, command)
	if err == nil && status.RollbackCause == "" {
		return errOutdatedInspection
	}
	return err
}
