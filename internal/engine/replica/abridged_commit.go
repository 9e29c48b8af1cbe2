package replica

import (
	"errors"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ErrCommitAbridged reports that only the complete commit can show why its abridged form does not apply.
var ErrCommitAbridged = errors.New("device: the abridged commit does not apply")

// isDefectOfBothForms reports whether the complete commit would fail with err, as its abridged form has. Such an error
// follows the verification of the signature and the content. The service could cause it in either form, by a wrong
// confirmation tag.
func isDefectOfBothForms(err error) bool {
	return IsSecretDefect(err) && !failure.IsAny(err, mls.ErrMembershipTag, mls.ErrMissingCiphertext)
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

// dequeueRecord makes r fetch the record again. It drops the later ones too, because the fetch waits for space.
func (r *Replica) dequeueRecord(record *korvelv1.Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue.truncate(r.pool, record)
	r.view.HandleEvent(groupstate.AbridgedCommitFailed{Sequence: record.Sequence})
}
