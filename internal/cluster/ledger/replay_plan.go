package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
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
	// UnrelatedSources have a copy that shares no history with the shard.
	UnrelatedSources []Source
	// HasBranches means that of two ledgers, each has an entry that the other lacks.
	HasBranches bool

	control ControlFunc
	// related is the copies of the other sources, and extensions those of them with entries that the shard lacks.
	related    Copies
	extensions []comparison
	// isLastEntryOnNode means that a node's copy has the shard's last entry.
	isLastEntryOnNode bool
}

// PlanReplay changes nothing.
func (c Copies) PlanReplay(ctx context.Context, control ControlFunc) (*ReplayPlan, error) {
	status, err := control(ctx, &ledgerpb.Command{Read: newHeadRequest(c.id)})
	if err != nil {
		return nil, err
	}
	p := &ReplayPlan{Status: status, control: control, related: Copies{id: c.id, archivedHeads: c.archivedHeads}}
	for _, found := range c.copies {
		if err := p.addCopy(ctx, found); err != nil {
			return nil, fmt.Errorf("compare the ledger with %s: %w", found, err)
		}
	}
	// A copy that is never trimmed supplies the entries that have expired on the nodes.
	slices.SortStableFunc(p.extensions, func(a, b comparison) int { return cmp.Compare(a.missingIndex, b.missingIndex) })
	return p, nil
}

// addCopy takes the copies in descending order of position.
func (p *ReplayPlan) addCopy(ctx context.Context, found ledgerCopy) error {
	own := p.Ledger.Head
	result, err := compareLedgers(ctx, p.related.id, ledgerCopy{p.control, own}, found, func(*ledgerpb.Entry) error { return nil })
	if err != nil {
		return err
	}
	// Empty data has no origin, and all data of release 0.2.0 has the same.
	hasOtherOrigin := own.Position != 0 && !hasSameOrigin(own, found.head)
	if !result.hasCommonEntry && (hasOtherOrigin || result.isBranch && own.OriginUnixMs <= upgradedOrigin) {
		p.UnrelatedSources = append(p.UnrelatedSources, found.Source)
		return nil
	}
	p.related.copies = append(p.related.copies, found)
	p.isLastEntryOnNode = p.isLastEntryOnNode || result.hasLastCommand && found.head.NodeId != 0
	if result.isPrefix || hasCovered(own, found.head.LastIndex) {
		return nil
	}
	isBranch := result.isBranch
	for _, newer := range p.extensions {
		isIncluded, err := newer.hasLastEntry(ctx, p.related.id, found.head)
		if err != nil || !isIncluded && newer.missingIndex == 0 && hasCovered(newer.head, found.head.LastIndex) {
			return err
		}
		isBranch = isBranch || !isIncluded
	}
	p.extensions, p.HasBranches = append(p.extensions, result), p.HasBranches || isBranch
	return nil
}

// HasMissingEntries reports whether a copy follows entries that have expired everywhere, or that a resume has lost.
func (p *ReplayPlan) HasMissingEntries() bool {
	var availableIndex uint64
	for _, extension := range p.extensions {
		if extension.followsLoss || extension.missingIndex > availableIndex {
			return true
		}
		availableIndex = max(availableIndex, extension.head.LastIndex)
	}
	return p.State.HasLostEntries
}

// GetCommonIncarnation returns the latest incarnation that, according to the copies, all shards have entered.
func (p *ReplayPlan) GetCommonIncarnation() (incarnation uint64) {
	for _, head := range p.related.VisitHeads {
		incarnation = max(incarnation, head.CommonIncarnation)
	}
	return incarnation
}

// CheckCompleteness returns nil if the copies have every entry that the shard's history or a branch of it has
// acknowledged. That needs a majority from each incarnation that no later one has taken over.
// commonIncarnation is the highest of all shards' plans.
func (p *ReplayPlan) CheckCompleteness(commonIncarnation uint64) error {
	newest := p.related.GetNewestHead()
	if newest == nil {
		return errors.New("no copy was found")
	}
	positions := []uint64{newest.Position}
	for _, extension := range p.extensions {
		if !p.isTakenOver(extension.head.LastIndex) {
			positions = append(positions, extension.head.Position)
		}
	}
	// Without IsReplicated, the shard has not served in its incarnation.
	if p.State.IsReplicated && !p.isTakenOver(p.State.Position) {
		positions = append(positions, p.State.Position)
	}
	// A restore may have moved the shard, and writes nothing to the copies on its earlier nodes.
	if start := korvelv1.ComputeIncarnationStart(commonIncarnation); max(newest.Position, p.State.Position) < start {
		positions = append(positions, start)
	}
	current := p.related.excludeFormerCopies()
	for _, position := range positions {
		if err := current.checkMajority(position); err != nil {
			return err
		}
	}
	if p.State.IsReplicated && !p.hasCurrentNode() {
		return errors.New("the nodes' copies are older than the restored data")
	}
	return nil
}

func (p *ReplayPlan) isTakenOver(position uint64) bool {
	return slices.ContainsFunc(p.related.copies, func(c ledgerCopy) bool { return mayHaveCovered(c.head, position) })
}

// hasCurrentNode reports whether a node's copy has all that the shard's data knows to be replicated.
func (p *ReplayPlan) hasCurrentNode() bool {
	return slices.ContainsFunc(p.related.copies, func(c ledgerCopy) bool {
		// Release 0.2.0 recorded neither replicated nor covered positions, but it copied each entry at once.
		isLegacy := p.State.OriginUnixMs == 0 || c.head.OriginUnixMs == 0
		if isLegacy && p.RollbackCause == string(shard.CauseRestore) && !p.isLastEntryOnNode {
			return false
		}
		return c.head.NodeId != 0 && c.head.Position >= p.State.ReplicatedPosition
	})
}

// ReplayEntries applies every entry of the copies that the shard lacks. followsLoss is recorded first, because the
// replay can hide the loss from the next plan.
func (p *ReplayPlan) ReplayEntries(ctx context.Context, followsLoss bool) (entryCount int, err error) {
	r := &replay{control: p.control, id: p.related.id, head: p.Ledger.Head}
	if followsLoss {
		err = r.executeMerge(ctx, &ledgerpb.Merge{FollowsLoss: true})
	}
	for index := 0; err == nil && index < len(p.extensions); index++ {
		err = r.replayCopy(ctx, p.extensions[index].ledgerCopy)
	}
	return r.entryCount, err
}

// BuildAdvance returns the fields of an Advance that describe the copies.
func (p *ReplayPlan) BuildAdvance(isVerified bool) *ledgerpb.Advance {
	advance := &ledgerpb.Advance{
		// An unsafe recovery also applies ticks that were never committed.
		HasBranched: p.HasBranches || p.RollbackCause == string(shard.CauseUnsafeRecovery),
	}
	// If release 0.2.0 has taken over the data's incarnation, a record of it would deny that for the later positions.
	if !p.isTakenOver(p.State.Position) {
		advance.CoveredPositions = []uint64{p.State.Position}
	}
	for _, head := range p.related.VisitHeads {
		advance.CoveredPositions = mergeCoveredPositions(advance.CoveredPositions, head.CoveredPositions, []uint64{head.Position})
	}
	if isVerified {
		advance.VerifiedPosition = p.related.GetNewestHead().GetPosition()
		for _, head := range p.related.archivedHeads {
			if hasSameOrigin(head, p.Ledger.Head) {
				advance.VerifiedPosition = max(advance.VerifiedPosition, head.Position)
			}
		}
	}
	return advance
}
