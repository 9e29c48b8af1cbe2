package account

import (
	"fmt"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// countingReader counts the rows that scans visit.
type countingReader struct {
	shard.Reader
	rowCount int
}

func (r *countingReader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	r.Reader.Scan(start, end, func(key, value []byte) bool {
		r.rowCount++
		return visit(key, value)
	})
}

func TestVersion1AccountsAreIndexedAndFoundWithoutAFullScan(t *testing.T) {
	const accountCount = 2 * maxAccountsPerIndexing
	store := shard.NewMemoryStore()
	for index := range accountCount {
		row := &accountpb.Account{HeadSequence: 1, Deactivated: true}
		store.Set(tableAccount.buildKey(fmt.Appendf(nil, "Ama.Name%03d@acme.example", index)), encodeRow(row))
	}
	for !GetShardState(store).IsIndexed {
		Apply(store, &accountpb.Command{Body: &accountpb.Command_IndexAccounts{}})
	}
	for _, test := range []struct {
		prefix               string
		limit, expectedCount int
	}{{"", 0, accountCount}, {"NAME25", 0, 10}, {"name511@acme", 0, 1}, {"example", 7, 7}, {"absent", 0, 0}} {
		reader := &countingReader{Reader: store}
		request := &korvelv1.FindUsersRequest{Prefix: test.prefix, Limit: uint32(test.limit)}
		users := FindUsers(reader, &servicepb.UserQuery{Organization: korvelv1.DefaultOrganization, Request: request})
		if len(users) != test.expectedCount || reader.rowCount != test.expectedCount {
			t.Errorf("%q found %d users in %d rows, expected %d", test.prefix, len(users), reader.rowCount, test.expectedCount)
		}
	}

	request, seenUsers, matchCount := &korvelv1.FindUsersRequest{Prefix: "Á, n'ame", Limit: 100}, map[string]bool{}, 0
	for range 7 {
		for _, match := range FindUsers(store, &servicepb.UserQuery{Organization: korvelv1.DefaultOrganization, Request: request}) {
			request.AfterCursor, seenUsers[match.User] = match.Cursor, true
			matchCount++
		}
	}
	requireEqual(t, "matches in all pages", matchCount, accountCount)
	requireEqual(t, "distinct users in all pages", len(seenUsers), accountCount)

	binding := &servicepb.Binding{SubjectDigest: ComputeSubjectDigest("issuer", "1"), Version: 1, Name: "ama.name300@acme.example"}
	found, _ := LookUpAccounts(store, &servicepb.LookupRequest{Name: binding.Name, SubjectDigests: [][]byte{binding.SubjectDigest}})
	_, err := SelectOwnAccount(found.Entries, &servicepb.VerifiedSignIn{Binding: binding, IsFromFirstProvider: true})
	requireEqual(t, "code for another spelling", korvelv1.GetErrorCode(err), korvelv1.Error_ACCOUNT_DEACTIVATED)
}
