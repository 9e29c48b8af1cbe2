package account

import (
	"fmt"
	"slices"
	"strings"

	"korvel.example/korvel/internal/service/servicepb"
)

// CheckOneOrganization refuses name if entries, those of all shards for it, belong to several organizations.
func CheckOneOrganization(entries []*servicepb.DirectoryEntry, name string) error {
	if !slices.ContainsFunc(entries, func(entry *servicepb.DirectoryEntry) bool { return entry.Organization != entries[0].Organization }) {
		return nil
	}
	var choices []string
	for _, entry := range entries {
		choices = append(choices, fmt.Sprintf("%q (organization %q)", formatUniqueName(entry.User), entry.Organization))
	}
	slices.Sort(choices)
	return newInvalidError("%q matches users of several organizations, use one of %s", name, strings.Join(choices, ", "))
}
