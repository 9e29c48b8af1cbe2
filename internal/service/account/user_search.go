package account

import (
	"bytes"
	"slices"
	"strings"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/protocol/username"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A match's cursor is its rank, followed by its first key in the search index.
const (
	rankCurrentHolder byte = iota
	rankFormerHolder
	rankPartialMatch
	rankSubstringMatch
)

// findTerm returns the index of the first term that matches words[0], or -1 unless each word matches a term.
func findTerm(terms, words []string, matches func(term, word string) bool) (termIndex int) {
	for _, word := range slices.Backward(words) {
		if termIndex = slices.IndexFunc(terms, func(term string) bool { return matches(term, word) }); termIndex < 0 {
			break
		}
	}
	return termIndex
}

// matchUser returns nil unless each of words starts a search term of entry or, if request allows that, is part of one.
func matchUser(entry *servicepb.DirectoryEntry, request *korvelv1.FindUsersRequest, words []string) *korvelv1.UserMatch {
	terms := slices.Concat([]string{""}, username.ListSearchTerms(entry.User), username.ListSearchTerms(entry.Binding.Name))
	slices.Sort(terms)
	text, rank, termIndex := request.GetPrefix(), rankPartialMatch, findTerm(terms, words, strings.HasPrefix)
	if termIndex < 0 && request.GetIncludesSubstrings() {
		rank, termIndex = rankSubstringMatch, findTerm(terms, words, strings.Contains)
	}
	if termIndex < 0 {
		return nil
	} else if HoldsName(entry, text) {
		rank = rankCurrentHolder
	} else if username.AreEqual(entry.User, text) || username.AreEqual(entry.Binding.Name, text) {
		rank = rankFormerHolder
	}
	return &korvelv1.UserMatch{
		User: entry.User, Name: entry.Binding.Name, IsNameReassigned: entry.IsNameReassigned,
		Cursor: append([]byte{rank}, buildSearchPrefix(entry.Organization, terms[termIndex]+termEnd+entry.User)...),
	}
}

// CompareMatches orders matches by cursor.
func CompareMatches(a, b *korvelv1.UserMatch) int { return bytes.Compare(a.Cursor, b.Cursor) }

// FindUsers returns a page of the matches of query. A zero limit means no limit. It requires ShardState.IsIndexed.
func FindUsers(reader shard.Reader, query *servicepb.UserQuery) (matches []*korvelv1.UserMatch) {
	text, afterCursor, limit := query.Request.GetPrefix(), query.Request.GetAfterCursor(), int(query.Request.GetLimit())
	words, prefix := username.ListSearchWords(text), buildSearchPrefix(query.Organization, termEnd)
	if len(words) > 0 {
		prefix = buildSearchPrefix(query.Organization, words[0])
	} else if text != "" {
		return nil
	}
	appendMatch := func(user string, acceptCursor func([]byte) bool) {
		if entry := GetDirectoryEntry(reader, user); entry != nil && entry.Organization == query.Organization {
			match := matchUser(entry, query.Request, words)
			if match != nil && bytes.Compare(match.Cursor, afterCursor) > 0 && acceptCursor(match.Cursor) {
				matches = append(matches, match)
			}
		}
	}
	isFull := func() bool { return limit > 0 && len(matches) >= limit }
	scanIndex := func(rank byte, prefix []byte) {
		start := prefix
		if bytes.HasPrefix(afterCursor, append([]byte{rank}, prefix...)) {
			start = afterCursor[1:]
		}
		reader.Scan(start, shard.ComputePrefixEnd(prefix), func(key, user []byte) bool {
			if rank == rankPartialMatch || bytes.Contains(key[len(prefix):len(key)-len(user)], []byte(words[0])) {
				appendMatch(string(user), func(cursor []byte) bool { return cursor[0] == rank && bytes.Equal(cursor[1:], key) })
			}
			return !isFull()
		})
	}
	if query.Request.GetPendingOnly() {
		for _, user := range ListPendingUsers(reader) {
			appendMatch(user, func([]byte) bool { return true })
		}
	} else {
		for _, user := range appendIndexedUsers(nil, reader, buildNamePrefix(text)) {
			appendMatch(user, func(cursor []byte) bool { return cursor[0] < rankPartialMatch })
		}
		scanIndex(rankPartialMatch, prefix)
		if query.Request.GetIncludesSubstrings() && len(words) > 0 {
			scanIndex(rankSubstringMatch, buildSearchPrefix(query.Organization, ""))
		}
	}
	slices.SortFunc(matches, CompareMatches)
	if limit > 0 && len(matches) > limit {
		return matches[:limit]
	}
	return matches
}
