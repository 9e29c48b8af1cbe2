package main

import (
	"strings"
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestListWithoutSinceWarnsOfEndedMemberships(t *testing.T) {
	changes := []*korvelv1.MembershipChange{{Kind: korvelv1.MembershipChange_ADDED, State: korvelv1.MembershipChange_SUPERSEDED}}
	for since, expected := range map[time.Time]string{{}: "--since", time.Unix(1, 0): "Nothing is left to undo."} {
		var output strings.Builder
		commands := &changeCommands{clientSession: &clientSession{output: &output}, since: since}
		if err := commands.printChanges(changes, nil); err != nil || !strings.Contains(output.String(), expected) {
			t.Errorf("since=%v: expected %q, got %q and error %v", since, expected, output.String(), err)
		}
	}
}
