package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"korvel.example/korvel/internal/sim/history"
)

func listConnectionEvents(seconds []*history.Second) map[string][]uint64 {
	events := map[string][]uint64{}
	for index, second := range seconds {
		for name, count := range second.ConnectionEvents {
			if events[name] == nil {
				events[name] = make([]uint64, len(seconds))
			}
			events[name][index] = count
		}
	}
	return events
}

func (r *Report) writeConnectionEvents(output io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(r.ConnectionEvents)) {
		counts, totalCount := r.ConnectionEvents[name], uint64(0)
		for _, count := range counts {
			totalCount += count
		}
		maxCount := slices.Max(counts)
		fmt.Fprintf(output, "connections, %s: %d, at most %d in second %d\n", name, totalCount, maxCount, slices.Index(counts, maxCount))
	}
}
