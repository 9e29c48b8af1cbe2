package pendingchange

import (
	"hash/maphash"
	"slices"
)

// maxHistoryUsers bounds the memory of a History.
const maxHistoryUsers = 1024

// History lists the users whose leaves the latest commits have added or removed. With it a committer refuses an edit
// that the service replays or has held back. It is immutable. The zero value knows only the current epoch.
type History struct {
	// The commits of firstEpoch up to endEpoch, exclusive, are known.
	firstEpoch, endEpoch uint64
	entries              []historyEntry
}

// historyEntry has a hash of the user. A collision only makes an author commit its edit itself.
type historyEntry struct{ epoch, userHash uint64 }

var historySeed = maphash.MakeSeed()

// WithCommit returns h after the commit of epoch, which added or removed the leaves of users.
func (h History) WithCommit(epoch uint64, users []string) History {
	if h.endEpoch != epoch {
		h = History{firstEpoch: epoch}
	}
	h.endEpoch, h.entries = epoch+1, slices.Clip(h.entries)
	h.firstEpoch = max(h.firstEpoch, max(h.endEpoch, MaxEditAge)-MaxEditAge)
	if len(users) > maxHistoryUsers {
		return History{firstEpoch: h.endEpoch, endEpoch: h.endEpoch}
	}
	for _, user := range users {
		h.entries = append(h.entries, historyEntry{epoch, maphash.String(historySeed, user)})
	}
	if excess := len(h.entries) - maxHistoryUsers; excess > 0 {
		h.firstEpoch = max(h.firstEpoch, h.entries[excess-1].epoch+1)
	}
	for len(h.entries) > 0 && h.entries[0].epoch < h.firstEpoch {
		h.entries = h.entries[1:]
	}
	return h
}

// IsUnchanged reports that no commit of baseEpoch up to epoch, exclusive, is unknown or affects one of users.
func (h History) IsUnchanged(users []string, baseEpoch, epoch uint64) bool {
	if baseEpoch == epoch {
		return true
	}
	return h.endEpoch == epoch && h.firstEpoch <= baseEpoch && !slices.ContainsFunc(users, func(user string) bool {
		userHash := maphash.String(historySeed, user)
		return slices.ContainsFunc(h.entries, func(e historyEntry) bool { return e.epoch >= baseEpoch && e.userHash == userHash })
	})
}
