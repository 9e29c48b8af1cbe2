package account

import (
	"cmp"
	"fmt"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/refresh"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// PrepareCreation returns a new inner group, or the one that an interrupted attempt may have sent.
func (a *Account) PrepareCreation() (creation *virtualclient.Transition, err error) {
	err = a.update(func() (err error) {
		if len(a.stored.PendingTransition) > 0 {
			creation, err = virtualclient.ParseTransition(a.stored.PendingTransition)
			return err
		}
		groupID := api.NewGroupID()
		if creation, err = virtualclient.CreateInnerGroup(groupID[:], a.session.Key()); err != nil {
			return err
		}
		if err := signCredentialRequest(creation, BuildCredentialRequest(creation.Epoch, creation.Epoch.SigningPublicKey())); err != nil {
			return err
		}
		a.stored.PendingTransition, err = creation.Marshal()
		return err
	})
	return creation, err
}

// Activate enters the device's first inner epoch, which record started, and follows the account's
// log after sequence.
func (a *Account) Activate(transition *virtualclient.Transition, record *korvelv1.AccountRecord, sequence uint64) error {
	if len(record.GetCredential()) == 0 {
		return fmt.Errorf("%w: account record %d has no credential", failure.ErrInvalidResponse, record.GetSequence())
	}
	c, err := a.session.GetConnection()
	if err != nil {
		return err
	}
	err = a.update(func() error {
		if err := a.adoptTransition(transition, record); err != nil {
			return err
		}
		a.stored.Sequence, a.stored.RevocationCount, a.stored.JoinRequest = sequence, a.credential.RevocationCount, nil
		if record.Kind == korvelv1.AccountRecord_INNER_CREATION {
			a.stored.RecoveryCount, a.stored.IsEnrolmentIncomplete = a.credential.RevocationCount, true
		} else {
			a.stored.LinkCredentialEpoch = a.credential.Epoch
			a.detectForkedWelcome(record)
			a.stored.NeedsEscrowKey = a.lacksEscrowKey()
		}
		a.markEnrolled()
		return nil
	})
	if err == nil {
		c.Reauthenticate()
	}
	return err
}

func (a *Account) markEnrolled() {
	a.revocationCount.Store(a.stored.RevocationCount)
	a.reportChange(refresh.AccountChanged{OwnCount: a.stored.RevocationCount}, nil)
	a.startDeviceEvents()
	a.session.MarkEnrolled(a.stored)
}

// SetUser renames the account of a device that is disconnected and not enrolled.
func (a *Account) SetUser(user string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.stored.RequestedUser, a.stored.User = cmp.Or(a.stored.RequestedUser, a.stored.User), user
	a.session.SetUser(user)
	a.save(nil)
}

// ClearIncompleteEnrolment takes effect with the next write of the account.
func (a *Account) ClearIncompleteEnrolment() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.stored.IsEnrolmentIncomplete = false
}

// ImportCreation is activate for an account that was built offline. uploads follow creation in its log.
func (a *Account) ImportCreation(
	creation *virtualclient.Transition, identity []byte, uploads [][]byte, usedOperations []*virtualclient.Operation,
) error {
	return a.update(func() error {
		a.keyring.SetIdentitySeeds(a.stored.RetiredSigningSeeds)
		record := &korvelv1.AccountRecord{Credential: identity}
		if err := a.adoptTransition(creation, record); err != nil {
			return err
		}
		for _, upload := range uploads {
			if err := a.keyring.ProcessKeyPackageUpload(upload); err != nil {
				return err
			}
		}
		for _, operation := range usedOperations {
			a.keyring.Consume(operation)
		}
		a.stored.CatchUpKeyEndEpoch = creation.Inner.Group().Epoch() + 1 // The first key follows the next inner commit.

		a.markEnrolled()
		return nil
	})
}

// ImportMembership adds an entry of the membership index of an account that was built offline.
func (a *Account) ImportMembership(membership *korvelv1.Membership) {
	change := accountChange{Account: a}
	change.applyMembership(membership)
	if a.writer != nil {
		a.writer.Enqueue(change.changes)
	}
}
