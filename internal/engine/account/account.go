package account

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/refresh"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/engine/trust"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// maxPushedUpdates bounds the queue of pushed account updates. The rest is synced.
const maxPushedUpdates = 256

// Config has the options of engine.Config and engine.Hooks that concern the account.
type Config struct {
	RootKey            ed25519.PublicKey
	IssuerKeys         []ed25519.PublicKey
	KeyPackageCount    int
	SelfUpdateInterval time.Duration
	DisableRefresh     bool
	// Publish is that of the inbox.
	Publish func([]store.Change, []inbox.Event)
	Observe func(api.Observation)
	Logger  *slog.Logger
}

// Groups is what the account needs of the outer groups. Only ScheduleEscrowKeyUpdates may block, and the others may be
// called under the account's mutex.
type Groups interface {
	// ApplyMembership takes an entry of the membership index. isJoined reports that the group needs a subscription.
	ApplyMembership(id api.GroupID, entry *korvelv1.Membership) (isJoined bool)
	// ScheduleGroups starts the work that follows ApplyMembership.
	ScheduleGroups(changed, joined []api.GroupID)
	// GetView returns the zero State for an unknown group.
	GetView(api.GroupID) groupstate.State
	ListViews() iter.Seq2[api.GroupID, groupstate.State]
	// ScheduleEscrowKeyUpdates makes the update of each leaf due for which NeedsEscrowKeyUpdate holds.
	ScheduleEscrowKeyUpdates(context.Context) error
}

// Refresher is what the account needs of the refresh of stale leaves. Its methods do not block, and may be called under
// the account's mutex. Those without a comment are the methods of refresh.Scheduler.
type Refresher interface {
	// ReportAccount takes an event without Groups.
	ReportAccount(event refresh.AccountChanged, changedGroups []api.GroupID)
	// ReportReplacement follows the upload of a Replacement.
	ReportReplacement(revocationCount uint64)
	IsResponsible() bool
	NeedsReplacement() bool
	CountRemainingAttempts() int
}

// Account follows the account's log and membership index.
type Account struct {
	session   *session.Session
	writer    *persist.Writer
	keyring   *virtualclient.Keyring
	trust     *trust.Domain
	limiter   *cpulimit.Limiter
	config    Config
	groups    Groups
	refresher Refresher

	revocationCount atomic.Uint64
	// retentionEndUnixMs is until when ConsumeOperation defers its deletions.
	retentionEndUnixMs atomic.Int64
	// changed is broadcast after each update.
	changed concurrency.Signal

	// operationMutex serialises inner commits and reservations.
	uploadMutex, operationMutex, syncMutex                              concurrency.ContextMutex
	followTask, innerTask, reserveTask, keyPackageTask, replacementTask session.Task
	// missedEpochMutex and missedUploadMutex are held for one page of fetchMissedPage.
	missedEpochMutex, missedUploadMutex concurrency.ContextMutex
	missedEpochTask                     session.Task
	keyringTask                         session.Task
	deviceEventTask                     session.Task
	uploadTimeout                       uploadTimeout
	// startedSyncs and completedSync number the syncs, so that concurrent callers share one.
	startedSyncs    atomic.Uint64
	completedSync   uint64
	isSyncRequested atomic.Bool
	// mayNeedUpload reports that an update has shown a low pool since Sync last refilled it.
	mayNeedUpload atomic.Bool

	pushMutex sync.Mutex
	pushes    []*korvelv1.AccountUpdate

	// mutex guards the remaining fields. inner and credential are decoded from stored.
	mutex  sync.Mutex
	stored *storepb.Account
	inner  *virtualclient.InnerGroup
	// transferOpener is inner with its deleted transfer key, for the transfers of siblings that answered at the same time.
	transferOpener *virtualclient.InnerGroup
	// pending holds the own inner commits whose outcome is not applied, by store key.
	pending      map[string]*virtualclient.Transition
	pendingWrite *persist.Batch
	credential   *credential.Credential
	// ranges is never stored (I7).
	ranges           []*korvelv1.GenerationRange
	reservationCount int
	revocations      map[credential.DeviceID]*korvelv1.RevocationStatus
	// lastResortSequence is the latest head at which the service had a current last-resort KeyPackage.
	lastResortSequence uint64
	// doneCount is the count of the latest revocation that was done at the membership cursor.
	doneCount uint64
	// indexIncarnation is the latest incarnation for which endLostMemberships has run.
	indexIncarnation uint64
	// epochsDeadline is until when the device waits for missed epochs after an inner resync.
	epochsDeadline time.Time
	// hasAllUploadsOfEpoch reports that the device has skipped no upload since it entered the inner epoch.
	hasAllUploadsOfEpoch bool
	// missCount is the number of calls of noteMissedEpoch and noteMissedUpload.
	missCount uint64
	// approvalCount is the number of running approvals of links.
	approvalCount atomic.Int32
	// hasCheckedEscrowKey is set while the keyring needs no escrowKeyTask. The mutex guards it.
	hasCheckedEscrowKey bool
	escrowKeyTask       session.Task
	// epochsWithoutEscrowKey is nil, or has the credential epochs of NeedsEscrowKeyUpdate.
	epochsWithoutEscrowKey atomic.Pointer[[]uint64]
}

// New returns the account of stored, which it then owns. writer is nil without a store. Attach must precede any other call.
func New(
	config Config, stored *storepb.Account, deviceSession *session.Session, writer *persist.Writer,
	keyring *virtualclient.Keyring, domain *trust.Domain, limiter *cpulimit.Limiter,
) *Account {
	return &Account{
		config: config, stored: stored, session: deviceSession, writer: writer, keyring: keyring, trust: domain, limiter: limiter,
		pending: map[string]*virtualclient.Transition{},
	}
}

// Attach supplies the parts that are built on the account.
func (a *Account) Attach(groups Groups, refresher Refresher) {
	a.groups, a.refresher = groups, refresher
}

// update runs change under the mutex, and stores the account afterwards.
func (a *Account) update(change func() error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer a.save(nil)
	return change()
}

// SaveState queues the account and its keyring for the store.
func (a *Account) SaveState() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.save(nil)
}

// save queues the keyring's changes, and then changes together with the account's cursors.
func (a *Account) save(changes []store.Change) {
	changes = append(changes, a.dropObsoletePending()...)
	if a.writer != nil {
		a.SaveKeyring()
		row := persist.EncodeChange(persist.AccountKey, a.stored)
		a.writer.Enqueue(append(changes, row, store.Change{Key: persist.AccountCopyKey, Value: row.Value}))
	}
}

// SaveKeyring queues the keyring's changes. The device must have a store.
func (a *Account) SaveKeyring() {
	// The callback cannot fail: the writer reports write errors.
	_ = a.keyring.SaveChanges(func(records []virtualclient.Record) error {
		changes := make([]store.Change, len(records))
		for index, record := range records {
			changes[index] = store.Change{Key: persist.KeyringPrefix + hex.EncodeToString(record.Key), Value: record.Value}
		}
		a.writer.Enqueue(changes)
		return nil
	})
}

// GetExternalSenders returns the external_senders extension of a new group.
func (a *Account) GetExternalSenders() []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.stored.ExternalSenders
}

// GetRevocationCount returns the highest revocation count that the device knows. It takes no lock.
func (a *Account) GetRevocationCount() uint64 { return a.revocationCount.Load() }

// GetRecoveryCount returns the revocation count at which this device has founded the inner group.
func (a *Account) GetRecoveryCount() uint64 {
	return readLocked(a, func() uint64 { return a.stored.RecoveryCount })
}

// GetLinkCredentialEpoch returns the credential epoch at which this device was linked, or zero.
func (a *Account) GetLinkCredentialEpoch() uint64 {
	return readLocked(a, func() uint64 { return a.stored.LinkCredentialEpoch })
}

// GetIndexEntry returns the entry of the group id, or nil, and the version of the membership index that has it.
func (a *Account) GetIndexEntry(id api.GroupID) (entry *korvelv1.Membership, version uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.groups.GetView(id).Membership, a.stored.MembershipVersion
}

// HandleConnect precedes each connection. It drops the previous one's unapplied pushes, because a restore may have lost
// what they report. The sync that follows the authentication replaces them.
func (a *Account) HandleConnect() {
	a.pushMutex.Lock()
	a.pushes = nil
	a.pushMutex.Unlock()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.restartEpochsDeadline()
}

// HandlePush applies update in the background. It does not block.
func (a *Account) HandlePush(update *korvelv1.AccountUpdate) {
	if !a.session.IsEnrolled() {
		return
	}
	a.session.KeepReceipt(update.HistoryReceipt, false)
	a.pushMutex.Lock()
	if len(a.pushes) < maxPushedUpdates {
		a.pushes = append(a.pushes, update)
	} else {
		a.isSyncRequested.Store(true)
	}
	a.pushMutex.Unlock()
	a.session.ScheduleTask(&a.followTask, a.followLog)
}

// RequestSync starts a sync in the background.
func (a *Account) RequestSync() {
	a.isSyncRequested.Store(true)
	a.session.ScheduleTask(&a.followTask, a.followLog)
}

// followLog is the background work that applies pushes and fills the holes between them.
func (a *Account) followLog(ctx context.Context) error {
	a.pushMutex.Lock()
	pushes := a.pushes
	a.pushes = nil
	a.pushMutex.Unlock()
	needsSync := a.isSyncRequested.Swap(false)
	for _, update := range pushes {
		isComplete, err := a.applyUpdate(update, nil)
		needsSync = needsSync || !isComplete || err != nil
	}
	if !needsSync {
		return nil
	}
	err := a.Sync(ctx)
	if err != nil {
		a.isSyncRequested.Store(true)
	}
	return err
}

func (a *Account) buildSyncRequest() *korvelv1.SyncAccountRequest {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return &korvelv1.SyncAccountRequest{AfterSequence: a.stored.Sequence, AfterMembershipVersion: a.stored.MembershipVersion}
}

// Sync applies everything that the account recorded before this call.
func (a *Account) Sync(ctx context.Context) error {
	earlierSyncs := a.startedSyncs.Load()
	c, err := a.session.GetConnection()
	if err != nil {
		return err
	}
	if err := a.syncMutex.Lock(ctx); err != nil {
		return err
	}
	defer a.syncMutex.Unlock()
	for a.completedSync <= earlierSyncs {
		number, knownCount := a.startedSyncs.Add(1), a.GetRevocationCount()
		response, err := a.session.CallWithPriority(ctx, &korvelv1.Request{
			Body: &korvelv1.Request_SyncAccount{SyncAccount: a.buildSyncRequest()},
		})
		if err != nil {
			return err
		}
		if err := a.checkSeenRevocations(ctx, response.GetAccount(), knownCount); err != nil {
			return err
		}
		if isComplete, err := a.applySyncResponse(response); err != nil {
			return err
		} else if isComplete {
			a.completedSync = number
		}
	}
	c.MarkAccountKnown()
	return nil
}

// applySyncResponse is applyUpdate for a reply to the account's own cursors, in which a hole means
// that records have expired.
func (a *Account) applySyncResponse(response *korvelv1.Response) (isComplete bool, err error) {
	update := response.GetAccount()
	if update == nil {
		return false, fmt.Errorf("%w: no AccountUpdate", failure.ErrInvalidResponse)
	}
	a.mutex.Lock()
	if len(update.Records) > 0 && update.Records[0].Sequence > a.stored.Sequence && !a.isNextRecord(update.Records[0]) {
		a.noteMissedEpoch(a.stored.Sequence + 1)
		a.skipUploads(a.stored.Sequence + 1)
		a.stored.Sequence, a.stored.InnerIsLost = update.Records[0].Sequence-1, true
	}
	a.mutex.Unlock()
	return a.applyUpdate(update, response.Generations)
}

// applyUpdate applies the parts of update that continue the cursors, and starts the work that
// follows. isComplete reports that nothing was missing.
func (a *Account) applyUpdate(update *korvelv1.AccountUpdate, ranges []*korvelv1.GenerationRange) (isComplete bool, err error) {
	change := accountChange{Account: a}
	a.mutex.Lock()
	a.addRanges(ranges...)
	err = change.apply(update)
	isComplete = !update.HasMore && a.stored.Sequence >= update.HeadSequence &&
		a.stored.MembershipVersion >= update.MembershipVersion
	if isComplete && a.deleteUsedCatchUpKeys() {
		a.save(nil)
	}
	if isComplete && a.stored.NeedsEscrowKey {
		a.stored.InnerIsLost = true
	}
	needsLeafUpdates := isComplete && !a.hasCheckedEscrowKey && a.lacksEscrowKey()
	a.hasCheckedEscrowKey = a.hasCheckedEscrowKey || isComplete && !needsLeafUpdates
	needsInnerWork, needsEpochs := a.needsInnerWork(), a.stored.MissedEpochSequence != 0 && !a.stored.InnerIsLost
	hasDeviceChanges := isComplete && a.buildDeviceView().HasChanges(a.stored.ReportedDevices)
	change.event.UrgentGroups = parseGroupIDs(update.UrgentGroupIds)
	change.event.UnattendedGroups = parseGroupIDs(update.UnattendedGroupIds)
	a.reportChange(change.event, change.changedGroups)
	a.mutex.Unlock()
	a.changed.Broadcast()

	a.groups.ScheduleGroups(change.changedGroups, change.joinedGroups)
	if needsInnerWork {
		a.session.ScheduleTask(&a.innerTask, a.maintainInnerGroup)
	}
	if hasDeviceChanges {
		a.session.ScheduleTask(&a.deviceEventTask, a.ReportDeviceChanges)
	}
	if needsEpochs {
		a.session.ScheduleTask(&a.missedEpochTask, a.fetchMissedEpochs)
	}
	if needsLeafUpdates {
		a.session.ScheduleTask(&a.escrowKeyTask, a.updateLeavesWithoutEscrowKey)
	}
	hasLastResort := update.HasLastResort && !update.IsLastResortShortLived
	isPoolLow := a.isPoolLow(update.KeyPackageCount, hasLastResort)
	if isPoolLow {
		a.mayNeedUpload.Store(true)
	}
	if isPoolLow && a.refresher.IsResponsible() {
		a.ScheduleKeyPackageUpload()
	}
	return isComplete, err
}

// reportChange completes event with the state of the account, and passes it to the refresher. The caller holds the mutex.
func (a *Account) reportChange(event refresh.AccountChanged, changedGroups []api.GroupID) {
	event.RevocationCount, event.AwaitsCredential = a.stored.RevocationCount, !a.hasCurrentCredential()
	for _, status := range a.revocations {
		event.IsJob = event.IsJob || status.RevocationCount == event.RevocationCount && status.JobId != ""
		if !status.Done {
			event.RevokedTags = append(event.RevokedTags, korvelv1.ComputeDeviceTag(status.DeviceKey))
		}
	}
	slices.Sort(event.RevokedTags)
	a.refresher.ReportAccount(event, changedGroups)
}

// parseGroupIDs omits those of a wrong length.
func parseGroupIDs(encoded [][]byte) (ids []refresh.GroupID) {
	for _, id := range encoded {
		if len(id) == len(api.GroupID{}) {
			ids = append(ids, api.GroupID(id))
		}
	}
	return ids
}

// accountChange applies one AccountUpdate under the account's mutex.
type accountChange struct {
	*Account
	changes                     []store.Change
	changedGroups, joinedGroups []api.GroupID
	// event has OwnCount after an inner Remove by this device.
	event refresh.AccountChanged
}

func (c *accountChange) apply(update *korvelv1.AccountUpdate) error {
	sequence, version := c.stored.Sequence, c.stored.MembershipVersion
	needsSave := c.adoptCatchUpKeys(update.CatchUpKeys)
	defer func() {
		if needsSave || c.stored.Sequence != sequence || c.stored.MembershipVersion != version || len(c.changes) > 0 {
			c.save(c.changes)
		}
	}()
	if update.HasLastResort {
		c.lastResortSequence = max(c.lastResortSequence, update.HeadSequence)
	}
	if update.RevocationCount > c.stored.RevocationCount {
		c.stored.RevocationCount = update.RevocationCount
		c.revocationCount.Store(update.RevocationCount)
	}
	for _, record := range update.Records {
		if c.isNextRecord(record) {
			c.updateEscrowKeyRequest(record)
			if err := c.applyRecord(record); err != nil {
				return fmt.Errorf("applying account record %d: %w", record.Sequence, err)
			}
			c.stored.Sequence = record.Sequence
		}
	}
	if update.AfterMembershipVersion <= version && update.MembershipVersion > version {
		for _, membership := range update.Memberships {
			c.applyMembership(membership)
		}
		c.stored.MembershipVersion = update.MembershipVersion
	}
	if !update.HasMore && c.stored.MembershipVersion >= update.MembershipVersion {
		c.endLostMemberships(update.MembershipVersion)
	}
	for _, status := range update.Revocations {
		if status.Done || update.MembershipVersion >= version {
			needsSave = c.applyRevocationStatus(status) || needsSave
		}
		if status.Done && !update.HasMore && c.stored.MembershipVersion >= update.MembershipVersion {
			c.doneCount = max(c.doneCount, status.RevocationCount)
		}
	}
	return nil
}

func (c *accountChange) applyMembership(membership *korvelv1.Membership) {
	if len(membership.GroupId) != len(api.GroupID{}) {
		return
	}
	id := api.GroupID(membership.GroupId)
	c.changedGroups = append(c.changedGroups, id)
	isJoined := c.groups.ApplyMembership(id, membership)
	if isJoined {
		c.joinedGroups = append(c.joinedGroups, id)
	}
	if c.writer != nil {
		c.changes = append(c.changes, persist.EncodeChange(persist.MembershipPrefix+id.String(), membership))
	}
}
