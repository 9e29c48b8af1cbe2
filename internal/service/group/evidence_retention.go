package group

import (
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A sender that did not see an eviction may need every commit since, and the tree before it. So those stay in the
// state, whatever their age, until the eviction ends (P7). See journal/eviction-escrow.md.

const (
	// evidenceTable maps an epoch to the commit that ended it, with every proposal that it may refer to.
	evidenceTable table = 0x51
	// maxReleasedEpochs bounds the held epochs that one visit of a group deletes.
	maxReleasedEpochs = 1024
)

// saveEvidence follows the member changes of the commit in record, and precedes replaceRemovals.
func (t *transaction) saveEvidence(group *groupState, record *korvelv1.Record) {
	if group.EscrowUserCount == 0 || t.rulesVersion == 0 {
		return
	}
	row := &korvelv1.Record{
		Sequence: record.Sequence, Kind: record.Kind, Epoch: record.Epoch, User: record.User, UnixMs: record.UnixMs,
		Body: record.Body, Proposals: slices.Clone(record.Proposals),
	}
	for _, removal := range t.ListRemovals(group.id, &group.Group) {
		row.Proposals = append(row.Proposals, removal.Proposal)
	}
	t.saveRow(evidenceTable.buildNumberKey(group.id, record.Epoch), row)
	group.LastEvidenceEpoch = group.Epoch
}

// findFirstHeldEpoch returns the first epoch whose rows the evidence of a current eviction needs, or else the last.
func (t *transaction) findFirstHeldEpoch(group *groupState) uint64 {
	first := group.Epoch
	if group.EscrowUserCount == 0 || group.LastEvidenceEpoch == 0 {
		return first
	}
	for _, user := range t.ListEscrowUsers(group.id, group.Epoch).Users {
		if epoch, isHeld := t.findHeldEviction(group.id, user); isHeld && epoch < first {
			first = t.getEpochRow(group.id, epoch).GetCheckpointEpoch()
		}
	}
	return first
}

// findHeldEviction returns the epoch whose commit evicted user. It is not held if release 0.2.0 applied that.
func (v *View) findHeldEviction(id ID, user *grouppb.PendingDeposit_User) (epoch uint64, isHeld bool) {
	for _, span := range v.GetMember(id, user.Name).GetSpans() {
		if span.LastSequence == user.EvictionSequence {
			_, isHeld = v.reader.Get(evidenceTable.buildNumberKey(id, span.LastEpoch))
			return span.LastEpoch, isHeld
		}
	}
	return 0, false
}

// deleteEpochsBefore advances group.FirstEpoch to checkpoint, and deletes the rows that no eviction holds.
func (t *transaction) deleteEpochsBefore(group *groupState, checkpoint uint64) {
	epoch, checkpoint := group.FirstEpoch-group.HeldEpochCount, max(checkpoint, group.FirstEpoch)
	if epoch == checkpoint {
		return
	}
	for end := min(checkpoint, t.findFirstHeldEpoch(group), epoch+checkpoint-group.FirstEpoch+maxReleasedEpochs); epoch < end; epoch++ {
		t.store.Delete(epochTable.buildNumberKey(group.id, epoch))
		t.store.Delete(treeTable.buildNumberKey(group.id, epoch))
		if epoch < group.LastEvidenceEpoch {
			t.store.Delete(evidenceTable.buildNumberKey(group.id, epoch))
		}
	}
	group.FirstEpoch, group.HeldEpochCount = checkpoint, checkpoint-epoch
}
