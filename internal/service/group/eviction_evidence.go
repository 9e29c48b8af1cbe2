package group

import (
	"bytes"
	"math"

	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A member that did not see an eviction verifies it from another member's attestation, or from the
// commits since. The service stores both and is trusted for neither. See journal/eviction-escrow.md.

const (
	// attestationTable has no key.
	attestationTable table = 0x50
	// maxAttestationBytes allows for the longest name of every member of the largest group.
	maxAttestationBytes = 3 << 20
	// maxHistoryCommits bounds the reads for one page of commits.
	maxHistoryCommits = 256
)

// BuildAttestation returns the command that stores request.Attestation. It refuses a false key, which members would
// keep using and attesting after its signer's revocation.
func (v *View) BuildAttestation(id ID, request *korvelv1.DepositEscrowRequest) (*grouppb.StoreAttestation, error) {
	if err := checkSize("attestation", request.Attestation, maxAttestationBytes); err != nil {
		return nil, err
	}
	_, statement, err := escrow.ParseAttestation(request.Attestation)
	if err != nil {
		return nil, newInvalidError("%v", err)
	} else if statement.Epoch != request.Epoch {
		return nil, newInvalidError("attestation is of epoch %d, expected %d", statement.Epoch, request.Epoch)
	}
	for _, eviction := range statement.Evictions {
		member, fallbackKey := v.GetMember(id, eviction.User), eviction.FallbackKey
		if len(fallbackKey) == 0 {
			fallbackKey = eviction.SigningKey
		}
		if member == nil || len(member.EscrowKey) > 0 && !bytes.Equal(member.EscrowKey, eviction.SigningKey) ||
			len(member.FallbackKey) > 0 && !bytes.Equal(member.FallbackKey, fallbackKey) {
			return nil, newInvalidError("attestation has a key for user %.255q that is not the evicted leaf's", eviction.User)
		}
	}
	return &grouppb.StoreAttestation{Epoch: request.Epoch, Attestation: request.Attestation}, nil
}

func (t *transaction) applyStoreAttestation(id ID, command *grouppb.StoreAttestation) {
	if group := t.loadGroup(id); group != nil && group.EscrowUserCount > 0 && group.Epoch == command.Epoch {
		t.store.Set(attestationTable.buildPrefix(id), command.Attestation)
	}
}

// GetEvictions answers a GetEvictionsRequest.
func (v *View) GetEvictions(id ID, epoch uint64) *korvelv1.GetEvictionsResponse {
	attestation, _ := v.reader.Get(attestationTable.buildPrefix(id))
	response := &korvelv1.GetEvictionsResponse{FirstEpochs: map[string]uint64{}, Attestation: bytes.Clone(attestation)}
	response.Epoch = v.GetGroup(id).GetEpoch()
	epochsBySequence := map[uint64]uint64{}
	for _, user := range v.ListEscrowUsers(id, epoch).Users {
		sequence := user.EvictionSequence
		if _, isKnown := epochsBySequence[sequence]; !isKnown {
			epochsBySequence[sequence] = 0
			if epoch, isHeld := v.findHeldEviction(id, user); isHeld {
				epochsBySequence[sequence] = epoch + 1
			} else if encoded, found := v.getEncodedRecord(id, sequence); found {
				epochsBySequence[sequence] = v.parseRecord(encoded).epoch + 1
			}
		}
		response.FirstEpochs[user.Name] = epochsBySequence[sequence]
	}
	return response
}

func (v *View) getEncodedRecord(id ID, sequence uint64) (encoded []byte, found bool) {
	return v.getRetainedRow(id, recordTable.buildNumberKey(id, sequence), bySequence, sequence)
}

// ListCommits returns GetCommitHistoryResponse.commits. A former member may read those of its own memberships.
func (v *View) ListCommits(id ID, user string, request *korvelv1.GetCommitHistoryRequest) ([]*korvelv1.Record, error) {
	if request.FirstEpoch >= request.EndEpoch {
		return nil, newInvalidError("first_epoch %d is not before end_epoch %d", request.FirstEpoch, request.EndEpoch)
	}
	member, firstEviction := v.GetMember(id, user), uint64(math.MaxUint64)
	if member == nil {
		return nil, NewNotMemberError(id, user)
	} else if hasMembership(member) && v.CheckEpochAccess(id, user, request.DepositEpoch) == nil {
		for _, evicted := range v.ListEscrowUsers(id, request.DepositEpoch).Users {
			firstEviction = min(firstEviction, evicted.EvictionSequence)
		}
	}
	var commits []*korvelv1.Record
	for epoch, byteCount := request.FirstEpoch, 0; epoch < request.EndEpoch; epoch++ {
		commit, err := v.readCommit(id, epoch)
		if commit.GetSequence() < firstEviction && err == nil {
			err = v.CheckEpochAccess(id, user, epoch)
		}
		if err != nil {
			return nil, err
		}
		commits, byteCount = append(commits, commit), byteCount+commit.SizeVT()
		if byteCount >= defaultFetchBytes || len(commits) == maxHistoryCommits || v.isPageSlow() {
			break
		}
	}
	return commits, nil
}

// readCommit returns the commit that ended epoch, with every proposal that it may refer to.
func (v *View) readCommit(id ID, epoch uint64) (*korvelv1.Record, error) {
	if held := getRow[korvelv1.Record](v, evidenceTable.buildNumberKey(id, epoch)); held != nil {
		return held, nil
	}
	sequence := v.getEpochRow(id, epoch+1).GetSequence()
	encoded, found := v.getEncodedRecord(id, sequence)
	if !found {
		return nil, korvelv1.Errorf(korvelv1.Error_EXPIRED, "group %x retains no commit of epoch %d", id, epoch)
	}
	stored := v.readRecord(id, bytes.Clone(encoded))
	commit := stored.fillRecord(&korvelv1.Record{}, sequence)
	if countReferences(commit.Body) > len(commit.Proposals) {
		v.scanRecords(id, v.getEpochRow(id, epoch).GetSequence()+1, sequence-1, func(_ uint64, encoded []byte) bool {
			if record := v.parseRecord(encoded); record.kind == korvelv1.Record_PROPOSAL {
				commit.Proposals = append(commit.Proposals, bytes.Clone(record.body))
			}
			return true
		})
	}
	return commit, nil
}

func countReferences(encodedCommit []byte) (count int) {
	message, err := mls.ParseMessage(encodedCommit)
	if err != nil {
		return 0
	}
	for _, entry := range message.Public.Commit.Proposals { // Admission has checked the message's type.
		if entry.Proposal == nil {
			count++
		}
	}
	return count
}
