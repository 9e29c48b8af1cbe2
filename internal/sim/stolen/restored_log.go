package stolen

import (
	"slices"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// selectLoggedStates returns those of states whose epochs records lead to. A restore has lost the others.
// If it has lost all, the result comes from older.
func selectLoggedStates(states, older []*mls.Group, records []*korvelv1.Record) []*mls.Group {
	if !slices.ContainsFunc(records, func(record *korvelv1.Record) bool { return record.Kind == korvelv1.Record_RESTORE }) {
		return states
	}
	isLost := func(state *mls.Group) bool {
		return state.Epoch() > 0 && !slices.ContainsFunc(records, func(record *korvelv1.Record) bool {
			if record.Kind != korvelv1.Record_COMMIT || record.Epoch+1 != state.Epoch() {
				return false
			}
			commit, err := parseHandshake(record.Body)
			return err == nil && isResultOf(state, commit)
		})
	}
	if logged := slices.DeleteFunc(slices.Clone(states), isLost); len(logged) > 0 {
		return logged
	}
	return slices.DeleteFunc(slices.Clone(older), isLost)
}
