package groupstate

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	phaseNames  = []string{"new", "active", "lost", "removed", "desynchronized"}
	actionNames = []string{
		"follow", "maintain", "repair", "apply-handshakes", "apply-messages", "report", "download", "wake-fetch",
		"wake-repair-waiters", "set-timer",
	}
	stepNames = []string{
		"done", "apply", "fetch", "catch-up", "join", "apply-removal", "await-repair", "sync-account", "resync", "refuse",
		"request-lease",
	}
)

// command is one line of a script: a name, and arguments of the form key or key=value.
type command struct {
	t      *testing.T
	name   string
	values map[string]string
}

func parseCommand(t *testing.T, line string) command {
	fields := strings.Fields(line)
	c := command{t, fields[0], map[string]string{}}
	for _, field := range fields[1:] {
		key, value, _ := strings.Cut(field, "=")
		c.values[key] = value
	}
	return c
}

// takeFlag and takeNumber delete the argument, so that a misspelled one is left over.
func (c command) takeFlag(key string) bool {
	_, isPresent := c.values[key]
	delete(c.values, key)
	return isPresent
}

// takeNumber reads N, or I:N for number N of incarnation I. The default is zero.
func (c command) takeNumber(key string) uint64 {
	text := c.values[key]
	if !c.takeFlag(key) {
		return 0
	} else if !strings.Contains(text, ":") {
		text = "0:" + text
	}
	var incarnation, number uint64
	if _, err := fmt.Sscanf(text, "%d:%d", &incarnation, &number); err != nil {
		c.t.Fatalf("argument %s=%s of %s: %v", key, text, c.name, err)
	}
	return korvelv1.ComputeIncarnationStart(incarnation) + number
}

func (c command) takeWork() (work Actions) {
	for index, name := range actionNames {
		if c.takeFlag(name) {
			work |= 1 << index
		}
	}
	return work
}

func formatSequence(sequence uint64) string {
	if incarnation := korvelv1.GetIncarnation(sequence); incarnation > 0 {
		return fmt.Sprintf("%d:%d", incarnation, sequence-korvelv1.ComputeIncarnationStart(incarnation))
	}
	return strconv.FormatUint(sequence, 10)
}

func formatActions(actions Actions) string {
	var names []string
	for index, name := range actionNames {
		if actions.Contains(1 << index) {
			names = append(names, name)
		}
	}
	return strings.Join(names, " ")
}

// scriptedGroup is the caller of a State.
type scriptedGroup struct {
	state      State
	activation Activation
	now        int64
}

// runCommand returns the output of c, which may be empty.
func (g *scriptedGroup) runCommand(c command) string {
	switch c.name {
	case "time":
		g.now = int64(c.takeNumber("ms"))
	case "activate":
		g.activation = Activation{MayAwaitRepair: !c.takeFlag("as-repairer")}
		fallthrough
	case "step":
		return stepNames[g.activation.PlanStep(g.state)]
	case "background-step":
		return stepNames[g.state.PlanBackgroundStep(Queue{LastSequence: c.takeNumber("queued")})]
	case "repair-step":
		return stepNames[g.state.PlanRepairStep()]
	case "status":
		return g.formatStatus(c.takeNumber("revocation-count"))
	default:
		return formatActions(g.state.HandleEvent(g.buildEvent(c)))
	}
	return ""
}

func (g *scriptedGroup) buildEvent(c command) Event {
	switch c.name {
	case "poll":
		return Polled{
			NowMs: g.now, Queue: Queue{c.takeNumber("queued"), c.takeFlag("message")},
			IsOnline: !c.takeFlag("offline"), IsPassive: c.takeFlag("passive"),
		}
	case "index":
		entry := &korvelv1.Membership{
			Sequence: c.takeNumber("sequence"), JoinSequence: c.takeNumber("join"), RevocationCount: c.takeNumber("count"),
		}
		for name, value := range korvelv1.Membership_State_value {
			if c.takeFlag(strings.ToLower(name)) {
				entry.State = korvelv1.Membership_State(value)
			}
		}
		return MembershipChanged{Membership: entry}
	case "head":
		return HeadReported{c.takeNumber("sequence")}
	case "head-verified":
		return HeadVerified{c.takeFlag("only-if-active")}
	case "join-reported":
		return JoinReported{c.takeNumber("sequence")}
	case "join-failed":
		return JoinFailed{g.state.GetLatestJoin()}
	case "removal-reported":
		return RemovalReported{c.takeNumber("sequence")}
	case "push-missed":
		return PushMissed{c.takeNumber("sequence")}
	case "commit-accepted":
		return CommitAccepted{c.takeNumber("count"), c.takeNumber("resync")}
	case "request":
		return WorkRequested{c.takeWork()}
	case "end":
		return WorkEnded{c.takeWork()}
	case "abort":
		return WorkAborted{c.takeWork()}
	}
	if event, isFound := map[string]Event{
		"load": Loaded{}, "timer": TimerFired{}, "rebuild-finished": RebuildFinished{},
		"refresh-started": RefreshStarted{}, "refresh-ended": RefreshEnded{},
		"repair-started": RepairStarted{}, "repair-ended": RepairEnded{},
	}[c.name]; isFound {
		return event
	}
	return ProgressStored{g.runTransaction(c)}
}

// runTransaction returns the progress after a transaction that moves the cursor to the argument sequence.
func (g *scriptedGroup) runTransaction(c command) Progress {
	p, sequence, epoch := g.state.Progress, c.takeNumber("sequence"), c.takeNumber("epoch")
	dueTime := int64(c.takeNumber("due"))
	switch c.name {
	case "join":
		p.Join(sequence, epoch, 0)
		fallthrough
	case "commit":
		p.EnterEpoch(epoch, 2)
		p.UpdateTime = dueTime
	case "advance":
	case "lose":
		p.LoseSecrets(dueTime)
	case "desynchronize":
		p.LoseSecrets(dueTime)
		p.Desynchronize(epoch)
	case "remove":
		p.Remove(dueTime)
	case "restore":
		if p.SurvivesRestore(c.takeNumber("previous"), epoch) {
			g.state.HandleEvent(RestoreSurvived{})
		} else {
			p.LoseSecrets(dueTime)
			p.RollBack(epoch)
		}
	default:
		c.t.Fatalf("unknown command %q", c.name)
	}
	p.Sequence = max(p.Sequence, sequence)
	if IsLaterIncarnation(p.Sequence, g.state.Sequence) {
		p.EnterIncarnation(g.state.Progress, c.name == "restore", c.name == "join")
	}
	return p
}

func (g *scriptedGroup) formatStatus(revocationCount uint64) string {
	s := g.state
	var facts []string
	for name, isTrue := range map[string]bool{
		"member": s.IsMember(), "evicted": s.isEvicted(), "stale": s.IsStale(revocationCount),
		"head-check": s.NeedsHeadCheck(), "rebuild-check": s.NeedsRebuildCheck(), "repair-pending": s.Repair.IsPending(),
		"former-repairer": !s.MayRepairAfterWelcome() && !s.AwaitsRepair(),
	} {
		if isTrue {
			facts = append(facts, name)
		}
	}
	slices.Sort(facts)
	return fmt.Sprintf("%s at %s, epoch %d %v", phaseNames[s.phase], formatSequence(s.Sequence), s.Epoch, facts)
}

// TestScripts runs each "group" block on a new State, and each "continue" block on that of the previous block.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var g scriptedGroup
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			if data.Cmd == "group" {
				g = scriptedGroup{}
			} else if data.Cmd != "continue" {
				data.Fatalf(t, "unknown block %q", data.Cmd)
			}
			var output strings.Builder
			for line := range strings.Lines(data.Input) {
				c := parseCommand(t, line)
				if result := g.runCommand(c); result != "" {
					fmt.Fprintf(&output, "%s: %s\n", c.name, result)
				} else if c.name == "poll" {
					output.WriteString("poll: none\n")
				}
				if len(c.values) > 0 {
					data.Fatalf(t, "%s has the unknown arguments %v", c.name, c.values)
				}
			}
			return output.String()
		})
	})
}
