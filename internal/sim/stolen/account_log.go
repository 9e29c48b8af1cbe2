package stolen

import (
	"fmt"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// ReadAccountLog gives the device its account's log. It returns the highest
// revocation count among the certified derivation epochs that are exposed to the
// device. Call it before ReadGroupLog, which uses the epochs that it derives.
func (d *Device) ReadAccountLog(records []*korvelv1.AccountRecord) (highestRevocationCount uint64, err error) {
	exposedSequences, err := d.searchInnerLog(records)
	if err != nil {
		return 0, err
	}
	for _, record := range records {
		if len(record.Credential) == 0 {
			continue
		}
		issued, err := credential.Parse(record.Credential)
		if err != nil {
			return 0, fmt.Errorf("stolen: account record %d: %w", record.Sequence, err)
		}
		if exposedSequences[record.Sequence] || d.holdsDerivationEpoch(issued.EpochID) {
			highestRevocationCount = max(highestRevocationCount, issued.RevocationCount)
		}
	}
	return highestRevocationCount, nil
}

// searchInnerLog replays the log from the time of the copy. It returns the
// commits that the SDK's code refuses although a held key opens them.
func (d *Device) searchInnerLog(records []*korvelv1.AccountRecord) (exposedSequences map[uint64]bool, err error) {
	var heldStates []*mls.Group
	for _, transition := range d.innerStates {
		heldStates = append(heldStates, transition.Inner.Group())
	}
	d.inner, d.accountSequence = d.config.Secrets.Inner, d.config.Secrets.AccountSequence
	search, exposedSequences := newKeySearch(d, d.inner.Group(), heldStates), map[uint64]bool{}
	for _, record := range records {
		if record.Sequence <= d.accountSequence {
			continue
		}
		if record.Kind == korvelv1.AccountRecord_INNER_CREATION {
			break // A recovery starts a group that shares no key with this one.
		}
		if !d.applyAccountRecord(record) {
			commit, err := parseHandshake(record.Body)
			if err == nil {
				_, exposedSequences[record.Sequence], err = search.searchCommit(commit, nil)
			}
			if err != nil {
				return nil, fmt.Errorf("stolen: account record %d: %w", record.Sequence, err)
			}
		} else if record.Kind == korvelv1.AccountRecord_INNER_COMMIT {
			search.adoptState(d.inner.Group())
		}
	}
	return exposedSequences, nil
}

// applyAccountRecord takes from record whatever the SDK's code can derive. It
// returns false for an inner commit that the device cannot follow.
func (d *Device) applyAccountRecord(record *korvelv1.AccountRecord) bool {
	d.accountSequence = record.Sequence
	switch record.Kind {
	case korvelv1.AccountRecord_INNER_COMMIT:
		return d.followInnerCommit(record)
	case korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD:
		for _, keyring := range d.keyrings {
			_ = keyring.ProcessKeyPackageUpload(record.Body) // Fails for an epoch that is not held.
		}
	case korvelv1.AccountRecord_INNER_MESSAGE:
		for _, held := range d.innerStates {
			if transfer, err := held.Inner.OpenTransfer(record.Body); err == nil {
				d.keyrings[0].ApplyTransfer(transfer)
			}
		}
	default:
	}
	return true
}

func (d *Device) followInnerCommit(record *korvelv1.AccountRecord) bool {
	commit, err := parseHandshake(record.Body)
	if err != nil {
		return false
	}
	index := slices.IndexFunc(d.innerStates, func(held *virtualclient.Transition) bool { return isResultOf(held.Inner.Group(), commit) })
	if transition, err := d.inner.ProcessCommit(commit); err == nil {
		index, d.innerStates = len(d.innerStates), append(d.innerStates, transition)
	}
	if index < 0 {
		return false
	}
	d.inner = d.innerStates[index].Inner
	if epoch := d.innerStates[index].Epoch; epoch != nil {
		d.keyrings[0].AddEpoch(epoch)
		_ = d.keyrings[0].SetCredential(epoch.ID(), record.Credential) // Fails if none was issued.
	}
	return true
}

func (d *Device) holdsDerivationEpoch(id []byte) bool {
	return slices.ContainsFunc(d.keyrings, func(keyring *virtualclient.Keyring) bool { return keyring.FindEpoch(id) != nil })
}
