package scheduler

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A line of a script is "VERB OPERATION ARGUMENTS", optionally followed by "-> RESULT". An operation's user is its
// first letter, and numbers are milliseconds. "+x" adds user x, "-x" removes it, and "~x" is its Update proposal.
//
//	edit, update, propose, epochend, foreign, rejoin, repair, refresh  a request enters, with rtt=, waited= and epoch=
//	poll     -> turn ITEMS | propose | retry | wait DURATION. Except for the last, the request exits.
//	exit     the request times out
//	commit   a commit of ITEMS -> ok | blocked
//	defer, fail  the edit is refused in another's commit, or in its own
//	lease    the user gets the repair lease
//	invite, replace  a member is invited to commit Replacements, and does
//	pass     an ordinary commit that never queued ends the epoch
//	starve   is pause for a message that has waited long, and accept takes a message
//	sleep, pause DURATION; paused, suspended -> DURATION; idle -> true | false
type schedulerScript struct {
	Scheduler
	now      time.Time
	requests map[string]Arrival
}

func (s *schedulerScript) enterRequest(verb, name string, arguments []string) {
	arrival := Arrival{
		User: name[:1], Key: name, Epoch: s.epoch, CarriesEdits: verb != "foreign" && verb != "rejoin", OnlyEndsEpoch: verb == "epochend",
		CanPropose: verb == "update" || verb == "propose", IsRefresh: verb == "refresh", RevocationCount: 1,
		IsExternal: verb == "rejoin", IsRepair: verb == "repair",
	}
	edit := &korvelv1.MembershipEdit{}
	for _, argument := range arguments {
		switch key, value, _ := strings.Cut(argument, "="); key {
		case "rtt":
			arrival.RoundTrip = parseMilliseconds(value)
		case "waited":
			arrival.Waited = parseMilliseconds(value)
		case "epoch":
			arrival.Epoch = uint64(parseMilliseconds(value).Milliseconds())
		default:
			content := &korvelv1.ChangeContent{Kind: &korvelv1.ChangeContent_Edit{Edit: edit}}
			arrival.Edit = &group.PendingEdit{
				Change: pendingchange.Change{ChangeContent: content}, Key: name, Users: []string{key[1:]},
				Offered: &korvelv1.OfferedChange{KeyPackages: [][]byte{[]byte(key)}},
			}
			if key[0] == '-' {
				edit.RemovedUsers = arrival.Edit.Users
			}
		}
	}
	if verb == "propose" {
		arrival.Proposal = &group.HeldProposal{Record: &korvelv1.Record{User: arrival.User}}
	}
	s.requests[name] = arrival
	s.Enter(arrival, 0, s.now)
}

func parseMilliseconds(text string) time.Duration {
	count, _ := strconv.Atoi(text)
	return time.Duration(count) * time.Millisecond
}

func (s *schedulerScript) pollRequest(name string) string {
	turn := s.Poll(s.requests[name], s.now)
	if !turn.PollAt.IsZero() {
		return fmt.Sprint("wait ", turn.PollAt.Sub(s.now).Milliseconds())
	}
	s.Exit(s.requests[name], s.now)
	if turn.SubmitProposal {
		return "propose"
	} else if turn.CommitLease == 0 {
		return "retry"
	}
	result := "turn"
	for _, change := range turn.Changes {
		result += " " + string(change.KeyPackages[0])
	}
	for _, proposal := range turn.Proposals {
		result += " ~" + proposal.User
	}
	return result
}

func (s *schedulerScript) appendCommit(name string, items []string) string {
	commit := Commit{Key: name, IsRefresh: s.requests[name].IsRefresh, IsExternal: s.requests[name].IsExternal}
	if s.IsBlockedByRefresh(name[:1], nil, s.now) || !commit.IsRefresh && s.NeedsTurn(name, s.now) {
		return "blocked"
	} else if commit.IsRefresh {
		commit.Changes = []*grouppb.MemberChange{{User: name, State: korvelv1.Membership_MEMBER, RevocationCount: 1}}
	}
	for _, item := range items {
		change := &grouppb.MemberChange{User: item[1:], State: korvelv1.Membership_REMOVED}
		switch item[0] {
		case '+':
			change.State, change.JoinKind = korvelv1.Membership_MEMBER, korvelv1.GetJoinResponse_WELCOME
			fallthrough
		case '-':
			commit.Changes = append(commit.Changes, change)
		default:
			commit.Proposers = append(commit.Proposers, item[1:])
		}
	}
	s.EndEpoch(commit, s.now)
	return "ok"
}

func (s *schedulerScript) executeLine(fields []string) string {
	switch verb, name := fields[0], fields[min(1, len(fields)-1)]; verb {
	case "poll":
		return s.pollRequest(name)
	case "commit":
		return s.appendCommit(name, fields[2:])
	case "exit":
		s.Exit(s.requests[name], s.now)
	case "defer":
		s.DeferEdits([]*group.PendingEdit{s.requests[name].Edit}, s.now)
	case "fail":
		s.ReleaseTurn(name)
	case "lease":
		s.AcquireRepair(RepairClaim{User: name, DeviceKey: []byte(name)}, s.now)
	case "sleep":
		s.now = s.now.Add(parseMilliseconds(name))
	case "pause":
		s.RequestPause(Send{Duration: parseMilliseconds(name)}, s.now)
	case "starve":
		s.RequestPause(Send{Duration: parseMilliseconds(name), Waited: messageStarvationTime, CanWrap: true}, s.now)
	case "accept":
		s.EndPause(0, s.now)
	case "paused":
		return fmt.Sprint(s.GetPause(false, false, s.now).Milliseconds())
	case "suspended":
		return fmt.Sprint(s.GetRefreshDelay(s.now).Milliseconds())
	case "invite":
		s.Offers.StartInvitation(s.epoch, nil, 0, s.now)
	case "replace", "pass":
		s.EndEpoch(Commit{IsRefresh: verb == "replace"}, s.now)
	case "idle":
		return fmt.Sprint(s.IsIdle(s.now))
	default:
		s.enterRequest(verb, name, fields[2:])
	}
	return ""
}

var schedulerScripts = map[string]string{
	"the nearest device carries the edits of all": `
		edit a +x rtt=2000; edit b -y rtt=100; edit c +z rtt=500
		poll a -> wait 450; poll b -> turn +x +z; poll c -> wait 450
		commit d -> blocked
		commit b -y +x +z -> ok; poll a -> retry; poll c -> retry
		commit d -> ok; idle -> false; sleep 15000; idle -> true`,
	"an edit that arrives after the turn's start waits for the next epoch": `
		edit a +x; poll a -> turn; edit b +y; poll b -> wait 250
		commit a +x -> ok; poll b -> turn`,
	"an unused turn passes on, and its commit still counts": `
		edit a +x rtt=200; edit b +y rtt=400; poll a -> turn +y
		sleep 649; poll b -> wait 1; sleep 1; poll b -> turn
		commit a +x +y -> ok`,
	"a late device gets the time that it needed": `
		foreign a; poll a -> turn; sleep 2000; commit b -> ok
		foreign a; edit c +x; poll a -> turn; poll c -> wait 4250`,
	"a user wastes one turn of an epoch before the others have theirs": `
		foreign a1; foreign a2; edit b +x
		poll a1 -> turn; sleep 250; poll b -> turn; poll a2 -> wait 250`,
	"the edit of a request that has timed out is carried while its device is due": `
		edit a +x rtt=1000; exit a; edit b +y; poll b -> turn +x; commit b +y +x -> ok
		edit a +x epoch=0; poll a -> retry; commit c -> ok
		edit d +z rtt=1000; exit d; sleep 2250; edit e +w; poll e -> turn`,
	"the author of an omitted edit gets the next turn": `
		edit a +x rtt=2000; edit b +y; poll b -> turn +x; commit b +y -> ok
		edit c +z; poll c -> wait 4250; poll a -> turn +z`,
	"a refused edit is left to its author": `
		edit a +x rtt=100; edit b +y; edit c +z rtt=100; poll b -> turn +x +z
		defer a; edit b +y; poll b -> turn +z; commit b +y +z -> ok; poll c -> retry
		edit d +w; poll a -> turn +w; fail a; poll d -> turn`,
	"a user who is being removed gets no turn before the remover": `
		update b; edit a -b rtt=2000; poll b -> wait 4250; poll a -> turn`,
	"an edit is void once the membership of its user or author changes": `
		edit a +x rtt=100; edit b +y rtt=100; edit c +z rtt=100; foreign d; poll d -> turn
		commit d +x -b -> ok; poll a -> retry; poll b -> retry; poll c -> turn`,
	"one update carries the edits, and two are collected first": `
		edit a +x; update b rtt=400; poll a -> wait 1050; poll b -> turn +x; commit b +x -> ok; poll a -> retry
		update c rtt=400; update d rtt=2000; edit e +y; poll c -> propose; poll d -> propose
		sleep 400; propose c; poll c -> wait 3850; commit f -> blocked
		sleep 1600; propose d; poll e -> turn ~c ~d
		commit e +y ~c ~d -> ok; poll c -> retry; poll d -> retry`,
	"a sibling's own update ends a device's wait": `
		update a1; update a2 rtt=100; poll a1 -> propose; poll a2 -> propose; propose a1; propose a2
		poll a1 -> turn ~a; commit a1 -> ok; poll a2 -> retry`,
	"a collection takes an older update that arrives late, but no newer one": `
		update a rtt=1000; update b rtt=1000; poll a -> propose; poll b -> propose
		sleep 500; update c rtt=1000 waited=501; update d rtt=1000 waited=500; poll c -> propose; poll d -> wait 2250
		propose a; propose b; poll a -> wait 2250; propose c; poll c -> turn ~a ~b`,
	"late updates prolong a collection by a bounded time": `
		update a rtt=2000; update b rtt=2000; poll a -> propose; poll b -> propose
		sleep 2500; update c waited=60000; poll c -> wait 1750`,
	"a collection ends without an update that is overdue": `
		update a; update b; poll a -> propose; poll b -> propose
		propose a; poll a -> wait 250; sleep 250; poll a -> turn`,
	"another implementation and the edits alternate": `
		foreign a; edit b +x; foreign c; poll a -> turn; commit a -> ok
		poll c -> wait 250; poll b -> turn; commit b +x -> ok; poll c -> turn`,
	"any commit satisfies a request that only ends the epoch": `
		edit a +x; epochend b rtt=100; poll a -> turn; commit a +x -> ok; poll b -> retry`,
	"older operations pass only recent ones": `
		foreign a; sleep 5000; foreign b waited=1000; foreign c; foreign d waited=3600000
		poll a -> turn; commit a -> ok; poll d -> turn; commit d -> ok; poll b -> turn`,
	"a refresh suspends the turns": `
		edit a +x; edit b +y rtt=100; poll a -> turn +y; refresh r; poll r -> turn
		commit a +x +y -> blocked; sleep 300; poll b -> wait 700
		commit r -> ok; poll b -> turn`,
	"a late refresh still commits in the epoch of its turn": `
		refresh a; refresh b; refresh c; poll a -> turn; sleep 1000; poll b -> turn
		commit c -> blocked; commit a -> ok`,
	"returning users get every other epoch": `
		rejoin a; rejoin b; rejoin c; update d; poll a -> turn; commit a -> ok
		poll b -> wait 250; poll d -> turn; commit d -> ok
		edit e +x; exit b; poll e -> wait 250; poll c -> turn`,
	"repairs get two turns of three, whatever refreshes come between": `
		rejoin a; foreign b; repair c; repair d; repair e; poll a -> wait 250; poll c -> turn; commit c -> ok
		poll d -> turn; commit d -> ok; refresh r; poll r -> turn; commit r -> ok
		poll e -> wait 250; poll a -> turn; commit a -> ok; poll b -> wait 250; poll e -> turn`,
	"a repair waits for neither a turn nor a collection, and carries nothing": `
		edit a +x rtt=2000; poll a -> turn; repair r; poll r -> turn; commit r -> ok
		update b rtt=2000; update c rtt=2000; poll b -> propose; repair s; poll s -> turn`,
	"the resync of the repair's holder passes other resyncs": `
		lease b; rejoin a; rejoin b; poll a -> wait 250; poll b -> turn`,
	"invitations suspend the turns until an edit is starved": `
		edit a +x; invite; poll a -> wait 300; sleep 2999; replace; invite; poll a -> wait 300; sleep 1; replace
		suspended -> 10000; poll a -> turn; commit a +x -> ok; suspended -> 0`,
	"refreshes wait one epoch for the updates that they have starved": `
		update a; update b; sleep 9999; replace; suspended -> 0; sleep 1; replace; suspended -> 10000
		refresh r; poll r -> wait 10000; poll a -> propose; poll b -> propose; propose a; propose b
		poll a -> turn ~b; commit a -> ok; suspended -> 0; poll r -> turn`,
	"time that is lost to ordinary commits delays no refresh": `
		update a; sleep 30000; pass; update b waited=60000; sleep 1000; replace; suspended -> 0`,
	"a claimed age holds refreshes for half of the time at most": `
		update a waited=60000; suspended -> 0; replace; sleep 9999; suspended -> 1
		sleep 10000; replace; suspended -> 0; sleep 1; replace; suspended -> 10000`,
	"a hold does not use up the turn of a refresh": `
		update a waited=60000; refresh r; poll r -> turn; replace; poll a -> turn; commit a -> ok
		refresh r; poll r -> turn; sleep 999; commit b -> blocked; sleep 1; commit b -> ok`,
	"a message holds refreshes only after it has lost to one, and until it is accepted": `
		starve 1000; suspended -> 0; replace; pause 1000; suspended -> 0
		starve 1000; suspended -> 1000; sleep 500; accept; accept; suspended -> 20`,
	"a message's hold includes a turn that carries the updates collected meanwhile": `
		update a rtt=1000; update b rtt=1000; replace; starve 2000; poll a -> propose; poll b -> propose
		sleep 1000; propose a; propose b; accept; suspended -> 20; poll a -> turn ~b; suspended -> 2250
		sleep 1000; commit a ~b -> ok; suspended -> 0`,
	"a refresh waits for one hold, whatever other refreshes come": `
		refresh r; poll r -> turn; replace; starve 100; sleep 200; suspended -> 0; replace; starve 100; suspended -> 0
		refresh r; poll r -> turn; commit r -> ok; starve 100; suspended -> 100`,
	"a refresh lies between two holds": `
		replace; starve 100; sleep 1000; pass; starve 100; suspended -> 0; replace; starve 100; suspended -> 100`,
	"one long absence only doubles the term of a device that reports its round trip": `
		update a rtt=100; poll a -> turn; sleep 4000; commit b -> ok
		update a rtt=100; foreign c; poll a -> turn; poll c -> wait 1150`,
	"the group does not wait for another implementation between its requests": `
		foreign a; poll a -> turn; sleep 2000; commit b -> ok
		foreign a; exit a; edit c +x; poll c -> turn`,
	"a pause lasts until its senders have had their round trips": `
		pause 1000; sleep 600; pause 500; paused -> 400; pause 1000; paused -> 1000
		sleep 900; pause 1000; paused -> 100
		sleep 100; commit a -> ok; pause 60000; paused -> 10000`,
	"a pause consumes no turn": `
		edit a +x; edit b +y rtt=100; poll a -> turn +y; pause 1000; sleep 900; poll b -> wait 350`,
}

func TestSchedulerScripts(t *testing.T) {
	for name, script := range schedulerScripts {
		t.Run(name, func(t *testing.T) {
			s := &schedulerScript{now: time.Unix(1000, 0), requests: map[string]Arrival{}}
			for _, line := range strings.FieldsFunc(script, func(r rune) bool { return r == ';' || r == '\n' }) {
				command, expected, _ := strings.Cut(line, " -> ")
				if actual := s.executeLine(strings.Fields(command)); actual != expected {
					t.Fatalf("%s: result %q, expected %q", strings.TrimSpace(command), actual, expected)
				}
			}
		})
	}
}

func TestTurnCarriesTheOldestEditsUpToItsLimit(t *testing.T) {
	s := &schedulerScript{now: time.Unix(1000, 0), requests: map[string]Arrival{}}
	expected := []string{"turn"}
	for index := range maxOfferedUsers + 1 {
		expected = append(expected, fmt.Sprint("+", index))
		s.enterRequest("edit", fmt.Sprint("a", index), expected[index+1:])
	}
	s.enterRequest("update", "b", nil)
	if actual := strings.Fields(s.pollRequest("b")); !slices.Equal(actual, expected[:1+maxOfferedUsers]) {
		t.Errorf("the turn has %d edits, expected the first %d", len(actual)-1, maxOfferedUsers)
	}
}
