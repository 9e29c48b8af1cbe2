package eviction

import (
	"context"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/protocol/wrap"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An epoch's first deposit may be wrong, so each sender makes one too. A reader asks for those only for a message that
// the first does not decrypt (P7).

// downloadSenderDeposits sets epoch.senderDeposits for the sender of record.
func (r *exportedKeyReader) downloadSenderDeposits(ctx context.Context, record *korvelv1.Record, epoch *exportedEpoch) error {
	var deposits []*exportedEpoch
	signingKeys := r.escrow.deps.Account.GetSigningKeys()
	for index := range uint32(korvelv1.MaxDevices) {
		deposit := &exportedEpoch{public: epoch.public}
		request := &korvelv1.GetEscrowRequest{Epoch: record.Epoch, Sender: record.User, SenderDepositIndex: index}
		err := r.downloadMessageKeys(ctx, request, signingKeys, deposit)
		if err == nil && deposit.messageKeys != nil {
			err = r.openEpoch(ctx, record.Epoch, deposit)
			deposits, epoch.public, deposit.messageKeys = append(deposits, deposit), deposit.public, nil
		}
		if err != nil && !isPermanentlyMissing(err) {
			return err
		} else if !deposit.hasDeposit {
			break
		}
	}
	epoch.senderDeposits[record.User] = deposits
	return nil
}

// lacksSenderDeposits reports that downloadSenderDeposits may find keys for record.
func (e *exportedEpoch) lacksSenderDeposits(record *korvelv1.Record) bool {
	_, isDownloaded := e.senderDeposits[record.User]
	return record.Kind == korvelv1.Record_MESSAGE && e.hasDeposit && !isDownloaded
}

// decryptWithAnyDeposit refuses a replay itself, because a message consumes its key in only one deposit.
func (e *exportedEpoch) decryptWithAnyDeposit(record *korvelv1.Record) (*mls.Decrypted, error) {
	digest := string(wrap.ComputeDigest(record.Body))
	if e.decryptedDigests[digest] {
		return nil, errNoMessageKey
	}
	decrypted, err := e.decryptMessage(record)
	for _, deposit := range e.senderDeposits[record.User] {
		if err == nil || failure.IsTransient(err) {
			break
		}
		decrypted, err = deposit.decryptMessage(record)
	}
	if err == nil {
		e.decryptedDigests[digest] = true
	}
	return decrypted, err
}
