package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// ControlFunc calls Control for one shard. As a Source, it reads the entries in that shard's state.
type ControlFunc func(context.Context, *ledgerpb.Command) (*ledgerpb.Status, error)

// String implements Source.
func (ControlFunc) String() string { return "the shard" }

// ReadLedger implements Source.
func (control ControlFunc) ReadLedger(ctx context.Context, request *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error) {
	status, err := control(ctx, &ledgerpb.Command{Read: request})
	return status.GetLedger(), err
}

// ReplayPlan is the comparison of a fenced shard with the copies of its ledger.
type ReplayPlan struct {
	// Status is from before the replay.
	*ledgerpb.Status
	// HasBranches means that of two ledgers, each has an entry that the other lacks.
	HasBranches bool

	id      shard.ID
	control ControlFunc
	related []Copy
	// extensions are the related copies with entries that the shard lacks.
	extensions []comparison
}

// PlanReplay returns a plan without copies. Only ReplayEntries changes the shard.
func PlanReplay(ctx context.Context, id shard.ID, control ControlFunc) (*ReplayPlan, error) {
	status, err := control(ctx, &ledgerpb.Command{Read: newHeadRequest(id)})
	return &ReplayPlan{Status: status, id: id, control: control}, err
}

// AddCopy takes the copies in descending order of position. It ignores one that shares no history with the shard.
func (p *ReplayPlan) AddCopy(ctx context.Context, found Copy) (isRelated bool, _ error) {
	own := p.Ledger.Head
	result, err := compareLedgers(ctx, p.id, Copy{p.control, own}, found, func(*ledgerpb.Entry) error { return nil })
	if err != nil {
		return false, fmt.Errorf("compare the ledger with %s: %w", found, err)
	}
	// Empty data has no origin, and all data of release 0.2.0 has the same.
	hasOtherOrigin := own.Position != 0 && !hasSameOrigin(own, found.Head)
	if !result.hasCommonEntry && (hasOtherOrigin || result.isBranch && own.OriginUnixMs <= upgradedOrigin) {
		return false, nil
	}
	p.related = append(p.related, found)
	if result.isPrefix || hasCovered(own, found.Head.LastIndex) {
		return true, nil
	}
	isBranch := result.isBranch
	for _, newer := range p.extensions {
		isIncluded, err := newer.hasLastEntry(ctx, p.id, found.Head)
		if err != nil || !isIncluded && newer.missingIndex == 0 && hasCovered(newer.Head, found.Head.LastIndex) {
			return true, err
		}
		isBranch = isBranch || !isIncluded
	}
	p.extensions, p.HasBranches = append(p.extensions, result), p.HasBranches || isBranch
	// A copy that was never trimmed supplies the entries that have expired in the others.
	slices.SortStableFunc(p.extensions, func(a, b comparison) int { return cmp.Compare(a.missingIndex, b.missingIndex) })
	return true, nil
}

// HasMissingEntries reports whether a copy follows entries that have expired everywhere, or that a resume has lost.
func (p *ReplayPlan) HasMissingEntries() bool {
	var availableIndex uint64
	for _, extension := range p.extensions {
		if extension.followsLoss || extension.missingIndex > availableIndex {
			return true
		}
		availableIndex = max(availableIndex, extension.Head.LastIndex)
	}
	return p.State.HasLostEntries
}

// ReplayEntries applies every entry of the copies that the shard lacks. followsLoss is recorded first, because the
// replay can hide the loss from the next plan.
func (p *ReplayPlan) ReplayEntries(ctx context.Context, followsLoss bool) (entryCount int, err error) {
	r := &replay{control: p.control, id: p.id, head: p.Ledger.Head}
	if followsLoss {
		err = r.executeMerge(ctx, &ledgerpb.Merge{FollowsLoss: true})
	}
	for index := 0; err == nil && index < len(p.extensions); index++ {
		err = r.replayCopy(ctx, p.extensions[index].Copy)
	}
	return r.entryCount, err
}

// BuildAdvance returns the fields of an Advance that describe the copies.
func (p *ReplayPlan) BuildAdvance() *ledgerpb.Advance {
	advance := &ledgerpb.Advance{
		// A forced recovery also applies ticks that were never committed.
		HasBranched:      p.HasBranches || p.RollbackCause == string(shard.CauseUnsafeRecovery),
		CoveredPositions: []uint64{p.State.Position}, UsesArchive: true,
	}
	for _, found := range p.related {
		advance.CoveredPositions = mergeCoveredPositions(advance.CoveredPositions, found.Head.CoveredPositions, []uint64{found.Head.Position})
	}
	return advance
}
