package account

import (
	"bytes"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

// Every shard has a copy of each deactivated account's DirectoryEntry, so any one of them can refuse a deactivated
// administrator. See journal/bugs/deactivated-administrator-is-served.md.

// ListDeactivatedAccounts scans the shard's own accounts.
func ListDeactivatedAccounts(reader shard.Reader) (entries []*servicepb.DirectoryEntry) {
	reader.Scan(tableAccount.buildKey(nil), (tableAccount + 1).buildKey(nil), func(key, value []byte) bool {
		if account := decodeRow[accountpb.Account](value); account.Deactivated {
			entries = append(entries, buildDirectoryEntry(string(key[1:]), account))
		}
		return true
	})
	return entries
}

func buildDeactivationKey(indexPrefix []byte, user string) []byte {
	return append(tableDeactivation.buildKey(indexPrefix), user...)
}

// HasDeactivation reports whether the shard has a current copy of entry.
func HasDeactivation(reader shard.Reader, entry *servicepb.DirectoryEntry) bool {
	value, _ := reader.Get(buildDeactivationKey(buildNamePrefix(entry.Binding.Name), entry.User))
	return bytes.Equal(value, encodeRow(entry))
}

func (t *transaction) saveDeactivations(entries []*servicepb.DirectoryEntry) {
	for _, entry := range entries {
		t.store.Set(buildDeactivationKey(buildNamePrefix(entry.Binding.Name), entry.User), encodeRow(entry))
		if digest := entry.Binding.SubjectDigest; len(digest) > 0 {
			t.store.Set(buildDeactivationKey(tableSubject.buildKey(digest), entry.User), encodeRow(entry))
		}
	}
}

// SelectDeactivatedUsers returns a set that has the deactivated ones of users, who may belong to any shard. It scans
// all copies, because their keys have the latest name and not the ID.
func SelectDeactivatedUsers(reader shard.Reader, users []string) map[string]bool {
	isDeactivated := map[string]bool{}
	for _, user := range users {
		isDeactivated[user] = GetAccount(reader, user).GetDeactivated()
	}
	scanRows(reader, tableDeactivation.buildKey(tableName.buildKey(nil)), nil, func(entry *servicepb.DirectoryEntry) bool {
		if _, isSelected := isDeactivated[entry.User]; isSelected {
			isDeactivated[entry.User] = true
		}
		return true
	})
	return isDeactivated
}

func lookUpDeactivations(reader shard.Reader, request *servicepb.LookupRequest) (entries []*servicepb.DirectoryEntry) {
	prefixes := [][]byte{buildNamePrefix(request.Name)}
	for _, digest := range request.SubjectDigests {
		prefixes = append(prefixes, tableSubject.buildKey(digest))
	}
	for _, prefix := range prefixes {
		scanRows(reader, tableDeactivation.buildKey(prefix), nil, func(entry *servicepb.DirectoryEntry) bool {
			entries = append(entries, entry)
			return true
		})
	}
	return entries
}
