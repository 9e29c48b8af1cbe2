package engine

import (
	"errors"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// errCommitAbridged reports that only the complete commit can show why its abridged form does not apply.
var errCommitAbridged = errors.New("device: the abridged commit does not apply")

// isDefectOfBothForms reports whether the complete commit would fail with err, as its abridged form has. Such an error
// follows the verification of the signature and the content. The service could cause it in either form, by a wrong
// confirmation tag.
func isDefectOfBothForms(err error) bool {
	return isSecretDefect(err) && !failure.IsAny(err, mls.ErrMembershipTag, mls.ErrMissingCiphertext)
}

// signAbridgedCommit returns CommitRequest.abridged_signature for result, a commit of the current epoch.
func (t *transaction) signAbridgedCommit(result *mls.CommitResult) ([]byte, error) {
	if !result.Summary.IsAbridgeable {
		return nil, nil
	}
	return t.mls.SignAbridgedCommit(result)
}

// attachAbridgement takes the parsed body of record.
func attachAbridgement(commit *mls.Message, record *korvelv1.Record) *mls.Message {
	if record.Abridgement == nil {
		return commit
	}
	return commit.WithAbridgement(mls.Abridgement{
		ConfirmedTranscriptHash: record.Abridgement.ConfirmedTranscriptHash, LeafCiphertexts: record.Abridgement.LeafCiphertexts,
	})
}

// dequeueRecord makes g fetch the record again. It drops the later ones too, because the fetch waits for space.
func (g *group) dequeueRecord(record *korvelv1.Record) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.queue.truncate(g.device, record)
	g.view.HandleEvent(groupstate.AbridgedCommitFailed{Sequence: record.Sequence})
}
