package refresh

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const revokedTag = 7

var (
	methodNames  = []string{"commit", "resync", "join"}
	stateNames   = []string{"active", "invited", "lost"}
	outcomeNames = []string{"changed", "conflict", "large-backlog", "error"}
)

// fakeDevice is the caller of a Scheduler. It fails the test if an action breaks the package's contract.
type fakeDevice struct {
	t               *testing.T
	scheduler       Scheduler
	now, timerTime  time.Time
	groups          []Group
	revocationCount uint64
	attempts        map[int]StartAttempt
	output          []outputLine
}

// outputLine is a run of equal actions.
type outputLine struct {
	text    string
	indexes []int
}

func newFakeDevice(t *testing.T) *fakeDevice {
	config := Config{TakeoverTimeout: 1500 * time.Millisecond, MaxReplayRecords: 4}
	return &fakeDevice{t: t, scheduler: Scheduler{Config: config}, now: time.Unix(1, 0), attempts: map[int]StartAttempt{}}
}

func getIndex(id GroupID) int { return int(binary.BigEndian.Uint32(id[:])) }

func (d *fakeDevice) addGroup(group Group) {
	binary.BigEndian.PutUint32(group.ID[:], uint32(len(d.groups)))
	group.HasLeaf = true
	d.groups = append(d.groups, group)
	d.handleEvent(GroupChanged{group})
}

func (d *fakeDevice) reportAccount(event AccountChanged) {
	event.RevocationCount, event.RevokedTags = d.revocationCount, []uint32{revokedTag}
	event.Groups = d.groups
	d.handleEvent(event)
}

func (d *fakeDevice) reportTheft() {
	d.handleEvent(ReportStarted{})
	d.revocationCount++
	d.reportAccount(AccountChanged{OwnCount: d.revocationCount})
	d.handleEvent(ReportEnded{})
}

func (d *fakeDevice) endAttempt(index int, outcome Outcome, conflict *korvelv1.Conflict) {
	delete(d.attempts, index)
	d.handleEvent(AttemptEnded{d.groups[index], outcome, conflict})
}

func (d *fakeDevice) closeConnection() {
	clear(d.attempts)
	d.handleEvent(Disconnected{})
}

func (d *fakeDevice) advanceTime(duration time.Duration) {
	endTime := d.now.Add(duration)
	for !d.timerTime.IsZero() && !d.timerTime.After(endTime) {
		d.now, d.timerTime = d.timerTime, time.Time{}
		d.handleEvent(TimerFired{})
	}
	d.now = endTime
}

func (d *fakeDevice) handleEvent(event Event) {
	for _, action := range d.scheduler.HandleEvent(event, d.now) {
		switch action := action.(type) {
		case StartAttempt:
			index := getIndex(action.ID)
			if _, isRunning := d.attempts[index]; isRunning || !d.groups[index].isStale(action.RevocationCount) {
				d.t.Fatalf("%+v started for group %+v, with a running attempt: %t", action, d.groups[index], isRunning)
			}
			d.attempts[index] = action
			d.addOutput(formatAttempt(action, d.groups[index]), index)
		case SetTimer:
			d.timerTime = action.Time
		case UploadReplacement:
			d.output = append(d.output, outputLine{text: "upload Replacement"})
		case ReplaceKeyPackages:
			d.output = append(d.output, outputLine{text: "replace KeyPackages"})
		}
	}
}

func formatAttempt(attempt StartAttempt, group Group) string {
	text := methodNames[attempt.Method]
	if attempt.Method == MethodCommit && attempt.TargetSequence > group.ReceivedSequence {
		text += " fetch-limit=" + []string{"resync", "response"}[attempt.FetchLimit]
	}
	if attempt.FailureCount > 0 {
		text += fmt.Sprintf(" failures=%d", attempt.FailureCount)
	}
	if len(attempt.Replacements) > 0 {
		text += " with-replacements"
	}
	if attempt.IsHedge {
		text += " hedge"
	}
	if attempt.IsUrgent {
		text += " urgent"
	}
	return text
}

func (d *fakeDevice) addOutput(text string, index int) {
	if len(d.output) == 0 || d.output[len(d.output)-1].text != text {
		d.output = append(d.output, outputLine{text: text})
	}
	line := &d.output[len(d.output)-1]
	line.indexes = append(line.indexes, index)
}

func (d *fakeDevice) takeOutput() string {
	var text strings.Builder
	for _, line := range d.output {
		switch count := len(line.indexes); {
		case count == 0:
			fmt.Fprintln(&text, line.text)
		case count <= 8:
			fmt.Fprintf(&text, "%s: %v\n", line.text, line.indexes)
		default:
			fmt.Fprintf(&text, "%s: %d groups, %v to %v\n", line.text, count, line.indexes[:4], line.indexes[count-2:])
		}
	}
	d.output = nil
	return text.String()
}

// command is one line of a script.
type command struct {
	*datadriven.TestData
	t *testing.T
}

func getArgument[T any](c command, key string, value T) T {
	c.MaybeScanArgs(c.t, key, &value)
	return value
}

// selectGroups returns the groups from the argument first to last, or else those that have an attempt.
func (d *fakeDevice) selectGroups(c command) (indexes []int) {
	if !c.HasArg("first") {
		return slices.Sorted(maps.Keys(d.attempts))
	}
	first := getArgument(c, "first", 0)
	for index := first; index <= getArgument(c, "last", first); index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func (d *fakeDevice) runCommand(c command) {
	switch c.Cmd {
	case "reset":
		*d = *newFakeDevice(c.t)
		d.scheduler.Config.DisableReplacement = c.HasArg("disable-replacement")
		fallthrough
	case "resume":
		d.handleEvent(Resumed{})
	case "disconnect":
		d.closeConnection()
	case "add-groups":
		for range getArgument(c, "count", 1) {
			d.addGroup(Group{
				State:       State(slices.Index(stateNames, getArgument(c, "state", "active"))),
				MemberCount: uint32(getArgument(c, "members", 2)), CreatorTag: uint32(getArgument(c, "creator", 0)),
				HeadSequence: getArgument(c, "behind", uint64(0)),
			})
		}
	case "revoke":
		d.revocationCount++
		var event AccountChanged
		if !c.HasArg("by-sibling") {
			event.OwnCount = d.revocationCount
		}
		d.reportAccount(event)
	case "report-theft":
		d.reportTheft()
	case "upload":
		d.handleEvent(ReplacementUploaded{d.revocationCount})
	case "advance":
		d.advanceTime(getArgument(c, "by", time.Second))
	case "get-yield-time":
		yieldTime := max(d.scheduler.GetYieldDeadline().Sub(d.now), 0)
		d.output = append(d.output, outputLine{text: yieldTime.String()})
	default:
		for _, index := range d.selectGroups(c) {
			d.runGroupCommand(c, index)
		}
	}
}

func (d *fakeDevice) runGroupCommand(c command, index int) {
	switch group := &d.groups[index]; c.Cmd {
	case "report-sender":
		d.reportAccount(AccountChanged{UrgentGroups: []GroupID{group.ID}})
	case "report-unattended":
		d.reportAccount(AccountChanged{UnattendedGroups: []GroupID{group.ID}})
	case "invite":
		d.handleEvent(InvitationReceived{group.ID, []*korvelv1.Replacement{{}}})
	case "send":
		d.handleEvent(RequestSent{group.ID})
	case "refresh-by-other":
		group.LeafCount = d.revocationCount
		d.handleEvent(GroupChanged{*group})
	case "accept":
		group.LeafCount = d.attempts[index].RevocationCount
		d.endAttempt(index, OutcomeChanged, nil)
	case "end":
		var conflict *korvelv1.Conflict
		if c.HasArg("epoch") {
			group.HeadSequence = group.ReceivedSequence + getArgument(c, "behind", uint64(0))
			conflict = &korvelv1.Conflict{
				Epoch: getArgument(c, "epoch", uint64(0)), HeadSequence: group.HeadSequence,
				ReservedMs: uint32(getArgument(c, "reserved-ms", 0)),
			}
		}
		if c.HasArg("replacements") {
			conflict.Replacements = []*korvelv1.Replacement{{}}
		}
		group.State = State(slices.Index(stateNames, getArgument(c, "state", "active")))
		d.endAttempt(index, Outcome(slices.Index(outcomeNames, getArgument(c, "outcome", "conflict"))), conflict)
	default:
		c.Fatalf(c.t, "unknown command %q", c.Cmd)
	}
}

// TestScripts runs the files in testdata. Each command is followed by the actions that it causes, unless
// it has the argument quiet. Groups are numbered from 0. The flag -rewrite updates the expected actions.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		device := newFakeDevice(t)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			device.runCommand(command{data, t})
			if data.HasArg("quiet") {
				device.output = nil
			}
			return device.takeOutput()
		})
	})
}
