// Package timing divides the duration of each revocation in a history into its phases.
//
// Each group's time has four parts:
//
//   - UPLOAD ends when the account has stored the sibling's Replacement, or when the committer starts, if that is
//     earlier.
//   - COMMITTER ends when the device whose commit is accepted sends its first one. It covers the invitation, that
//     device's work and its emulated link.
//   - RETRIES ends when that device sends the accepted commit.
//   - REQUEST ends when it has the acknowledgement.
package timing

import (
	"cmp"
	"slices"
	"time"

	"korvel.example/korvel/internal/sim/history"
)

// The values of Attempt.name for a sibling's requests to its account.
const (
	revokeName      = "Revoke"
	innerCommitName = "InnerCommit"
	uploadName      = "UploadKeyPackages"
)

// IsAccountStep reports whether Analyze needs attempt, a sibling's request other than a message or commit.
func IsAccountStep(attempt *history.Attempt) bool {
	return attempt.Name == revokeName || attempt.Name == innerCommitName || attempt.Name == uploadName
}

// Refresh is the commit that ended a stale leaf. Its four parts add up to the time since the report.
type Refresh struct {
	// UploadWait ends when the account has stored the Replacement, or else with the first request.
	UploadWait time.Duration
	// CommitterWait ends with the committer's first request. It covers the invitation and the committer's work.
	CommitterWait time.Duration
	// Retries ends with its accepted request.
	Retries time.Duration
	// Request is the round trip of that request.
	Request time.Duration

	MemberCount int
	IsBySibling bool
	Worker      uint32
}

// GetEnd returns the time from the report until the commit's acknowledgement.
func (r Refresh) GetEnd() time.Duration {
	return r.UploadWait + r.CommitterWait + r.Retries + r.Request
}

// Revocation holds times since the report. Zero means that the history lacks the step.
type Revocation struct {
	Block, User uint32
	// Start is the time of the report in the measured phase.
	Start                                          time.Duration
	Recorded, Uploaded, Sealed, Acknowledged, Done time.Duration
	// Refreshes is ordered by GetEnd.
	Refreshes []Refresh

	source *history.Revocation
}

type analysis struct {
	devices     map[uint32]*history.Device
	revocations map[uint32][]*Revocation // by user
	// maxOffsets holds each worker's ClockBounds.max_offsets.
	maxOffsets map[uint32]map[uint32]int64
}

// Analyze returns the revocations of files in the order of their reports, and the common entries.
func Analyze(files *history.Files) (revocations []*Revocation, common *history.History, err error) {
	if common, err = files.ReadCommon(); err != nil {
		return nil, nil, err
	}
	a := newAnalysis(common)
	for partition := range history.PartitionCount {
		h, err := files.ReadPartition(partition)
		if err != nil {
			return nil, nil, err
		}
		a.addPartition(h)
	}
	return a.listRevocations(), common, nil
}

func newAnalysis(common *history.History) *analysis {
	a := &analysis{map[uint32]*history.Device{}, map[uint32][]*Revocation{}, map[uint32]map[uint32]int64{}}
	for _, device := range common.Devices {
		a.devices[device.Index] = device
	}
	for _, bounds := range common.ClockBounds {
		a.maxOffsets[bounds.Worker] = bounds.MaxOffsets
	}
	for _, source := range common.Revocations {
		r := &Revocation{Block: source.Block, User: source.User, source: source}
		r.Start = time.Duration(source.Reported-common.Summaries[0].Measured.GetStart()) * time.Microsecond
		r.Sealed, r.Acknowledged, r.Done = r.convertTime(source.Sealed), r.convertTime(source.Acknowledged), r.convertTime(source.Done)
		a.revocations[r.User] = append(a.revocations[r.User], r)
	}
	for _, attempt := range common.Attempts {
		for _, r := range a.revocations[a.devices[attempt.Device].GetUser()] {
			r.addAccountStep(attempt)
		}
	}
	return a
}

func (r *Revocation) convertTime(historyTime int64) time.Duration {
	return time.Duration(max(historyTime-r.source.Reported, 0)) * time.Microsecond
}

func (r *Revocation) addAccountStep(attempt *history.Attempt) {
	if !IsAccountStep(attempt) || !attempt.IsAccepted() || attempt.Start < r.source.Reported || attempt.Device == r.source.StolenDevice {
		return
	}
	step, end := &r.Recorded, r.convertTime(attempt.Start+attempt.Duration)
	if attempt.Name == uploadName {
		step = &r.Uploaded
	}
	*step = min(cmp.Or(*step, end), end)
}

func (a *analysis) addPartition(h *history.History) {
	commits := map[uint64][]*history.Attempt{}
	for _, attempt := range h.Attempts {
		if attempt.Operation == history.Attempt_COMMIT {
			commits[attempt.Group] = append(commits[attempt.Group], attempt)
		}
	}
	for _, log := range h.Logs {
		leaves := map[uint32]*history.LeafChange{}
		for _, change := range log.Leaves {
			previous := leaves[change.User]
			for _, r := range a.revocations[change.User] {
				count := r.source.PreviousCount
				if previous != nil && previous.RevocationCount <= count && (change.Removed || change.RevocationCount > count) {
					a.addRefresh(r, commits[log.Group], change.Sequence, len(leaves))
				}
			}
			if leaves[change.User] = change; change.Removed {
				delete(leaves, change.User)
			}
		}
	}
}

// addRefresh ignores a commit that precedes the report, or whose acknowledgement no device has recorded.
func (a *analysis) addRefresh(r *Revocation, commits []*history.Attempt, sequence uint64, memberCount int) {
	index := slices.IndexFunc(commits, func(c *history.Attempt) bool { return c.IsAccepted() && c.Sequence == sequence })
	if index < 0 {
		return
	}
	accepted := commits[index]
	committer := a.devices[accepted.Device]
	offset := a.estimateOffset(committer.GetWorker(), a.devices[r.source.StolenDevice].GetWorker())
	start := r.convertTime(accepted.Start - offset)
	if start == 0 {
		return
	}
	firstStart := start
	for _, commit := range commits {
		if earlier := r.convertTime(commit.Start - offset); commit.Device == accepted.Device && !commit.IsAccepted() && earlier > 0 {
			firstStart = min(firstStart, earlier)
		}
	}
	uploadWait := min(r.Uploaded, firstStart)
	r.Refreshes = append(r.Refreshes, Refresh{
		UploadWait: uploadWait, CommitterWait: firstStart - uploadWait, Retries: start - firstStart,
		Request:     time.Duration(accepted.Duration) * time.Microsecond,
		MemberCount: memberCount, IsBySibling: committer.GetUser() == r.User, Worker: committer.GetWorker(),
	})
}

// estimateOffset returns the clock of worker minus that of reference, as the value within its bounds that is
// nearest to zero. The bounds include the delay of a message, so synchronised clocks are more exact.
func (a *analysis) estimateOffset(worker, reference uint32) int64 {
	return max(min(0, a.maxOffsets[worker][reference]), -a.maxOffsets[reference][worker])
}

func (a *analysis) listRevocations() (all []*Revocation) {
	for _, revocations := range a.revocations {
		all = append(all, revocations...)
	}
	for _, r := range all {
		slices.SortFunc(r.Refreshes, func(x, y Refresh) int { return cmp.Compare(x.GetEnd(), y.GetEnd()) })
	}
	slices.SortFunc(all, func(x, y *Revocation) int { return cmp.Compare(x.Start, y.Start) })
	return all
}
