package engine

import (
	"context"
	"encoding/hex"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/refresh"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// maxPushedUpdates bounds the queue of pushed account updates. The rest is synced.
const maxPushedUpdates = 256

// account follows the account's log and membership index.
type account struct {
	device          *Device
	revocationCount atomic.Uint64
	// retentionEndUnixMs is until when consumeOperation defers its deletions.
	retentionEndUnixMs atomic.Int64
	// changed is broadcast after each update.
	changed concurrency.Signal

	// operationMutex serialises inner commits and reservations. uploadMutex precedes it, and
	// syncMutex follows it.
	uploadMutex, operationMutex, syncMutex                              concurrency.ContextMutex
	followTask, innerTask, reserveTask, keyPackageTask, replacementTask session.Task
	// missedEpochMutex and missedUploadMutex are held for one page of fetchMissedPage. Only mutex follows them.
	missedEpochMutex, missedUploadMutex concurrency.ContextMutex
	missedEpochTask                     session.Task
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
	revocations      map[ID]*korvelv1.RevocationStatus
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
	// approvalCount is the number of running calls of ApproveLink.
	approvalCount atomic.Int32
	// hasCheckedEscrowKey is set while the keyring needs no escrowKeyTask. The mutex guards it.
	hasCheckedEscrowKey bool
	escrowKeyTask       session.Task
	// epochsWithoutEscrowKey is nil, or has the credential epochs whose leaves scheduleEscrowKeyUpdate replaces.
	epochsWithoutEscrowKey atomic.Pointer[[]uint64]
}

// update runs change under the mutex, and stores the account afterwards.
func (a *account) update(change func() error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer a.save(nil)
	return change()
}

// save queues the keyring's changes, and then changes together with the account's cursors.
func (a *account) save(changes []store.Change) {
	changes = append(changes, a.dropObsoletePending()...)
	if d := a.device; d.writer != nil {
		d.saveKeyring()
		row := persist.EncodeChange(persist.AccountKey, a.stored)
		d.writer.Enqueue(append(changes, row, store.Change{Key: persist.AccountCopyKey, Value: row.Value}))
	}
}

func (d *Device) saveKeyring() {
	// The callback cannot fail: the writer reports write errors.
	_ = d.keyring.SaveChanges(func(records []virtualclient.Record) error {
		changes := make([]store.Change, len(records))
		for index, record := range records {
			changes[index] = store.Change{Key: persist.KeyringPrefix + hex.EncodeToString(record.Key), Value: record.Value}
		}
		d.writer.Enqueue(changes)
		return nil
	})
}

func (a *account) getExternalSenders() []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.stored.ExternalSenders
}

func (a *account) handlePush(update *korvelv1.AccountUpdate) {
	if !a.device.session.IsEnrolled() {
		return
	}
	a.device.session.KeepReceipt(update.HistoryReceipt, false)
	a.pushMutex.Lock()
	if len(a.pushes) < maxPushedUpdates {
		a.pushes = append(a.pushes, update)
	} else {
		a.isSyncRequested.Store(true)
	}
	a.pushMutex.Unlock()
	a.device.session.ScheduleTask(&a.followTask, a.followLog)
}

// requestSync starts a sync in the background.
func (a *account) requestSync() {
	a.isSyncRequested.Store(true)
	a.device.session.ScheduleTask(&a.followTask, a.followLog)
}

// followLog is the background work that applies pushes and fills the holes between them.
func (a *account) followLog(ctx context.Context) error {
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
	err := a.sync(ctx)
	if err != nil {
		a.isSyncRequested.Store(true)
	}
	return err
}

func (a *account) buildSyncRequest() *korvelv1.SyncAccountRequest {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return &korvelv1.SyncAccountRequest{AfterSequence: a.stored.Sequence, AfterMembershipVersion: a.stored.MembershipVersion}
}

// sync applies everything that the account recorded before this call.
func (a *account) sync(ctx context.Context) error {
	earlierSyncs := a.startedSyncs.Load()
	c, err := a.device.session.GetConnection()
	if err != nil {
		return err
	}
	if err := a.syncMutex.Lock(ctx); err != nil {
		return err
	}
	defer a.syncMutex.Unlock()
	for a.completedSync <= earlierSyncs {
		number, knownCount := a.startedSyncs.Add(1), a.revocationCount.Load()
		response, err := a.device.session.CallWithPriority(ctx, &korvelv1.Request{Body: &korvelv1.Request_SyncAccount{SyncAccount: a.buildSyncRequest()}})
		if err != nil {
			return err
		}
		if update := response.GetAccount(); korvelv1.GetIncarnation(update.GetHeadSequence()) > 0 && update.RevocationCount < knownCount {
			a.device.session.Stop(errLostRevocation)
			return errLostRevocation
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
func (a *account) applySyncResponse(response *korvelv1.Response) (isComplete bool, err error) {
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
func (a *account) applyUpdate(update *korvelv1.AccountUpdate, ranges []*korvelv1.GenerationRange) (isComplete bool, err error) {
	d, change := a.device, accountChange{account: a}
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
	d.refresher.reportAccount(change.event, change.changedGroups)
	a.mutex.Unlock()
	a.changed.Broadcast()

	for _, g := range change.changedGroups {
		g.schedule()
	}
	if c := d.session.FindConnection(); c != nil && len(change.joinedGroups) > 0 {
		c.Spawn(func() { d.subscribe(c.Context(), change.joinedGroups) })
	}
	if needsInnerWork {
		d.session.ScheduleTask(&a.innerTask, a.maintainInnerGroup)
	}
	if hasDeviceChanges {
		d.session.ScheduleTask(&a.deviceEventTask, a.reportDeviceChanges)
	}
	if needsEpochs {
		d.session.ScheduleTask(&a.missedEpochTask, a.fetchMissedEpochs)
	}
	if needsLeafUpdates {
		d.session.ScheduleTask(&a.escrowKeyTask, a.updateLeavesWithoutEscrowKey)
	}
	hasLastResort := update.HasLastResort && !update.IsLastResortShortLived
	isPoolLow := d.isPoolLow(update.KeyPackageCount, hasLastResort)
	if isPoolLow {
		a.mayNeedUpload.Store(true)
	}
	if isPoolLow && queryScheduler(&d.refresher, (*refresh.Scheduler).IsResponsible) {
		d.session.ScheduleTask(&a.keyPackageTask, d.replenishKeyPackages)
	}
	return isComplete, err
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
	*account
	changes                     []store.Change
	changedGroups, joinedGroups []*group
	// event has OwnCount after an inner Remove by this device.
	event refresh.AccountChanged
}

func (c *accountChange) apply(update *korvelv1.AccountUpdate) error {
	sequence, version := c.stored.Sequence, c.stored.MembershipVersion
	hasNewKeys := c.adoptCatchUpKeys(update.CatchUpKeys)
	defer func() {
		if hasNewKeys || c.stored.Sequence != sequence || c.stored.MembershipVersion != version || len(c.changes) > 0 {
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
			c.applyRevocationStatus(status)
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
	g := c.device.getOrAddGroup(api.GroupID(membership.GroupId))
	previous := g.getView().Membership // The account's mutex serializes its changes.
	g.handleEvent(groupstate.MembershipChanged{Membership: membership})
	c.changedGroups = append(c.changedGroups, g)
	// A Replacement starts no membership. If its record is not pushed, the download subscribes.
	if membership.JoinSequence != previous.GetJoinSequence() && (!membership.Delegated || !g.getView().IsActive()) {
		c.joinedGroups = append(c.joinedGroups, g)
	}
	if c.device.writer != nil {
		c.changes = append(c.changes, persist.EncodeChange(persist.MembershipPrefix+g.id.String(), membership))
	}
}
