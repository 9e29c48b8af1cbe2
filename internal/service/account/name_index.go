package account

import (
	"cmp"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/protocol/username"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Each shard indexes its own accounts, so an index row changes in the same command as its account. A
// lookup by anything but the user ID asks every shard. See journal/identity.md.

// maxAccountsPerIndexing bounds the work of one IndexAccounts command.
const maxAccountsPerIndexing = 256

// termEnd separates a term from the user in an index key. No name contains it.
const termEnd = "\x00"

func buildNamePrefix(name string) []byte {
	return tableName.buildKey([]byte(username.TrimNumber(username.Fold(name)) + termEnd))
}

func buildSearchPrefix(organization, term string) []byte {
	return tableSearch.buildUserKey(organization, []byte(term))
}

func buildDirectoryEntry(user string, account *accountpb.Account) *servicepb.DirectoryEntry {
	return &servicepb.DirectoryEntry{
		User: user, Organization: GetOrganization(account), Binding: cmp.Or(account.Binding, &servicepb.Binding{Name: user}),
		IsDeactivated: account.Deactivated, IsNameReassigned: account.IsNameReassigned,
	}
}

// GetDirectoryEntry returns nil if user has no account.
func GetDirectoryEntry(reader shard.Reader, user string) *servicepb.DirectoryEntry {
	account := GetAccount(reader, user)
	if account.GetHeadSequence() == 0 {
		return nil
	}
	return buildDirectoryEntry(user, account)
}

func (t *transaction) listIndexKeys(entry *servicepb.DirectoryEntry) [][]byte {
	listTerms := username.ListSearchTerms
	if t.store.GetCommandVersion() < shard.Version3 && !GetShardState(t.store).IsIndexed { // A replay of the ledger may follow the indexing.
		listTerms = username.ListLegacySearchTerms
	}
	keys := [][]byte{buildSearchPrefix(entry.Organization, termEnd)}
	if digest := entry.Binding.SubjectDigest; len(digest) > 0 {
		keys = append(keys, tableSubject.buildKey(digest))
	}
	for _, name := range slices.Compact([]string{entry.User, entry.Binding.Name}) {
		keys = append(keys, buildNamePrefix(name))
		for _, term := range listTerms(name) {
			keys = append(keys, buildSearchPrefix(entry.Organization, term+termEnd))
		}
	}
	for index := range keys {
		keys[index] = append(keys[index], entry.User...)
	}
	return keys
}

func (t *transaction) addToIndex(entry *servicepb.DirectoryEntry) {
	for _, key := range t.listIndexKeys(entry) {
		t.store.Set(key, []byte(entry.User))
	}
}

// indexAccounts continues to add the accounts of earlier releases to the index.
func (t *transaction) indexAccounts() {
	state := t.editShardState()
	isIndexed, cursor := &state.IsIndexed, &state.IndexCursor
	if t.store.GetCommandVersion() < shard.Version3 {
		isIndexed, cursor = &state.IsLegacyIndexed, &state.LegacyIndexCursor
	}
	if *isIndexed {
		return
	}
	var entries []*servicepb.DirectoryEntry
	t.store.Scan(tableAccount.buildKey(*cursor), (tableAccount + 1).buildKey(nil), func(key, value []byte) bool {
		entries = append(entries, buildDirectoryEntry(string(key[1:]), decodeRow[accountpb.Account](value)))
		*cursor = slices.Concat(key[1:], []byte{0})
		return len(entries) < maxAccountsPerIndexing
	})
	*isIndexed = len(entries) < maxAccountsPerIndexing
	for _, entry := range entries {
		t.addToIndex(entry)
	}
}

// appendIndexedUsers adds distinct users from the index rows with prefix.
func appendIndexedUsers(users []string, reader shard.Reader, prefix []byte) []string {
	reader.Scan(prefix, shard.ComputePrefixEnd(prefix), func(_, user []byte) bool {
		if !slices.Contains(users, string(user)) {
			users = append(users, string(user))
		}
		return true
	})
	return users
}

// LookUpAccounts answers request. Unless that names a user, it requires ShardState.IsIndexed.
func LookUpAccounts(reader shard.Reader, request *servicepb.LookupRequest) (*servicepb.LookupResponse, error) {
	users, response := []string{request.User}, &servicepb.LookupResponse{}
	if request.User == "" {
		users = appendIndexedUsers(nil, reader, buildNamePrefix(request.Name))
	}
	for _, digest := range request.SubjectDigests {
		users = appendIndexedUsers(users, reader, tableSubject.buildKey(digest))
	}
	for _, user := range users {
		if entry := GetDirectoryEntry(reader, user); entry != nil {
			response.Entries = append(response.Entries, entry)
		}
	}
	if request.IncludesDeactivations {
		response.Entries = append(response.Entries, lookUpDeactivations(reader, request)...)
	}
	return response, nil
}

// LookUpMany answers each request, and adds the devices where one names a user. It requires ShardState.IsIndexed.
func LookUpMany(reader shard.Reader, lookups *accountpb.Lookups) (*accountpb.LookupResults, error) {
	results := &accountpb.LookupResults{}
	for _, request := range lookups.Requests {
		response, err := LookUpAccounts(reader, request)
		if err != nil {
			return nil, err
		}
		if request.User != "" && len(response.Entries) > 0 {
			entry := response.Entries[0]
			scanRows(reader, tableDevice.buildUserKey(request.User, nil), nil, func(row *accountpb.DeviceRow) bool {
				entry.Devices = append(entry.Devices, &korvelv1.Device{
					Key: row.Device.Key, Name: row.Device.Name, State: row.Device.State, CreatedUnixMs: row.Device.CreatedUnixMs,
					RevocationCount: row.Device.RevocationCount,
				})
				return true
			})
		}
		results.Responses = append(results.Responses, response)
	}
	return results, nil
}
