package account

import (
	"bytes"
	"cmp"
	"time"

	"korvel.example/korvel/credential"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// AddTransferredEpochs adopts the epochs of transfer that the issuer has certified for this user. The sender may be a
// stolen sibling, and only a genuine credential goes stale, which lets listUnusedEpochs delete its epoch.
func (a *Account) AddTransferredEpochs(transfer *virtualclient.Transfer) {
	transfer.DeleteEpochs(func(epoch *virtualclient.Epoch) bool {
		return a.keyring.FindEpoch(epoch.ID()) != nil || !a.isEpochCertified(epoch)
	})
	a.keyring.ApplyTransfer(transfer)
}

func (a *Account) isEpochCertified(epoch *virtualclient.Epoch) bool {
	_, err := a.verifyEpochCredential(epoch, epoch.Credential())
	return err == nil
}

// isEpochForged reports that issued, the credential of epoch, has a distrusted key and cannot precede the account's
// newest. The caller holds the mutex.
func (a *Account) isEpochForged(epoch *virtualclient.Epoch, issued *credential.Credential) bool {
	return a.trust.IsDistrusted(epoch.Credential()) && a.hasCurrentCredential() && !a.stored.InnerIsLost &&
		credential.CheckSuccessor(issued, a.credential) != nil
}

// applyTransferRecord adopts a sibling's transfer, and deletes its key from the store: the record stays in the log, and
// has secrets that the device will consume. The caller holds the mutex.
func (a *Account) applyTransferRecord(record *korvelv1.AccountRecord) error {
	transfer, _ := cmp.Or(a.transferOpener, a.inner).OpenTransfer(record.Body)
	if transfer == nil { // One that was sealed in an earlier inner epoch is sent again.
		return nil
	}
	transfer.DeleteEpochs(func(epoch *virtualclient.Epoch) bool { // A forged count would outlast the sender's revocation.
		issued, err := credential.Parse(epoch.Credential())
		return err == nil && issued.RevocationCount > record.RevocationCount && a.trust.IsDistrusted(epoch.Credential())
	})
	a.stored.OwesEpochs = a.stored.OwesEpochs && !bytes.Equal(record.DeviceKey, a.session.PublicKey()) &&
		(a.holdsOmittedEscrowKey(transfer) || a.holdsOmittedLeaf(transfer))
	if a.stored.OwesEpochs {
		// Every sibling deletes this inner epoch's transfer key, so the next transfer needs an inner commit.
		a.stored.LacksCredential = true
	}
	if a.stored.MissedEpochSequence != 0 {
		a.holdTransfer(record.DeviceKey, transfer)
	} else {
		a.applyEpochTransfer(transfer)
	}
	if a.transferOpener != nil {
		return nil
	}
	opener := a.inner
	inner, err := opener.DeleteTransferKey()
	if err == nil {
		err = a.encodeInnerGroup(inner)
	}
	if err != nil {
		return err
	}
	a.inner, a.transferOpener = inner, opener
	time.AfterFunc(missedEpochsTimeout, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.transferOpener == opener {
			a.transferOpener = nil
		}
	})
	return nil
}
