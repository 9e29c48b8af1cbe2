// Command storage compares disk layouts for message bodies, without replication. The results are in
// journal/message-storage.md. It runs on Linux only.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// recordBytes is a message of 400 bytes with its user, epoch and generation ID.
	recordBytes     = 470
	groupCount      = 100_000
	zipfExponent    = 0.8
	recordsPerBatch = 64
	fetchCount      = 5000
	recordsPerFetch = 50
)

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	checkError(err)
	return value
}

func main() {
	name := flag.String("layout", "separated", "inline, separated, segments or batched-index")
	recordCount := flag.Int("records", 5_000_000, "records to append")
	blockBytes := flag.Int("block-bytes", 16<<10, "size of Pebble's blocks")
	referenceDepth := flag.Int("reference-depth", 1000, "overlapping blob files above which a compaction rewrites bodies")
	flag.Parse()
	directory := must(os.MkdirTemp("", "storage-"))
	defer os.RemoveAll(directory)
	var records layout
	switch *name {
	case "inline", "separated":
		records = pebbleLayout{}
	case "segments":
		records = newSegmentLayout(directory, nil)
	case "batched-index":
		records = newSegmentLayout(directory, map[uint32]*pendingIndex{})
	default:
		panic(fmt.Sprintf("unknown -layout %q", *name))
	}
	db, heads := openDatabase(directory, *name == "separated", *blockBytes, *referenceDepth), make([]uint64, groupCount)
	defer db.Close()
	appendRecords(db, records, heads, *recordCount)
	appendTime, writtenBytes := readUsage()
	for range fetchCount {
		group := drawGroup()
		fetchRecords(db, records, group, heads[group])
	}
	totalTime, _ := readUsage()
	fmt.Printf("%s: %v of CPU per append, write amplification %.2f, %v of CPU per fetch\n", *name,
		appendTime/time.Duration(*recordCount), writtenBytes/float64(*recordCount*recordBytes), (totalTime-appendTime)/fetchCount)
}

// drawGroup inverts the continuous approximation of the Zipf distribution.
func drawGroup() uint32 {
	const power = 1 - zipfExponent
	return uint32(math.Pow(1+rand.Float64()*(math.Pow(groupCount, power)-1), 1/power)) - 1
}

func appendRecords(db *pebble.DB, records layout, heads []uint64, count int) {
	batch, record := db.NewBatch(), make([]byte, recordBytes)
	for remaining := count - 1; remaining >= 0; remaining-- {
		group := drawGroup()
		heads[group]++
		binary.BigEndian.PutUint64(record, uint64(group)<<32|heads[group])
		records.appendRecord(batch, group, heads[group], record)
		if remaining%(checkpointBytes/recordBytes) == 0 {
			records.writeCheckpoint(batch)
		}
		if remaining%recordsPerBatch == 0 {
			checkError(batch.Commit(pebble.NoSync))
			batch.Reset()
		}
	}
	for checkError(db.Flush()); db.Metrics().Compact.NumInProgress > 0; {
		time.Sleep(50 * time.Millisecond)
	}
}

// fetchRecords reads and checks the latest records of a group.
func fetchRecords(db *pebble.DB, records layout, group uint32, head uint64) {
	iterator := must(db.NewIter(&pebble.IterOptions{LowerBound: buildKey(group, 0), UpperBound: buildKey(group, head+1)}))
	expected, cursor := head, head-min(head, recordsPerFetch)
	checkRecord := func(record []byte) bool {
		if binary.BigEndian.Uint64(record) != uint64(group)<<32|expected {
			return false
		}
		expected--
		return expected > cursor
	}
	for iterator.Last(); iterator.Valid() && records.visitRecords(must(iterator.ValueAndErr()), checkRecord); {
		iterator.Prev()
	}
	checkError(iterator.Close())
	if expected != cursor {
		panic(fmt.Sprintf("record %d of group %d is missing or wrong", expected, group))
	}
}

func readUsage() (cpuTime time.Duration, writtenBytes float64) {
	const blockBytes = 512
	var usage syscall.Rusage
	checkError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), float64(usage.Oublock * blockBytes)
}
