package group

import (
	"encoding/binary"
	"fmt"
	"sync"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The first byte of a command. Its high four bits are the format version.
const (
	protobufCommandFormat = 0x10
	messageCommandFormat  = 0x11
	archiveCommandFormat  = 0x12
	// hintedMessageFormat is a message command, a hint and the hint's length in two bytes.
	hintedMessageFormat = 0x13
	// wrappedMessageFormat is the command of a wrapped message, and the digest of its WrapPlan.
	wrappedMessageFormat = 0x14
)

// Machine is the deterministic state machine of one group shard.
type Machine struct {
	// cacheMutex guards groups and its values.
	cacheMutex sync.Mutex
	// groups and counters are derived from the store and never affect a result.
	groups   *stateCache
	counters *grouppb.Counters
	// keyBuffer and valueBuffer are reused for each record, since the store copies.
	keyBuffer, valueBuffer []byte
	transaction            transaction
}

// NewMachine returns a state machine whose cache holds at most about getCacheBytes().
func NewMachine(getCacheBytes func() int) *Machine {
	return &Machine{groups: newStateCache(getCacheBytes)}
}

// ResetCaches implements shard.StateMachine.
func (m *Machine) ResetCaches() {
	m.cacheMutex.Lock()
	defer m.cacheMutex.Unlock()
	m.groups.dropGroups()
	m.counters = nil
}

// Result is the outcome of one command.
type Result struct {
	// Err is nil if the command, or an earlier copy of it, was applied.
	Err error
	// Sequence is that of the command's first record.
	Sequence uint64
	GroupID  ID
	// message is the encoded record of a message that the command appended.
	message []byte
	// Effects is nil for a message.
	*Effects
}

// Effects is the part of a Result that a message does not have.
type Effects struct {
	Records []*korvelv1.Record
	// RemovedUsers may read nothing after Records[0].
	RemovedUsers []string
	// AddedUsers may read from Records[0] on.
	AddedUsers []string
	// AbridgementPlan is that of Records[0], or empty.
	AbridgementPlan []byte
	// Reports is the content of the new outbox row OutboxID or, if that is zero, answers a Resolve.
	Reports  []*servicepb.MembershipReport
	OutboxID uint64
	// HasMore means that an Expire or an AcknowledgeReports reached its work limit.
	HasMore bool
	// NeedsLedger means that the command has appended an entry to the ledger.
	NeedsLedger bool
	Restore     *servicepb.RestoreResult
}

// currentRulesVersion is the Command.rules_version that a leader proposes.
const currentRulesVersion = 5

// EncodeCommand sets the rules version of command and returns its log entry.
func EncodeCommand(command *grouppb.Command) ([]byte, error) {
	command.RulesVersion = currentRulesVersion
	return marshalCommand(command)
}

func marshalCommand(command *grouppb.Command) ([]byte, error) {
	encoded := make([]byte, 1+command.SizeVT())
	encoded[0] = protobufCommandFormat
	_, err := command.MarshalToSizedBufferVT(encoded[1:])
	return encoded, err
}

// transaction is the application of one command.
type transaction struct {
	View
	machine *Machine
	store   shard.Store
	result  *Result
	// actor is that of the command, and loggedChanges are the entries that the command has appended.
	actor         *servicepb.Actor
	loggedChanges []*servicepb.ChangeLogEntry
	// rulesVersion is that of the command.
	rulesVersion uint32
	// isImport is set for a command of an Importer.
	isImport bool
	// hasStartedEpoch is set once the command, a commit, has changed the group's epoch.
	hasStartedEpoch bool
	// repeatedRemovals are the users whose leaves the command removes after their memberships have ended.
	repeatedRemovals []string
	// undoneRanges are the memberships that the command has undone.
	undoneRanges []*servicepb.UndoneRange
	// undoReport is that of the command, until it is queued.
	undoReport *servicepb.MembershipReport
}

// Apply implements shard.StateMachine. It returns a *Result. It panics on a command or row that
// it cannot read, because skipping one would make this replica diverge from the others.
func (m *Machine) Apply(store shard.Store, command []byte) any {
	m.cacheMutex.Lock()
	defer m.cacheMutex.Unlock()
	m.groups.startCommand(store.GetAppliedIndex())
	t := &m.transaction
	*t = transaction{View: View{reader: store}, machine: m, store: store, result: &Result{}}
	if len(command) > messageHeaderBytes && (command[0] == messageCommandFormat || command[0] == hintedMessageFormat || command[0] == wrappedMessageFormat) {
		t.result.Err = t.applyMessage(command)
	} else if len(command) > 0 && command[0] == protobufCommandFormat {
		t.result.Err = t.applyCommand(t.decodeCommand(command[1:]))
	} else if len(command) > 0 && command[0] == archiveCommandFormat {
		t.applyArchive(decodeRow[grouppb.Archive](&t.View, command[1:]))
	} else {
		t.err = fmt.Errorf("%w: command starts with %.1x", ErrUnreadable, command)
	}
	if t.err != nil {
		panic(t.err)
	}
	return t.result
}

func (t *transaction) applyCommand(command *grouppb.Command) error {
	t.result.Effects, t.actor, t.rulesVersion = &Effects{}, command.Actor, command.RulesVersion
	copy(t.result.GroupID[:], command.GroupId)
	t.undoReport = command.UndoReport
	t.loadHints(command.Hints)
	if err := t.checkWriters(t.result.GroupID, command); err != nil {
		return err
	}
	switch id := t.result.GroupID; body := command.Body.(type) {
	case *grouppb.Command_Commit:
		return t.applyCommit(id, body.Commit)
	case *grouppb.Command_RequestRemoval:
		return t.applyRequestRemoval(id, body.RequestRemoval)
	case *grouppb.Command_CancelRejoin:
		return t.applyCancelRejoin(id, body.CancelRejoin.User)
	case *grouppb.Command_Expel:
		return t.applyExpel(id, body.Expel)
	case *grouppb.Command_Reinstate:
		return t.applyReinstate(id, body.Reinstate)
	case *grouppb.Command_SuspectCommits:
		t.applySuspectCommits(id, body.SuspectCommits)
	case *grouppb.Command_AdvanceAudit:
		t.applyAdvanceAudit(body.AdvanceAudit)
	case *grouppb.Command_RemoveForgedLeaf:
		return t.applyRemoveForgedLeaf(id, body.RemoveForgedLeaf)
	case *grouppb.Command_Refuse:
		return t.applyRefuse(id, body.Refuse)
	case *grouppb.Command_Seal:
		t.applySeal(body.Seal)
	case *grouppb.Command_FenceWraps:
		t.applyFenceWraps(id, body.FenceWraps)
	case *grouppb.Command_SealBudget:
		t.applySealBudget(id, body.SealBudget)
	case *grouppb.Command_DepositEscrow:
		t.applyDepositEscrow(id, body.DepositEscrow)
	case *grouppb.Command_StoreAttestation:
		t.applyStoreAttestation(id, body.StoreAttestation)
	case *grouppb.Command_DeferDeposit:
		t.applyDeferDeposit(id, body.DeferDeposit)
	case *grouppb.Command_Restore:
		t.applyRestoreStep(body.Restore)
	case *grouppb.Command_FinishRebuild:
		return t.applyFinishRebuild(id, body.FinishRebuild)
	case *grouppb.Command_FinishRepair:
		t.applyFinishRepair(id, body.FinishRepair)
	case *grouppb.Command_VerifiedEpochs:
		t.applyVerifiedEpochs(id, body.VerifiedEpochs)
	case *grouppb.Command_Resolve:
		t.applyResolve(body.Resolve)
	case *grouppb.Command_AcknowledgeReports:
		t.applyAcknowledgeReports(body.AcknowledgeReports)
	case *grouppb.Command_Expire:
		t.applyExpire(body.Expire)
	default:
		t.recordError(fmt.Errorf("%w: command of unknown type", ErrUnreadable))
	}
	return nil
}

// loadGroup returns the cached state of a group, or nil if the group does not exist.
func (t *transaction) loadGroup(id ID) *groupState {
	group := t.machine.groups.getGroup(id)
	if group == nil {
		if group = t.readGroup(id); group != nil {
			t.machine.cacheGroup(group)
		}
	}
	return group
}

func (m *Machine) cacheGroup(group *groupState) { m.groups.putGroup(group) }

func (t *transaction) saveGroup(group *groupState) {
	t.saveRow(groupTable.buildPrefix(group.id), &group.Group)
}

func (t *transaction) saveRow(key []byte, row interface{ MarshalVT() ([]byte, error) }) {
	value, err := row.MarshalVT()
	t.recordError(err)
	t.store.Set(key, value)
}

func (t *transaction) loadCounters() *grouppb.Counters {
	if t.machine.counters == nil {
		t.machine.counters = t.readCounters()
	}
	return t.machine.counters
}

// deleteRows deletes a group's rows of a table that holds few of them.
func (t *transaction) deleteRows(from table, id ID) {
	t.deleteRange(from.buildPrefix(id), (from + 1).buildPrefix(id), nil)
}

// deleteRange deletes the rows in [start, end), except those for which a non-nil isKept is true.
func (t *transaction) deleteRange(start, end []byte, isKept func(value []byte) bool) {
	var keys []string
	t.store.Scan(start, end, func(key, value []byte) bool {
		if isKept == nil || !isKept(value) {
			keys = append(keys, string(key))
		}
		return true
	})
	for _, key := range keys {
		t.store.Delete([]byte(key))
	}
}

// appendHandshake appends a record that is not a message and returns its sequence.
func (t *transaction) appendHandshake(group *groupState, record *korvelv1.Record, leafReferences []byte) uint64 {
	encoded := appendRecord(t.machine.valueBuffer[:0], record, messageSender{}, nil, leafReferences)
	record.Sequence = t.appendEncodedRecord(group, encoded, fingerprint{})
	t.result.Records = append(t.result.Records, record)
	return record.Sequence
}

// maxReusedBufferBytes keeps one large commit from being retained as the value buffer.
const maxReusedBufferBytes = 64 << 10

// appendEncodedRecord returns the record's sequence. encoded may be a prefix of the machine's valueBuffer.
func (t *transaction) appendEncodedRecord(group *groupState, encoded []byte, appended fingerprint) uint64 {
	m, clock := t.machine, t.loadCounters().Clock
	group.advanceHead(appended)
	m.keyBuffer = binary.BigEndian.AppendUint64(recordTable.appendPrefix(m.keyBuffer[:0], group.id), group.head)
	value := append(binary.BigEndian.AppendUint32(m.valueBuffer[:0], clock), encoded[4:]...)
	t.store.Set(m.keyBuffer, value)
	if len(value) <= maxReusedBufferBytes {
		m.valueBuffer = value
	}
	if !group.IsExpiryQueued {
		t.queueExpiry(group, clock)
		t.saveGroup(group)
	}
	return group.head
}
