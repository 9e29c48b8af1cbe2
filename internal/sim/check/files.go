package check

import (
	"os"
	"slices"
	"sync"

	"korvel.example/korvel/internal/sim/history"
)

// CheckFiles checks the history in paths, one file from each worker. It returns the result, and a
// history that holds at least the revocations, faults and summaries.
//
// Files larger than bytesPerPass in total are checked in passes. The first takes the groups of
// revoked users and all entries that belong to no log. The others split the remaining groups.
func CheckFiles(bytesPerPass int64, paths ...string) (*history.History, *Result, error) {
	var totalBytes int64
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, nil, err
		}
		totalBytes += info.Size()
	}
	passCount, findPass := uint64(1), func(uint64) uint64 { return 0 }
	if totalBytes > bytesPerPass {
		hasRevokedUser, err := findRevokedGroups(paths)
		if err != nil {
			return nil, nil, err
		}
		passCount = uint64(totalBytes/bytesPerPass) + 2
		findPass = func(group uint64) uint64 {
			if hasRevokedUser[group] {
				return 0
			}
			return 1 + group%(passCount-1)
		}
	}
	first, err := readPass(paths, 0, findPass)
	if err != nil {
		return nil, nil, err
	}
	result := CheckHistory(first)
	first = &history.History{Revocations: first.Revocations, Faults: first.Faults, Summaries: first.Summaries}
	for pass := uint64(1); pass < passCount; pass++ {
		h, err := readPass(paths, pass, findPass)
		if err != nil {
			return nil, nil, err
		}
		result.addHistory(h)
	}
	return first, result, nil
}

// findRevokedGroups returns the groups in whose log a revoked user has ever had a leaf.
func findRevokedGroups(paths []string) (map[uint64]bool, error) {
	accounts, err := readPass(paths, 0, func(uint64) uint64 { return 1 })
	if err != nil {
		return nil, err
	}
	isRevoked, groups := map[uint32]bool{}, map[uint64]bool{}
	for _, revocation := range accounts.Revocations {
		isRevoked[revocation.User] = true
	}
	var mutex sync.Mutex
	_, err = history.ReadFiles(func(chunk *history.History) {
		for _, log := range chunk.Logs {
			if slices.ContainsFunc(log.Leaves, func(leaf *history.LeafChange) bool { return isRevoked[leaf.User] }) {
				mutex.Lock()
				groups[log.Group] = true
				mutex.Unlock()
			}
		}
		*chunk = history.History{Summaries: chunk.Summaries}
	}, paths...)
	return groups, err
}

func readPass(paths []string, pass uint64, findPass func(group uint64) uint64) (*history.History, error) {
	return history.ReadFiles(func(h *history.History) {
		h.Attempts = slices.DeleteFunc(h.Attempts, func(a *history.Attempt) bool {
			return isWrite(a) && findPass(a.Group) != pass || !isWrite(a) && pass > 0
		})
		h.Observations = slices.DeleteFunc(h.Observations, func(o *history.Observation) bool { return findPass(o.Group) != pass })
		h.Streams = slices.DeleteFunc(h.Streams, func(s *history.Stream) bool { return findPass(s.Group) != pass })
		h.Logs = slices.DeleteFunc(h.Logs, func(l *history.GroupLog) bool { return findPass(l.Group) != pass })
		if pass > 0 {
			h.Generations, h.Pushes, h.Revocations = nil, nil, nil
		}
	}, paths...)
}
