//go:build faulttest

package history

import (
	"fmt"
	"math"
	"sync"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const never = time.Duration(math.MaxInt64)

// history is what the clients sent and received. Times count from origin on one monotonic clock.
type history struct {
	origin time.Time
	mutex  sync.Mutex

	clients      []*client
	attempts     []*attempt
	calls        []*call
	observations []*observation
	statuses     []*statusRead
	wakes        []*wake
	undos        []*undo
	faults       []*fault
	notes        []string

	// The remaining fields are read after the load has ended.
	accounts map[string]*korvelv1.AccountSummary
	auditLog []*korvelv1.AuditEntry
	// auditSamples holds the entries that were read during the load.
	auditSamples []*korvelv1.AuditEntry
}

type interval struct{ start, end time.Duration }

// attempt is one transmission of a request.
type attempt struct {
	interval
	client   *client
	address  string
	request  *korvelv1.Request
	response *korvelv1.Response
}

// call is one call of the SDK or of the Admin service.
type call struct {
	interval
	client   *client
	kind     string
	group    device.GroupID
	argument string
	position device.Position
	err      error
}

type observation struct {
	device.Observation
	client *client
}

type statusRead struct {
	interval
	user   string
	status *korvelv1.RevocationStatus
}

type wake struct {
	User             string
	Devices, Reasons []string
	time             time.Duration
}

// undo is one "undo --all", with the lists before and after it.
type undo struct {
	interval
	client        *client
	listStart     time.Duration
	before, after []*korvelv1.MembershipChange
}

type fault struct {
	interval
	kind string
}

type acknowledgement int

const (
	unacknowledged acknowledgement = iota
	possiblyAcknowledged
	acknowledged
)

// delivery is one result of Receive.
type delivery struct {
	device.Event
	time            time.Duration
	instanceNumber  int
	acknowledgement acknowledgement
}

func (h *history) getTime() time.Duration { return time.Since(h.origin) }

func appendEntry[T any](h *history, list *[]T, entry T) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*list = append(*list, entry)
}

func copyEntries[T any](h *history, list *[]T) []T {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return append([]T(nil), *list...)
}

func (h *history) addNote(format string, values ...any) {
	appendEntry(h, &h.notes, fmt.Sprintf("%8.3f ", h.getTime().Seconds())+fmt.Sprintf(format, values...))
}

func (h *history) recordAttempt(c *client, observed transport.Attempt) {
	a := &attempt{interval{observed.Start.Sub(h.origin), observed.End.Sub(h.origin)}, c, observed.Address, observed.Request.CloneVT(), observed.Response.CloneVT()}
	appendEntry(h, &h.attempts, a)
	if status := a.response.GetRevocation(); status != nil {
		appendEntry(h, &h.statuses, &statusRead{a.interval, c.user, status})
	}
	for _, status := range a.response.GetAccount().GetRevocations() {
		if a.request.GetSyncAccount() != nil {
			appendEntry(h, &h.statuses, &statusRead{a.interval, c.user, status})
		}
	}
}

func (a *attempt) getGroup() (id device.GroupID) {
	copy(id[:], a.request.GroupId)
	return id
}

// getBody returns the MLSMessage of a send or a commit, and otherwise nil.
func (a *attempt) getBody() []byte {
	if send := a.request.GetSend(); send != nil {
		return send.Message
	}
	return a.request.GetCommit().GetCommit()
}

func (a *attempt) getSequence() uint64 {
	return max(a.response.GetSend().GetSequence(), a.response.GetCommit().GetSequence())
}

func (a *attempt) getRecords() []*korvelv1.Record {
	r := a.response
	for _, records := range [][]*korvelv1.Record{r.GetFetch().GetRecords(), r.GetError().GetMissed().GetRecords(), r.GetUnseal().GetMissed().GetRecords()} {
		if len(records) > 0 {
			return records
		}
	}
	return r.GetCommit().GetConflict().GetRecords()
}

func (a *attempt) String() string {
	r := a.response
	result := fmt.Sprint("ok ", a.getSequence())
	switch {
	case r.GetError() != nil:
		result = fmt.Sprint(r.GetError().Code, " ", r.GetError().Message, " ", r.GetError().GetEscrowRecipients().GetUsers())
	case r.GetCommit().GetConflict() != nil:
		result = fmt.Sprint("conflict at head ", r.GetCommit().Conflict.HeadSequence)
	case r.GetFetch() != nil:
		result = fmt.Sprintf("{%v} head=%d record_count=%d is_removed=%t", a.request.GetFetch(), r.GetFetch().HeadSequence, len(r.GetFetch().Records), r.GetFetch().IsRemoved)
	case r.GetJoin() != nil:
		join := r.GetJoin()
		result = fmt.Sprintf("{%v} %v sequence=%d eviction=%d previous=%d latest=%d", a.request.GetGetJoin(), join.Kind, join.Sequence, join.EvictionSequence, join.PreviousMemberSequence, join.LatestSequence)
	}
	return fmt.Sprintf("%8.3f-%.3f %s group=%.3x %s via %s: %s", a.start.Seconds(), a.end.Seconds(), a.client, a.request.GroupId, fmt.Sprintf("%T", a.request.Body)[len("*korvelv1.Request_"):], a.address, result)
}

func (c *call) String() string {
	return fmt.Sprintf("%8.3f-%.3f %s group=%.3x CALL %s(%s): %v %v", c.start.Seconds(), c.end.Seconds(), c.client, c.group[:], c.kind, c.argument, c.position, c.err)
}

func formatEvent(event device.Event) string {
	return fmt.Sprintf("group=%.3x %s sequence=%d last=%d epoch=%d sender=%q %q %v", event.Group[:], event.Kind, event.Sequence, event.LastSequence, event.Epoch, event.Sender, event.Plaintext, event.Changes)
}
