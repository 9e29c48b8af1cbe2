package deviceengine

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/deviceengine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// GroupID identifies a group.
type GroupID [korvelv1.GroupIDBytes]byte

// NewGroupID returns a random GroupID.
func NewGroupID() (id GroupID) {
	rand.Read(id[:])
	return id
}

// ParseGroupID decodes the result of GroupID.String.
func ParseGroupID(text string) (GroupID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != korvelv1.GroupIDBytes {
		return GroupID{}, fmt.Errorf("%w: group ID %q is not %d hexadecimal digits", ErrInvalidArgument, text, 2*korvelv1.GroupIDBytes)
	}
	return GroupID(decoded), nil
}

// String returns id in hexadecimal.
func (id GroupID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id GroupID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *GroupID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseGroupID(string(text))
	return err
}

// groupStatus values are stored.
type groupStatus uint8

const (
	// statusNew: the device has never held the group's secrets.
	statusNew groupStatus = iota
	statusActive
	// statusLost: the user has a leaf whose secrets the device cannot compute.
	statusLost
	statusRemoved
)

// progress is the device's position in a group's log.
type progress struct {
	status       groupStatus
	hasLockout   bool
	isUnrepaired bool
	memberCount  uint32
	// sequence is the last record that was applied or reported as a gap.
	sequence uint64
	// epoch is the highest epoch that the device has seen.
	epoch uint64
	// revocationCount and credentialEpoch are those of the own leaf's credential.
	revocationCount, credentialEpoch uint64
	// repairTime is when a lost group resyncs, or an active group commits the service's proposals
	// or replaces a wrong GroupInfo.
	// updateTime is when the leaf is updated. Both are Unix milliseconds of the service, and zero if not set.
	repairTime, updateTime int64
	// With hasLockout, lockoutEpoch is the epoch whose leaves a malformed commit may have locked out.
	lockoutEpoch uint64
	// With isUnrepaired, other members may still have locked-out leaves of unrepairedEpoch.
	unrepairedEpoch uint64
	// joinSequence is the record after which the device has verified every commit. It is zero from the creation.
	joinSequence uint64
	// lastEpochs is an encoded storepb.LastEpochs, or empty.
	lastEpochs string
}

// groupView is what is known about a group without loading its state.
type groupView struct {
	progress
	// membership is the entry in the account's index, which may be behind or ahead of progress.
	membership *korvelv1.Membership
	// head is the highest sequence known to exist.
	head uint64
	// fetchTarget is the sequence up to which background work fetches, because the node does not push.
	fetchTarget uint64
	// reportedJoin is the sequence of the latest join that the group has reported.
	reportedJoin uint64
	// reportedRemoval is the sequence at which, according to the group, the membership ended.
	reportedRemoval uint64
	// unusableJoin is the sequence of the latest join that the device could not follow.
	unusableJoin uint64
	// resyncSequence and acceptedCount describe this device's accepted commits, applied or not.
	resyncSequence, acceptedCount uint64
	// isUnverified is set from loading until the head is read, since the store may be a backup.
	isUnverified bool
	// isRepairing is set while this device restores the other members, and hasRepaired from then on.
	isRepairing, hasRepaired bool
	// mayNeedRebuild is set from a RESTORE record until the service reports the group as rebuilt.
	mayNeedRebuild bool
}

// isMember reports whether, as far as the device knows, the user has a leaf or may rejoin.
func (v groupView) isMember() bool {
	isIndexed := v.membership != nil && v.membership.State != korvelv1.Membership_REMOVED
	switch v.status {
	case statusActive:
		return true
	case statusRemoved:
		return isIndexed && v.membership.Sequence >= v.sequence && v.membership.Sequence > v.reportedRemoval
	default:
		return isIndexed
	}
}

// isEvicted reports that the log and the account agree on an eviction, and that no later join is known.
func (v groupView) isEvicted() bool {
	return v.status == statusRemoved && v.membership.GetState() == korvelv1.Membership_EVICTED && v.isMember() && !v.needsJoin()
}

// getLatestJoin returns the sequence of the user's latest known Welcome, creation or external commit.
func (v groupView) getLatestJoin() uint64 {
	return max(v.membership.GetJoinSequence(), v.resyncSequence, v.reportedJoin)
}

func (v groupView) needsJoin() bool {
	return v.status != statusActive && v.getLatestJoin() >= v.sequence && v.getLatestJoin() > v.unusableJoin
}

// getLatestRemoval returns the sequence of the user's latest known removal, or zero.
func (v groupView) getLatestRemoval() uint64 {
	if v.membership.GetState() == korvelv1.Membership_REMOVED {
		return max(v.membership.Sequence, v.reportedRemoval)
	}
	return v.reportedRemoval
}

// needsRemoval reports a removal that the device cannot read in the log.
func (v groupView) needsRemoval() bool {
	if v.status == statusActive {
		// The service removes the last member without a commit.
		return v.sequence != 0 && v.sequence == v.getLatestRemoval()
	}
	// An evicted user can be removed later, without a commit.
	endsEviction := v.status == statusRemoved && v.membership.GetJoinSequence() != 0 && v.membership.GetSequence() > v.sequence
	return (v.status == statusLost || endsEviction) && !v.needsJoin() && v.membership.GetState() == korvelv1.Membership_REMOVED
}

func (v groupView) isLockedOut() bool {
	return v.status == statusLost && v.hasLockout
}

func (v groupView) awaitsRepair() bool {
	return v.isLockedOut() || v.isRepairing
}

func (v groupView) needsRecords() bool {
	return v.status == statusActive && v.head > v.sequence
}

func (v groupView) needsFetch() bool { return v.needsRecords() && v.sequence < v.fetchTarget }

// isStale implements I2 for the newest leaf that any source has reported.
func (v groupView) isStale(revocationCount uint64) bool {
	return v.getLeafCount() < revocationCount && v.hasLeaf()
}

func (v groupView) hasLeaf() bool {
	return v.membership.GetState() == korvelv1.Membership_MEMBER && v.isMember() ||
		v.status == statusActive && v.membership.GetSequence() <= v.sequence
}

// getLeafCount returns the revocation count of the user's leaf.
func (v groupView) getLeafCount() uint64 {
	return max(v.revocationCount, v.acceptedCount, v.membership.GetRevocationCount())
}

// getMaintenanceTime returns when, in Unix milliseconds, the group needs a background commit.
func (v groupView) getMaintenanceTime() (dueTime int64, isNeeded bool) {
	if v.status == statusActive {
		dueTime = cmp.Or(v.repairTime, v.updateTime)
		return dueTime, dueTime != 0
	}
	return v.repairTime, v.isMember() && !v.needsJoin()
}

// group is one outer group. While idle it has no goroutine and no timer.
type group struct {
	device *Device
	id     GroupID
	// callCount and isPermanent are guarded by Device.groupsMutex.
	callCount   int32
	isPermanent bool

	joinMutex, rebuildMutex                 contextMutex
	followTask, maintenanceTask, repairTask task
	// refusalMutex lets one sender at a time wait for a seal's end or make a deposit. depositCount counts those.
	refusalMutex contextMutex
	depositCount atomic.Uint32
	// lastDepositCheck is the latest record for which supplyPendingDeposit has succeeded.
	lastDepositCheck atomic.Pointer[Position]
	// updateCallCount counts the calls of updateLeaf. lastLeafUpdate is written under commitTurn.
	updateCallCount atomic.Uint64
	lastLeafUpdate  atomic.Pointer[leafUpdate]
	// removalsRepeatedAt is the cursor at which repeatLostRemovals last succeeded.
	removalsRepeatedAt atomic.Uint64
	// submittedLevels has a bit for each priority at which a job for the queue is waiting or running.
	submittedLevels atomic.Uint32
	// isScheduled reports that the refresh scheduler knows the leaf as stale. isRefreshing is set during a
	// refresh's attempts, which fetch the records that they need.
	isScheduled, isRefreshing atomic.Bool

	// fetchMutex serialises fetchKnownRecords.
	fetchMutex contextMutex

	// stateMutex is held during computation, never during a network call. It precedes mutex.
	stateMutex sync.Mutex
	state      groupState
	// formerMembers is used only without a store.
	formerMembers *storepb.FormerMembers
	// isReused reports a use of the state since its entry in stateCache was appended.
	isReused atomic.Bool
	isCached bool

	mutex sync.Mutex
	view  groupView
	// queue holds received records after view.sequence, sorted. Its elements are never overwritten.
	queue []*korvelv1.Record
	// sendWindow is nil while no Send is running.
	sendWindow *sendWindow
	// timerTime is the due time of the latest maintenance timer.
	timerTime int64
	// seenRemovals replaces the rows of rememberRemoval on a device without a store.
	seenRemovals map[string]uint64
	// lossCount counts the recent losses of the state, for the backoff between resyncs.
	lossCount uint8
	// queuedBytes is the share of queue in Device.queuedBytes.
	queuedBytes int32
}

func (g *group) getView() groupView {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.view
}

func (g *group) updateView(update func(*groupView)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	update(&g.view)
}

// schedule starts the background work that the view calls for. It does not block.
func (g *group) schedule() {
	d, view := g.device, g.getView()
	needsFollowing := view.needsJoin() || view.needsRemoval()
	if view.needsRecords() && !g.submitQueue() && !g.isRefreshing.Load() {
		if view.needsFetch() || len(g.getApplicableRecords()) > 0 {
			needsFollowing = true
			if view.needsFetch() && !d.hasQueueCapacity() {
				d.capacityChanged.broadcast()
			}
		} else if g.getView().needsRecords() {
			d.scheduleDownloads()
		}
	}
	if needsFollowing {
		d.scheduleTask(&g.followTask, g.followLog)
	}
	if d.config.Hooks.DisableRefresh {
		return
	}
	d.refresher.reportGroup(g, view)
	if dueTime, isNeeded := view.getMaintenanceTime(); isNeeded {
		g.scheduleMaintenance(dueTime)
	}
}

func (g *group) scheduleMaintenance(dueTime int64) {
	delay := time.UnixMilli(dueTime).Sub(g.device.clock.readTime())
	if delay <= 0 && g.getView().isLockedOut() {
		g.device.scheduleTask(&g.repairTask, g.repairGroup)
	} else if delay <= 0 {
		g.device.scheduleTask(&g.maintenanceTask, g.runMaintenance)
	} else if delay <= maintenanceInterval {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.timerTime != dueTime {
			g.timerTime = dueTime
			time.AfterFunc(delay+time.Millisecond, g.handleTimer)
		}
	}
}

// handleTimer allows another timer for the same due time, because the clock may have been set back.
func (g *group) handleTimer() {
	g.mutex.Lock()
	g.timerTime = 0
	g.mutex.Unlock()
	g.schedule()
}

// call sends request for this group.
func (g *group) call(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	request.GroupId = g.id[:]
	return g.device.call(ctx, request)
}
