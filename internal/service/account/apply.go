package account

import (
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Result is the outcome of one command.
type Result struct {
	// Err is a *korvelv1.Error if the command was refused. It then wrote nothing.
	Err error
	// Sequence is that of the command's record, also for a retry.
	Sequence uint64
	// Generations holds the ranges that this application of the command reserved.
	Generations []*korvelv1.GenerationRange
	Claim       *korvelv1.ClaimKeyPackageResponse
	// BlockingAttempts are the open intents because of which joins were refused. Resolving them
	// may release the KeyPackages.
	BlockingAttempts []*servicepb.JoinAttempt
	// Organizations has that of each prepared join's account.
	Organizations []string
	Changes       []*Change
	// ReservedUser is the user ID because of which a reservation of a subject was refused.
	ReservedUser string
	// NeedsLedger means that the reply must wait for ledger.WaitForReplication.
	NeedsLedger bool
	// HasLedgerEntry means that the command belongs in the ledger, whether or not its reply waits.
	HasLedgerEntry bool
	// IsNewIncarnation means that the command has raised ShardState.Incarnation.
	IsNewIncarnation bool
	Restore          *servicepb.RestoreResult
	Charge           *servicepb.ChargeResponse
	Quota            *servicepb.QuotaStatus
	// Job is the job that the command has opened.
	Job *korvelv1.RevocationJob
}

// Change describes the effect of a command on one account.
type Change struct {
	User    string
	Account *accountpb.Account
	// The account's cursors before the command.
	PreviousSequence, PreviousMembershipVersion uint64
	// Memberships has one entry for each version after PreviousMembershipVersion.
	Memberships []*korvelv1.Membership
	// IsVisible is true if the account's AccountUpdate changed.
	IsVisible bool
	// HasRevocation is true if the command revoked a device.
	HasRevocation bool
	// HasLateReport is true if the command reported a device that was already revoked.
	HasLateReport bool
	// HasReplacement is true if the command uploaded a Replacement.
	HasReplacement bool
	// HasNewDevice is true if the command activated a device.
	HasNewDevice bool
	// IsRebound is true if the command changed the binding of an existing account.
	IsRebound bool
}

// transaction is the application of one command. Every operation makes all its checks before its
// first write.
type transaction struct {
	store  shard.Store
	unixMs int64
	caller *servicepb.Caller
	result Result

	editors      map[string]*editor
	editorsOrder []*editor
	shardState   *accountpb.ShardState
	// rollbackStart caches getRollbackStart.
	rollbackStart *uint64
	// hasOutdatedSealedEpochs is set if checkSealedKeys has refused the command's inner commit.
	hasOutdatedSealedEpochs bool
	// replayed is the entry of a command from the ledger.
	replayed *accountpb.Replay
	// auditEntries are those that the command has appended.
	auditEntries []*korvelv1.AuditEntry
	// unboundSignIn is the command's sign-in if it matches the account only by name, which may have a new holder.
	unboundSignIn *servicepb.VerifiedSignIn
	// signInOrganization is that of the command's sign-in, if it has one.
	signInOrganization string
	// formatVersion and linksPerDay are the command's.
	formatVersion uint32
	linksPerDay   uint64
	// awaitsFormerGroups is the command's.
	awaitsFormerGroups bool
}

// editor modifies one account within a transaction.
type editor struct {
	*transaction
	*accountpb.Account
	user       string
	change     Change
	isModified bool
	wasPending bool
}

// Apply executes command. Its writes and its result depend only on store and command.
func Apply(store shard.Store, command *accountpb.Command) *Result {
	requireFormatVersion(command.FormatVersion)
	t := &transaction{store: store, unixMs: command.UnixMs, caller: command.Caller, editors: map[string]*editor{}}
	t.applyCommand(command)
	return &t.result
}

func (t *transaction) applyCommand(command *accountpb.Command) {
	t.formatVersion, t.linksPerDay = command.FormatVersion, command.DefaultQuota.GetLinksPerDay()
	t.signInOrganization, t.awaitsFormerGroups = command.SignIn.GetOrganization(), command.AwaitsFormerGroups
	t.result.Err = t.checkSignIn(command)
	if t.result.Err == nil {
		t.result.Err = t.executeCommand(command)
	}
	if t.result.Err != nil {
		return
	}
	// Of the commands with a sign-in, only a link request needs neither an active device nor an approval.
	if command.SignIn != nil && (t.unboundSignIn == nil || command.GetRequestLink() == nil) {
		t.editAccount(t.caller.User).recordSignIn(command.SignIn)
	}
	t.recordInLedger(command)
	t.saveRows()
	t.recordAuditInLedger(command)
}

// ApplyEncoded is Apply for an encoded command.
func ApplyEncoded(store shard.Store, command []byte) *Result {
	return Apply(store, decodeRow[accountpb.Command](command))
}

func (t *transaction) executeCommand(command *accountpb.Command) error {
	switch body := command.Body.(type) {
	case *accountpb.Command_Enrol:
		return t.editAccount(t.caller.User).enrolDevice(body.Enrol)
	case *accountpb.Command_RequestLink:
		return t.editAccount(t.caller.User).requestLink(body.RequestLink)
	case *accountpb.Command_PrepareLink:
		return t.editAccount(t.caller.User).prepareLink(body.PrepareLink.DeviceKey)
	case *accountpb.Command_InnerCommit:
		return t.editAccount(t.caller.User).commitInner(body.InnerCommit)
	case *accountpb.Command_InnerMessage:
		return t.editAccount(t.caller.User).appendInnerMessage(body.InnerMessage.Message)
	case *accountpb.Command_AnnounceCatchUpKey:
		return t.editAccount(t.caller.User).announceCatchUpKey(body.AnnounceCatchUpKey)
	case *accountpb.Command_Revoke:
		return t.editAccount(t.caller.User).revokeDevice(body.Revoke)
	case *accountpb.Command_ApproveRecovery:
		return t.editAccount(t.caller.User).approveRecovery(body.ApproveRecovery)
	case *accountpb.Command_DecideReview:
		return t.editAccount(t.caller.User).decideReview(body.DecideReview)
	case *accountpb.Command_RequestErasure:
		return t.editAccount(t.caller.User).requestErasure(body.RequestErasure)
	case *accountpb.Command_ConfirmErasure:
		t.editAccount(t.caller.User).confirmErasure(body.ConfirmErasure)
	case *accountpb.Command_SaveProviderKeys:
		t.saveProviderKeys(body.SaveProviderKeys)
	case *accountpb.Command_ReserveSubject:
		return t.reserveSubject(body.ReserveSubject, command.TakenUser)
	case *accountpb.Command_SaveDeactivations:
		t.saveDeactivations(body.SaveDeactivations.Entries)
	case *accountpb.Command_SaveDirectoryKeys:
		t.saveDirectoryKeys(body.SaveDirectoryKeys)
	case *accountpb.Command_SaveJob:
		t.saveJob(body.SaveJob)
	case *accountpb.Command_CloseJob:
		t.closeJob()
	case *accountpb.Command_Deactivate:
		return t.editAccount(t.caller.User).deactivateAccount()
	case *accountpb.Command_ReserveGenerations:
		return t.editAccount(t.caller.User).reserveGenerations(body.ReserveGenerations)
	case *accountpb.Command_Upload:
		return t.editAccount(t.caller.User).uploadKeyPackages(body.Upload)
	case *accountpb.Command_DeleteKeyPackages:
		t.editAccount(body.DeleteKeyPackages.User).deleteKeyPackages(body.DeleteKeyPackages.KeyPackageRefs)
	case *accountpb.Command_Claim:
		return t.editAccount(body.Claim.User).claimKeyPackage(body.Claim)
	case *accountpb.Command_PrepareJoin:
		return t.prepareJoins(body.PrepareJoin, command.DefaultQuota)
	case *accountpb.Command_Charge:
		return t.editAccount(body.Charge.User).applyCharge(body.Charge, command.DefaultQuota)
	case *accountpb.Command_SetQuota:
		return t.editAccount(body.SetQuota.User).setQuota(body.SetQuota, command.DefaultQuota)
	case *accountpb.Command_Reports:
		for _, report := range body.Reports.Reports {
			t.editAccount(report.User).applyReport(report)
		}
	case *accountpb.Command_ConfirmLeases:
		t.confirmLeases(body.ConfirmLeases)
	case *accountpb.Command_ChangeLeaseHolders:
		t.changeLeaseHolders(body.ChangeLeaseHolders)
	case *accountpb.Command_RecordEviction:
		t.editAccount(body.RecordEviction.User).recordEviction(body.RecordEviction)
	case *accountpb.Command_RecordSeal:
		t.editAccount(t.caller.User).recordSeal(body.RecordSeal)
		t.editAccount(t.caller.User).recordNotification(command.NotifiedCount)
	case *accountpb.Command_ConfirmAnnouncement:
		t.confirmAnnouncement(t.caller.User, body.ConfirmAnnouncement)
	case *accountpb.Command_ConfirmDurability:
		t.editAccount(t.caller.User).confirmDurability(body.ConfirmDurability, command.DurableReportKeys)
	case *accountpb.Command_RecordUndo:
		t.editAccount(t.caller.User).recordUndo(body.RecordUndo)
	case *accountpb.Command_RecordAuthentications:
		t.recordAuthentications(body.RecordAuthentications.Entries)
	case *accountpb.Command_Replay:
		t.replayEntry(body.Replay)
	case *accountpb.Command_Restore:
		t.applyRestoreStep(body.Restore)
	case *accountpb.Command_ReassignName:
		t.editAccount(t.caller.User).reassignName(body.ReassignName)
	case *accountpb.Command_IndexAccounts:
		t.indexAccounts()
	case *accountpb.Command_ExpireRows:
		t.expireRows(body.ExpireRows)
	default:
		return korvelv1.Errorf(korvelv1.Error_INTERNAL, "account command has no body")
	}
	return nil
}

// editAccount returns the transaction's editor of user. An absent account reads as an empty one.
func (t *transaction) editAccount(user string) *editor {
	if e := t.editors[user]; e != nil {
		return e
	}
	account := GetAccount(t.store, user)
	if account == nil {
		account = &accountpb.Account{}
	}
	e := &editor{transaction: t, Account: account, user: user, wasPending: t.isListedAsPending(account)}
	e.change = Change{
		User: user, Account: account, PreviousSequence: account.HeadSequence, PreviousMembershipVersion: account.MembershipVersion,
	}
	t.editors[user], t.editorsOrder = e, append(t.editorsOrder, e)
	return e
}

func (t *transaction) editShardState() *accountpb.ShardState {
	if t.shardState == nil {
		t.shardState = GetShardState(t.store)
		t.shardState.FormatVersion = t.getWrittenFormatVersion()
	}
	return t.shardState
}

func (t *transaction) saveRows() {
	for _, e := range t.editorsOrder {
		if e.isModified {
			e.saveAccount()
		}
	}
	if t.shardState != nil {
		t.store.Set(tableShard.buildKey(nil), encodeRow(t.shardState))
	}
}

func (e *editor) saveAccount() {
	e.settleRevocations()
	e.store.Set(tableAccount.buildKey([]byte(e.user)), encodeRow(e.Account))
	if isPending := e.isListedAsPending(e.Account); isPending && !e.wasPending {
		e.store.Set(tablePending.buildKey([]byte(e.user)), nil)
	} else if !isPending && e.wasPending {
		e.store.Delete(tablePending.buildKey([]byte(e.user)))
	}
	e.saveAnnouncement()
	e.result.Changes = append(e.result.Changes, &e.change)
}

func (e *editor) markVisibleChange() { e.isModified, e.change.IsVisible = true, true }

func (e *editor) setRow(t table, suffix []byte, row marshaler) {
	e.store.Set(t.buildUserKey(e.user, suffix), encodeRow(row))
}

func (e *editor) deleteRow(t table, suffix []byte) { e.store.Delete(t.buildUserKey(e.user, suffix)) }

func (e *editor) hasRow(t table, suffix []byte) bool {
	_, found := e.store.Get(t.buildUserKey(e.user, suffix))
	return found
}
