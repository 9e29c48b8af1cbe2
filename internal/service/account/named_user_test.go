package account

import (
	"testing"

	"korvel.example/korvel/internal/service/servicepb"
)

func TestIDNeverSelectsUserOfAnotherOrganization(t *testing.T) {
	for _, test := range []struct {
		firstOrganization, secondOrganization, name, expected string
		isFirstDeactivated                                    bool
	}{
		{"own", "partner", "JSmith", "jsmith", false},
		{"own", "partner", "JSmith", "", true},
		{"partner", "own", "jsmith", "", false},
		{"partner", "own", "jsmith#1", "jsmith", false},
		{"partner", "own", "jsmith#2", "jsmith#2", false},
	} {
		binding := &servicepb.Binding{Name: "jsmith"}
		entries := []*servicepb.DirectoryEntry{
			{User: "jsmith", Organization: test.firstOrganization, Binding: binding, IsDeactivated: test.isFirstDeactivated},
			{User: "jsmith#2", Organization: test.secondOrganization, Binding: binding},
		}
		user, err := SelectNamedUser(entries, test.name, []string{"own", "partner"})
		if user != test.expected || (err != nil) != (test.expected == "") {
			t.Errorf("%+v selected %q with error %v", test, user, err)
		}
	}
}
