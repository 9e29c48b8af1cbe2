package account

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The ledger holds every command that changes an account's binding, devices or inner group, so a restore
// reverses no revocation and strands no device (P9). See journal/restore.md.

// auditLedgerVersion is the first FormatVersion whose ledger has all audit entries and the records of all uploads.
const auditLedgerVersion = 3

// selectLedgerCommand returns the part of command that belongs in the ledger, or nil.
func selectLedgerCommand(command *accountpb.Command) *accountpb.Command {
	reduced := &accountpb.Command{FormatVersion: command.FormatVersion, UnixMs: command.UnixMs, Caller: command.Caller}
	switch body := command.Body.(type) {
	case *accountpb.Command_Enrol, *accountpb.Command_RequestLink, *accountpb.Command_Deactivate,
		*accountpb.Command_ApproveRecovery, *accountpb.Command_ReassignName, *accountpb.Command_DecideReview,
		*accountpb.Command_RequestErasure, *accountpb.Command_ConfirmErasure:
		return command
	case *accountpb.Command_Revoke:
		if len(body.Revoke.InnerCommit.GetSealedEpochs()) > 0 { // The ledger would keep them beyond their expiry.
			command = command.CloneVT()
			command.GetRevoke().InnerCommit.SealedEpochs = nil
		}
		return command
	case *accountpb.Command_InnerCommit:
		// A Welcome is large, and its device reads it within seconds.
		transition := body.InnerCommit.CloneVT()
		transition.Link, transition.SealedEpochs = &korvelv1.GetLinkResponse{}, nil
		reduced.Body = &accountpb.Command_InnerCommit{InnerCommit: transition}
		return reduced
	case *accountpb.Command_Upload:
		// With a last-resort KeyPackage, restored groups can be rebuilt while the user is offline.
		entries := body.Upload.Entries
		index := slices.IndexFunc(entries, func(entry *accountpb.Upload_Entry) bool { return entry.Row.LastResort })
		if index >= 0 && body.Upload.Replacement == nil {
			upload := &accountpb.Upload{
				Upload: body.Upload.Upload, RevocationCount: body.Upload.RevocationCount, Entries: entries[index : index+1],
			}
			reduced.Body = &accountpb.Command_Upload{Upload: upload}
			return reduced
		} else if command.FormatVersion >= auditLedgerVersion {
			// Only the record: a group on another shard may use a KeyPackage, which siblings derive from it.
			reduced.Body = &accountpb.Command_Upload{Upload: &accountpb.Upload{Upload: body.Upload.Upload}}
			return reduced
		}
	}
	return nil
}

// recordInLedger follows the application of command.
func (t *transaction) recordInLedger(command *accountpb.Command) {
	selected := selectLedgerCommand(command)
	if t.replayed != nil || selected == nil {
		return
	}
	if t.hasOutdatedSealedEpochs { // A replay has no sealed epochs, and would accept that commit. selected is a copy.
		selected.GetRevoke().InnerCommit = nil
	}
	t.result.HasLedgerEntry, t.result.NeedsLedger = true, !isRevocationStep(command) // The retry of an applied command waits too.
	e := t.editors[command.Caller.GetUser()]
	if e != nil && e.isModified && (command.GetUpload() == nil || e.HeadSequence > e.change.PreviousSequence) {
		e.appendToLedger(selected)
	}
}

// recordAuditInLedger adds the audit entries that the replay of the ledger's commands would not repeat.
func (t *transaction) recordAuditInLedger(command *accountpb.Command) {
	t.result.NeedsLedger = t.result.NeedsLedger || command.GetRecordUndo() != nil
	// Another replica may have applied a command of an earlier version with that release.
	if len(t.auditEntries) == 0 || command.FormatVersion < auditLedgerVersion || selectLedgerCommand(command) != nil {
		return
	}
	// Until the replay has ended, a new entry would take the index of a lost one.
	if t.replayed != nil || command.GetReplay() != nil || command.GetRestore().GetKind() == servicepb.RestoreStep_BEGIN {
		return
	}
	for _, entry := range t.auditEntries {
		t.appendReplay(&accountpb.Replay{User: entry.User, AuditEntry: entry})
	}
}

func (t *transaction) appendReplay(replay *accountpb.Replay) {
	body := &accountpb.Command_Replay{Replay: replay}
	ledger.Append(t.store, encodeRow(&accountpb.Command{FormatVersion: t.getWrittenFormatVersion(), UnixMs: t.unixMs, Body: body}))
}

func (e *editor) appendToLedger(command *accountpb.Command) {
	outcome := &accountpb.Account{
		RevocationCount: e.RevocationCount, Deactivated: e.Deactivated, ActiveKeys: e.ActiveKeys, LinkingKeys: e.LinkingKeys,
		Binding: e.Binding,
	}
	if e.CredentialEpoch == 0 { // No command of the ledger creates the account.
		outcome.Organization = e.Organization
	}
	e.appendReplay(&accountpb.Replay{User: e.user, Command: command, Outcome: outcome, MinRevocationCount: e.getMinRevocationCount()})
}

// replayEntry repeats a command of the ledger. If the result differs from the recorded one in who has
// access, no device keeps it.
func (t *transaction) replayEntry(entry *accountpb.Replay) {
	if entry.AuditEntry != nil {
		t.editAccount(entry.User).replayAuditEntry(entry.AuditEntry)
		return
	}
	if command := entry.Command; command != nil {
		replay := &transaction{
			store: selectReplayStore(t.store, command), unixMs: command.UnixMs, caller: command.Caller,
			editors: map[string]*editor{}, replayed: entry,
		}
		if command.GetRequestLink() != nil {
			replay.editAccount(entry.User).cancelOtherLinkRequests(entry.Outcome.LinkingKeys)
		} else if command.GetEnrol() != nil && t.store.GetCommandVersion() >= shard.Version3 { // A request with this key had expired.
			replay.editAccount(entry.User).cancelLinkRequest(command.Caller.DeviceKey)
		}
		if upload := command.GetUpload(); upload != nil && len(upload.Entries) == 0 {
			replay.editAccount(entry.User).replayUploadRecord(upload.Upload)
		} else {
			replay.applyCommand(command)
		}
	}
	e := t.editAccount(entry.User)
	if key := entry.Command.GetInnerCommit().GetAddedKey(); len(key) > 0 {
		e.deleteRow(tableLink, key)
	}
	if !hasKnownOrganization(e.Account) && entry.Outcome.Organization != "" {
		e.Organization, e.isModified = entry.Outcome.Organization, true
	}
	if entry.Outcome.Deactivated && !e.Deactivated {
		e.Deactivated, e.isModified = true, true
	}
	if e.RevocationCount != entry.Outcome.RevocationCount ||
		!slices.EqualFunc(e.ActiveKeys, entry.Outcome.ActiveKeys, bytes.Equal) {
		e.revokeUnverifiedDevices()
	}
	e.setBinding(entry.Outcome.Binding)
}

func (e *editor) replayUploadRecord(body []byte) {
	if e.checkCaller() == nil {
		e.appendRecord(&korvelv1.AccountRecord{Kind: korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD, Body: body})
		e.saveRows()
	}
}

// cancelOtherLinkRequests stands in for the expiry of link requests, which the ledger lacks.
func (e *editor) cancelOtherLinkRequests(keptKeys [][]byte) {
	for _, key := range e.LinkingKeys {
		if !containsKey(keptKeys, key) {
			e.cancelLinkRequest(key)
		}
	}
}
