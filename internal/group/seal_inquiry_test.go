package group

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/servicepb"
)

func TestInquiryCoversOneRefreshingUserUntilAnEviction(t *testing.T) {
	var wait SealWait
	users := []string{"a", "b", "c", "d"}
	requireSelection := func(expected ...string) {
		t.Helper()
		if selected := wait.SelectInquiredUsers(users, false); !slices.Equal(selected, expected) {
			t.Fatalf("the inquiry covers %v, expected %v", selected, expected)
		}
	}
	requireSelection(users...)
	for _, user := range users[:3] {
		wait.RecordVerdict(user, servicepb.ExpediteResponse_REFRESHING)
	}
	wait.RecordVerdict("d", servicepb.ExpediteResponse_UNDECIDED)
	requireSelection("a", "d")
	wait.RecordVerdict("a", servicepb.ExpediteResponse_EVICT)
	requireSelection(users...)
	requireSelection("a", "b", "d")
}

func TestLeaderWithABacklogInquiresAboutOneUnknownUser(t *testing.T) {
	var wait SealWait
	wait.RecordVerdict("absent", servicepb.ExpediteResponse_UNDECIDED)
	actual, expected := wait.SelectInquiredUsers([]string{"first", "second", "absent"}, true), []string{"first", "absent"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the inquiry covers %q, expected %q", actual, expected)
	}
}
