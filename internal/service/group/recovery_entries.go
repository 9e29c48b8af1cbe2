package group

import (
	"bytes"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A commit's key table holds recovery entries, with which desynchronized members enter its epoch and keep their leaves.
// repair_plan.go decides which are needed. See journal/recovery-entries.md.

const (
	recoveryRecipientBytes = 8
	// maxSearchedKeyTables bounds the tables that one request examines.
	maxSearchedKeyTables = 256
)

// checkRecoveryEntries takes the entries, or nil, of a commit that ends epoch. A later epoch among the recipients would
// become a due key when it starts, and so invalidate each repair that loses an epoch.
func checkRecoveryEntries(entries *korvelv1.KeyTable, commit *mls.Commit, epoch uint64) error {
	if entries == nil {
		return nil
	} else if commit.Path == nil {
		return newInvalidError("key_table requires a commit with an update path")
	} else if err := checkKeyTable(entries, recoveryRecipientBytes); err != nil {
		return err
	} else if lastEpoch := binary.BigEndian.Uint64(entries.Recipients[len(entries.Recipients)-1]); lastEpoch > epoch {
		return newInvalidError("key_table names epoch %d, which is ahead of the commit's epoch %d", lastEpoch, epoch)
	}
	return nil
}

// addRecoveryEntries ends the earlier epochs for messages, as a join does (I4): a recovered member has no key of them.
func (a *Admission) addRecoveryEntries(request *korvelv1.CommitRequest) {
	if request.KeyTable != nil {
		a.Command.KeyTable = request.KeyTable
		a.Command.Record.HasKeyTable, a.Command.EndsMessageWindow = true, true
	}
}

// VerifyKeyCoverage lets the key table of commit count for the revoked commits, if it has all their keys and their
// senders' leaves are gone. The entries may still be forged, so their own sender's revocation repeats those keys.
func (v *View) VerifyKeyCoverage(id ID, commit *grouppb.Commit) {
	p := v.newRepairPlanner(id, v.GetGroup(id), true)
	revoked := p.group.GetRevokedCommits()
	if len(revoked.GetChains()) == 0 || revoked.HasEntries {
		return
	}
	p.addRevokedCommits(revoked)
	p.readRecoveryKeys()
	lacksEntry := func(epoch uint64) bool {
		_, found := slices.BinarySearchFunc(commit.KeyTable.Recipients, korvelv1.EncodeRecoveryRecipient(epoch), bytes.Compare)
		return !found
	}
	if !p.plan.AwaitsRefresh && !slices.ContainsFunc(p.plan.recoveryKeys.Epochs, lacksEntry) {
		commit.RecoveryVersion, commit.UnlistedEpoch = p.group.RecoveryVersion, p.replaced.PathEpoch
	}
}

// saveRecoveryEntries follows startEpoch. The entries count for the revoked commits only if none has been added since
// VerifyKeyCoverage. The caller saves group.
func (t *transaction) saveRecoveryEntries(group *groupState, commit *grouppb.Commit) {
	if commit.KeyTable == nil {
		return
	}
	t.saveKeyTable(group, commit.KeyTable)
	if len(group.RevokedCommits.GetChains()) > 0 && commit.RecoveryVersion == group.RecoveryVersion {
		group.RevokedCommits = group.RevokedCommits.CloneVT()
		group.RevokedCommits.HasEntries = true
		group.RevokedCommits.UnchainedEpoch = max(group.RevokedCommits.UnchainedEpoch, commit.UnlistedEpoch)
	}
}

// GetRecovery releases an entry only to a user who was a member in the epoch of its key and at its commit.
func (v *View) GetRecovery(id ID, user string, request *korvelv1.GetRecoveryRequest) (*korvelv1.GetRecoveryResponse, error) {
	if err := v.CheckEpochAccess(id, user, request.KeyEpoch); err != nil {
		return nil, err
	}
	head := v.GetPosition(id).Head
	response, recipient := &korvelv1.GetRecoveryResponse{Sequence: head}, korvelv1.EncodeRecoveryRecipient(request.KeyEpoch)
	if request.AfterSequence >= head {
		return response, nil
	}
	position := keyTablePosition{sequence: request.AfterSequence}
	for count := 0; response.Entry == nil && count < maxSearchedKeyTables; count++ {
		position = v.findNextKeyTable(id, position.sequence)
		if position.sequence == 0 || korvelv1.GetIncarnation(position.sequence) > korvelv1.GetIncarnation(request.AfterSequence) {
			return response, nil // The rebuild after a restore replaces every leaf.
		}
		response.Entry = v.getKeyTableEntry(id, position.sequence, recipient)
	}
	if response.Sequence = position.sequence; response.Entry == nil {
		response.HasMore = true
		return response, nil
	} else if err := v.CheckEpochAccess(id, user, position.epoch); err != nil {
		return nil, err
	}
	response.Epoch = position.epoch
	return response, v.appendRecoveryCommits(response, id, user, request)
}

// appendRecoveryCommits reads one page of the commits up to response.Epoch.
func (v *View) appendRecoveryCommits(response *korvelv1.GetRecoveryResponse, id ID, user string, request *korvelv1.GetRecoveryRequest) error {
	if request.FirstEpoch >= response.Epoch {
		return nil
	}
	commits, err := v.ListCommits(id, user, &korvelv1.GetCommitHistoryRequest{
		FirstEpoch: request.FirstEpoch, EndEpoch: response.Epoch, DepositEpoch: request.FirstEpoch,
	})
	for _, commit := range commits {
		if commit.Welcome = nil; commit.Epoch+1 == response.Epoch { // A copy in the evidence of an eviction lacks the key.
			commit.ExternalPub = v.getExternalKey(id, response.Epoch)
		}
		if request.AllowAbridged {
			abridgeRecord(commit, v.getAbridgementPlan(id, commit), user)
		}
	}
	response.Commits = commits
	return err
}

// getExternalKey returns the published external_pub of epoch, or nil if that has expired.
func (v *View) getExternalKey(id ID, epoch uint64) (key []byte) {
	if info, err := mls.ParseGroupInfo(v.getEpochRow(id, epoch).GetGroupInfo()); err == nil {
		key, _ = info.ExternalPublicKey() // Admission has validated the key.
	}
	return key
}
