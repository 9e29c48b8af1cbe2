package timing

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"korvel.example/korvel/internal/sim/history"
)

// listedCount is the number of the slowest revocations, and of the workers, that a block's tables name.
const listedCount = 5

// splitAt returns the first percent of the refreshes, rounded up, and the others.
func (r *Revocation) splitAt(percent int) (first, rest []Refresh) {
	count := (len(r.Refreshes)*percent + 99) / 100
	return r.Refreshes[:count], r.Refreshes[count:]
}

// findFinishTime returns when percent of the groups were refreshed.
func (r *Revocation) findFinishTime(percent int) time.Duration {
	first, _ := r.splitAt(percent)
	if len(first) == 0 {
		return 0
	}
	return first[len(first)-1].GetEnd()
}

var phases = []struct {
	name    string
	getTime func(*Revocation) time.Duration
}{
	{"recorded", func(r *Revocation) time.Duration { return r.Recorded }},
	{"Replacement uploaded", func(r *Revocation) time.Duration { return r.Uploaded }},
	{"sealed", func(r *Revocation) time.Duration { return r.Sealed }},
	{"acknowledged", func(r *Revocation) time.Duration { return r.Acknowledged }},
	{"50% of the groups", func(r *Revocation) time.Duration { return r.findFinishTime(50) }},
	{"90% of the groups", func(r *Revocation) time.Duration { return r.findFinishTime(90) }},
	{"last group", func(r *Revocation) time.Duration { return r.findFinishTime(100) }},
	{"done", func(r *Revocation) time.Duration { return r.Done }},
}

// WriteTables prints the phases of each block of the workload, in milliseconds.
func WriteTables(output io.Writer, revocations []*Revocation, summaries []*history.Summary) error {
	blocks := map[uint32][]*Revocation{}
	for _, r := range revocations {
		blocks[r.Block] = append(blocks[r.Block], r)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, index := range slices.Sorted(maps.Keys(blocks)) {
		fmt.Fprintf(table, "Block %d: %d revocations. Times are ms since the report.\n", index, len(blocks[index]))
		writePhases(table, blocks[index])
		writeParts(table, blocks[index])
		writeSlowest(table, blocks[index])
		if len(summaries) > 1 {
			writeWorkers(table, blocks[index], summaries)
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

func writePhases(table io.Writer, revocations []*Revocation) {
	fmt.Fprintln(table, "\nPHASE\tMEDIAN\tP90\tMAXIMUM\tCOUNT")
	for _, phase := range phases {
		var times []int64
		for _, r := range revocations {
			if end := phase.getTime(r); end > 0 {
				times = append(times, end.Milliseconds())
			}
		}
		if slices.Sort(times); len(times) > 0 {
			count := len(times)
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\n", phase.name, times[count/2], times[count*9/10], times[count-1], count)
		}
	}
}

const partsHeader = "UPLOAD\tCOMMITTER\tRETRIES\tREQUEST\tMEMBERS\tBY SIBLING"

// formatMeans returns the columns of partsHeader.
func formatMeans(refreshes []Refresh) string {
	var sum Refresh
	siblingCount, count := 0, max(len(refreshes), 1)
	for _, r := range refreshes {
		sum.UploadWait, sum.CommitterWait = sum.UploadWait+r.UploadWait, sum.CommitterWait+r.CommitterWait
		sum.Retries, sum.Request, sum.MemberCount = sum.Retries+r.Retries, sum.Request+r.Request, sum.MemberCount+r.MemberCount
		if r.IsBySibling {
			siblingCount++
		}
	}
	computeMean := func(total time.Duration) int64 { return total.Milliseconds() / int64(count) }
	return fmt.Sprintf("%d\t%d\t%d\t%d\t%d\t%d%%", computeMean(sum.UploadWait), computeMean(sum.CommitterWait),
		computeMean(sum.Retries), computeMean(sum.Request), sum.MemberCount/count, 100*siblingCount/count)
}

func writeParts(table io.Writer, revocations []*Revocation) {
	var body, tail, last []Refresh
	for _, r := range revocations {
		first, rest := r.splitAt(90)
		body, tail = append(body, first...), append(tail, rest...)
		last = append(last, r.Refreshes[max(len(r.Refreshes)-1, 0):]...)
	}
	fmt.Fprintf(table, "\nMEAN OF\t%s\n", partsHeader)
	fmt.Fprintf(table, "first 90%%\t%s\nlast 10%%\t%s\nlast group\t%s\n", formatMeans(body), formatMeans(tail), formatMeans(last))
}

func writeSlowest(table io.Writer, revocations []*Revocation) {
	fmt.Fprintf(table, "\nSLOWEST\tAT SECOND\tDONE\t90%%\tLAST GROUP: WORKER\t%s\n", partsHeader)
	sorted := slices.SortedFunc(slices.Values(revocations), func(x, y *Revocation) int { return cmp.Compare(y.Done, x.Done) })
	for _, r := range sorted[:min(listedCount, len(sorted))] {
		if last := r.Refreshes[max(len(r.Refreshes)-1, 0):]; len(last) > 0 {
			fmt.Fprintf(table, "user %d\t%.1f\t%d\t%d\t%d\t%s\n", r.User, r.Start.Seconds(), r.Done.Milliseconds(),
				r.findFinishTime(90).Milliseconds(), last[0].Worker, formatMeans(last))
		}
	}
}

// writeWorkers shows whether the tail comes from a few slow machines.
func writeWorkers(table io.Writer, revocations []*Revocation, summaries []*history.Summary) {
	commitCounts, tailCounts := map[uint32]int{}, map[uint32]int{}
	for _, r := range revocations {
		body, _ := r.splitAt(90)
		for index, refresh := range r.Refreshes {
			if commitCounts[refresh.Worker]++; index >= len(body) {
				tailCounts[refresh.Worker]++
			}
		}
	}
	fmt.Fprintln(table, "\nWORKER\tCOMMITS\tIN THE LAST 10%\tMACHINE BUSY")
	sorted := slices.SortedFunc(slices.Values(summaries), func(x, y *history.Summary) int { return tailCounts[y.Worker] - tailCounts[x.Worker] })
	for _, s := range sorted[:min(listedCount, len(sorted))] {
		fmt.Fprintf(table, "%d\t%d\t%d\t%.0f%%\n", s.Worker, commitCounts[s.Worker], tailCounts[s.Worker], 100*s.MachineCpuFraction)
	}
}
