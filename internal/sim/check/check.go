// Package check tests a client history against the promises P1-P9. It is written from the promises
// and the public API, and imports no server code.
//
// The reference for each group is its log as fetched after the run. Everything that clients were
// told earlier must agree with it. Times of two workers are compared only through the measured
// bounds of their clocks' offset, so no violation depends on clock synchronisation.
//
// A test of P3 is void, and fails, unless the stolen state decrypts one of three probes from just before the report. If
// an overload delays all three past the report, a probe from before the traffic replaces them. If a restore loses them,
// any message that it kept does.
//
// # Violations
//
//   - P1. The final log is unreadable, or lacks an acknowledged or applied commit, Add or Remove at its sequence. An
//     event names the wrong author.
//   - P2. After the enforcement, a node hands out a stale KeyPackage. A stale leaf enters a group, except as the
//     refresh for an earlier revocation.
//   - P3. A refresh exceeds 60 s. The status says done too early or withdraws that, or its pending list omits a group
//     or disagrees with its count. After the refresh or eviction, the stolen state derives an epoch or its commit
//     secret, or decrypts the probe. A sibling is revoked, misses the probe or has another authenticator.
//   - P4. An epoch has two commits. A generation, a leaf key or a generation ID is used twice, or a generation is
//     reserved twice. A device or its siblings do not converge.
//   - P5. An epoch has two authenticators. A write is in the log although it was refused as "not applied", or is
//     accepted during a hot_group_quorum fault.
//   - P6. After the enforcement, any node serves or applies a request of the stolen device, or pushes it a new record.
//   - P7. An acknowledged message is missing from the final log, is there twice, or has a wrong sender or plaintext. A
//     delivery repeats or goes backwards. A member or evicted user gets neither the message nor a gap with a
//     [GapCause]. A connected device gets a record only by a sync.
//   - P8. The stolen state decrypts a message that was appended after a client heard that the group is sealed or
//     finished.
//   - P9. After a restore, the stolen device is not refused, or a member reports no loss. A message is accepted in the
//     restored epoch, or while a restored leaf or a removed user remains. A write from before the backup is lost. The
//     other checks then apply to all that the restore kept, and to the repeated refresh.
//
// A record counts as appended after a time if it, or any record before it, was first sent after that time.
package check

import (
	"fmt"
	"sync"

	"korvel.example/korvel/internal/sim/history"
)

// maxViolationsPerPromise bounds the violations that are described; all are counted.
const maxViolationsPerPromise = 20

// Violation is one broken promise.
type Violation struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
}

// RevocationResult is the verification of one revocation.
type RevocationResult struct {
	GroupCount, VerifiedGroupCount, MaxAttemptCount            int
	EvictedGroupCount, DelegatedGroupCount, ReplacedGroupCount int
	// ExposedMessageCount counts others' messages, accepted after the report, that the stolen state decrypts.
	ExposedMessageCount int
}

// Result is the outcome of CheckFiles. Revocations is parallel to the history's.
type Result struct {
	Violations      []Violation
	ViolationCounts map[string]uint64
	CheckedCounts   map[string]uint64
	Revocations     []RevocationResult
	Incident        IncidentResult
	// GapCounts counts the messages inside gaps, once for each device.
	GapCounts map[GapCause]uint64
	// SealedSends has the durations of the sends that a seal delayed.
	SealedSends *history.Histogram
}

type deviceGroup struct {
	device uint32
	group  uint64
}

// run holds what the checks of all partitions share.
type run struct {
	common         *history.History
	devices        map[uint32]*history.Device
	devicesByUser  map[uint32][]*history.Device
	exposures      map[deviceGroup]*history.Exposure // by stolen device
	hostileCommits map[uint64]hostileCommit          // by commit digest
	// resyncedCopies holds the stolen devices whose SDK had to resync in the inner group.
	resyncedCopies map[uint32]bool
	stolenDevices  map[uint32]bool
	// onlineUsers holds the users with a background device that was online.
	onlineUsers   map[uint32]bool
	incidentUsers map[uint32]*history.IncidentUser
	restores      []*history.Fault
	// maxClockOffsets holds history.ClockBounds.MaxOffsets by worker.
	maxClockOffsets map[uint32]map[uint32]int64

	leafKeyMutex     sync.Mutex
	commitsByLeafKey map[uint64]uint64
}

func newRun(common *history.History) *run {
	r := &run{
		common: common, devices: map[uint32]*history.Device{}, devicesByUser: map[uint32][]*history.Device{},
		exposures: map[deviceGroup]*history.Exposure{}, hostileCommits: map[uint64]hostileCommit{}, resyncedCopies: map[uint32]bool{},
		stolenDevices: map[uint32]bool{}, maxClockOffsets: map[uint32]map[uint32]int64{}, commitsByLeafKey: map[uint64]uint64{},
	}
	r.indexIncident()
	r.restores = r.listRestores()
	for _, bounds := range common.ClockBounds {
		r.maxClockOffsets[bounds.Worker] = bounds.MaxOffsets
	}
	for _, device := range common.Devices {
		r.devices[device.Index] = device
		r.devicesByUser[device.User] = append(r.devicesByUser[device.User], device)
	}
	for _, attempt := range common.Attempts {
		// A history has reads only of stolen devices.
		if attempt.Name == "GetInnerGroup" {
			r.resyncedCopies[attempt.Device] = true
		}
	}
	for _, revocation := range common.Revocations {
		r.stolenDevices[revocation.StolenDevice] = true
		for _, exposure := range revocation.Exposures {
			r.exposures[deviceGroup{revocation.StolenDevice, exposure.Group}] = exposure
		}
		for _, digest := range revocation.MalformedCommits {
			r.hostileCommits[digest] = hostileCommit{cause: GapMalformedCommit, user: revocation.User}
		}
		for _, digest := range revocation.HijackingCommits {
			r.hostileCommits[digest] = hostileCommit{cause: GapHijackedLeaf, user: revocation.User, revocation: revocation}
		}
		for _, digest := range revocation.SelectiveCommits {
			r.hostileCommits[digest] = hostileCommit{cause: GapBeforeSeal, user: revocation.User, previousCount: revocation.PreviousCount}
		}
	}
	return r
}

// getEarliestStart returns a time on worker's clock before which attempt had not started, or zero.
func (r *run) getEarliestStart(attempt *history.Attempt, worker uint32) int64 {
	sender := r.devices[attempt.Device].GetWorker()
	if sender == worker {
		return attempt.Start
	} else if maxOffset, isKnown := r.maxClockOffsets[sender][worker]; isKnown {
		return attempt.Start - maxOffset
	}
	return 0
}

// claimLeafKey reports whether no other commit has had the leaf key of commit.
func (r *run) claimLeafKey(commit *history.Attempt) bool {
	r.leafKeyMutex.Lock()
	defer r.leafKeyMutex.Unlock()
	return loadOrStore(r.commitsByLeafKey, commit.GenerationDigest, commit.Digest) == commit.Digest
}

// checker checks one partition.
type checker struct {
	*Result
	*run
	history      *history.History
	attempts     map[uint32][]*history.Attempt // by device
	claims       map[uint32][]*history.Attempt // by the KeyPackage's user
	groups       map[uint64]*group
	groupsByUser map[uint32][]*group
	streams      map[deviceGroup]*history.Stream
	// selectedUsers holds, by the sequence of a selective commit, the user whose gaps it has excused.
	selectedUsers map[groupValue]uint32
}

// checkPartition checks h, which is a partition or the common entries, against every promise.
func (r *run) checkPartition(h *history.History) *Result {
	c := r.newChecker(h)
	if len(r.restores) > 0 {
		c.checkRestores()
	}
	for _, log := range h.Logs {
		c.checkLog(c.groups[log.Group])
	}
	c.checkAcknowledgements()
	c.checkRefusals()
	c.checkQuorumLosses()
	c.checkObservations()
	c.checkMemberChanges()
	c.checkGenerations()
	c.checkStreams()
	c.SealedSends = measureSealedSends(h.Attempts)
	for _, revocation := range r.common.Revocations {
		c.Revocations = append(c.Revocations, c.checkRevocation(revocation))
	}
	for _, incident := range r.common.Incidents {
		c.checkIncident(incident)
	}
	return c.Result
}

func (r *run) newChecker(h *history.History) *checker {
	result := &Result{
		Violations: []Violation{}, ViolationCounts: map[string]uint64{}, GapCounts: map[GapCause]uint64{},
		CheckedCounts: map[string]uint64{"P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0, "P6": 0, "P7": 0, "P8": 0},
	}
	c := &checker{
		Result: result, run: r, history: h,
		attempts: map[uint32][]*history.Attempt{}, claims: map[uint32][]*history.Attempt{},
		groups: map[uint64]*group{}, groupsByUser: map[uint32][]*group{},
		streams: make(map[deviceGroup]*history.Stream, len(h.Streams)), selectedUsers: map[groupValue]uint32{},
	}
	for _, log := range h.Logs {
		g := newGroup(log)
		c.groups[log.Group] = g
		for user := range g.leavesByUser {
			c.groupsByUser[user] = append(c.groupsByUser[user], g)
		}
	}
	for _, attempt := range h.Attempts {
		c.attempts[attempt.Device] = append(c.attempts[attempt.Device], attempt)
		if g := c.groups[attempt.Group]; g != nil && attempt.IsWrite() {
			g.attemptsByDigest[attempt.Digest] = append(g.attemptsByDigest[attempt.Digest], attempt)
		} else if attempt.Operation == history.Attempt_CLAIM {
			c.claims[attempt.User] = append(c.claims[attempt.User], attempt)
		}
	}
	for _, stream := range h.Streams {
		c.streams[deviceGroup{stream.Device, stream.Group}] = stream
	}
	return c
}

// isViolated counts one observation tested against promise, and returns !holds.
func (c *checker) isViolated(promise string, holds bool) bool {
	c.CheckedCounts[promise]++
	return !holds
}

func (c *checker) addViolation(promise, format string, arguments ...any) {
	if c.ViolationCounts[promise]++; c.ViolationCounts[promise] <= maxViolationsPerPromise {
		c.Violations = append(c.Violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

// require is isViolated and addViolation in one call, for checks that are not made per record.
func (c *checker) require(promise string, holds bool, format string, arguments ...any) bool {
	if c.isViolated(promise, holds) {
		c.addViolation(promise, format, arguments...)
	}
	return holds
}

// loadOrStore returns the value first stored under key.
func loadOrStore[K comparable, V any](values map[K]V, key K, value V) V {
	if first, ok := values[key]; ok {
		return first
	}
	values[key] = value
	return value
}
