package account

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"korvel.example/korvel/internal/protocol/username"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// GetOrganization returns the organization to which account belongs.
func GetOrganization(account *accountpb.Account) string {
	return cmp.Or(account.GetOrganization(), korvelv1.DefaultOrganization)
}

// hasKnownOrganization is false only if a restore has lost the creation of account, and no group has recorded the
// organization.
func hasKnownOrganization(account *accountpb.Account) bool {
	return account.GetCredentialEpoch() > 0 || account.GetOrganization() != ""
}

// checkKnownOrganization refuses an administrator if account may belong to another organization (S14).
func checkKnownOrganization(account *accountpb.Account, caller *servicepb.Caller) error {
	if !caller.HasOtherOrganizations || hasKnownOrganization(account) {
		return nil
	}
	return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
		"a restore has lost the organization of user %q, so only an operator can approve the recovery", caller.User)
}

// Partners maps an organization to those with which it allows invitations.
type Partners map[string][]string

// ListReachable returns organization, followed by the organizations that it allows and that allow it.
func (p Partners) ListReachable(organization string) []string {
	reachable := []string{organization}
	for _, partner := range p[organization] {
		if slices.Contains(p[partner], organization) {
			reachable = append(reachable, partner)
		}
	}
	return reachable
}

// isHiddenFrom reports whether join must be refused like that of an unknown user.
func (e *editor) isHiddenFrom(inviter *servicepb.Inviter, join *servicepb.PrepareJoin) bool {
	return join.IsInvitation && !slices.Contains(inviter.GetOrganizations(), GetOrganization(e.Account))
}

// SelectNamedUser returns the one user in organizations whom name means. entries are those of all shards
// for name. An active account takes precedence, and then one of the first organization. The precedence never
// selects a user if name is the ID of another organization's user.
func SelectNamedUser(entries []*servicepb.DirectoryEntry, name string, organizations []string) (string, error) {
	var ranks [4][]*servicepb.DirectoryEntry
	var idMatches []*servicepb.DirectoryEntry
	for _, entry := range entries {
		isNamed := HoldsName(entry, name) || username.AreEqual(entry.User, name) ||
			username.AreEqual(formatUniqueName(entry.User), name)
		rank := min(slices.Index(organizations, entry.Organization), 1)
		if !isNamed || rank < 0 {
			continue
		} else if entry.IsDeactivated {
			rank += 2
		}
		ranks[rank] = append(ranks[rank], entry)
		if username.AreEqual(entry.User, name) {
			idMatches = append(idMatches, entry)
		}
	}
	for _, matches := range ranks {
		for _, entry := range idMatches {
			if len(matches) == 1 && entry.Organization != matches[0].Organization {
				matches = append(matches, entry)
			}
		}
		if len(matches) == 1 {
			return matches[0].User, nil
		} else if len(matches) > 1 {
			return "", newAmbiguityError(name, matches)
		}
	}
	return "", NewNoAccountError(name)
}

// CheckNoOtherHolder refuses the ID of former if it is the name of another user of its organization. It does so even
// if former is deactivated, because a program that has stored the ID must not act on another person.
func CheckNoOtherHolder(entries []*servicepb.DirectoryEntry, former *servicepb.DirectoryEntry) error {
	matches := []*servicepb.DirectoryEntry{former}
	for _, entry := range entries {
		if entry.User != former.User && entry.Organization == former.Organization && HoldsName(entry, former.User) {
			matches = append(matches, entry)
		}
	}
	if len(matches) == 1 {
		return nil
	}
	return newAmbiguityError(former.User, matches)
}

// formatUniqueName numbers the first holder of a name too.
func formatUniqueName(user string) string {
	if username.TrimNumber(user) != user {
		return user
	}
	return username.AppendNumber(user, 1)
}

func newAmbiguityError(name string, matches []*servicepb.DirectoryEntry) error {
	var choices []string
	for _, entry := range matches {
		description := fmt.Sprintf("named %q", entry.Binding.Name)
		if entry.IsNameReassigned {
			description = "a former holder of the name"
		}
		choices = append(choices, fmt.Sprintf("%q (%s)", formatUniqueName(entry.User), description))
	}
	slices.Sort(choices)
	return newInvalidError("%q matches several users, use one of %s", name, strings.Join(choices, ", "))
}
