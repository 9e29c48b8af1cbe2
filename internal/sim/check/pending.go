package check

import "slices"

func containsSorted(values []uint64, value uint64) bool {
	_, isFound := slices.BinarySearch(values, value)
	return isFound
}

// checkPendingLists checks that every list names each group whose refresh was still to come (P3). That
// includes a stale join that was still to come, because the account records its intent first (I5).
func (r *revocationChecker) checkPendingLists() {
	for _, list := range r.PendingLists {
		if r.history == r.common {
			r.require("P3", len(list.Groups) == int(list.PendingCount),
				"user %d: a status counts %d pending groups but lists %d", r.User, list.PendingCount, len(list.Groups))
		}
	}
	for _, g := range r.groupsByUser[r.User] {
		if r.isEmptied(g) {
			continue
		}
		refresh, isFinished := r.findRefresh(g)
		if !isFinished {
			r.require("P3", r.Done == 0 && !r.FinallyDone && slices.Contains(r.PendingGroups, g.Group),
				"user %d: group %d still has a stale leaf but does not read as pending", r.User, g.Group)
		}
		refreshTime := r.getEarliestAppend(g, refresh.GetSequence(), r.worker)
		for _, list := range r.PendingLists {
			if (!isFinished || list.Time < refreshTime) && r.isViolated("P3", containsSorted(list.Groups, g.Group)) {
				r.addViolation("P3", "user %d: group %d was not listed as pending %d µs after the report, before its refresh",
					r.User, g.Group, list.Time-r.Reported)
			}
		}
	}
}
