package continuous

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/archive/continuous/continuouspb"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	objectFormat = 1
	rootPrefix   = "backup/"
)

// shardObjects is the backup of one shard in one cluster. It has no state.
type shardObjects struct {
	store     *objectstore.Store
	clusterID uint64
	id        shard.ID
}

func buildClusterPrefix(clusterID uint64) string {
	return fmt.Sprintf("%s%016x/", rootPrefix, clusterID)
}

func (o shardObjects) getLogPrefix() string {
	return fmt.Sprintf("%s%s/log/", buildClusterPrefix(o.clusterID), o.id)
}

func (o shardObjects) getSnapshotPrefix() string {
	return fmt.Sprintf("%s%s/snapshots/", buildClusterPrefix(o.clusterID), o.id)
}

// buildLogKey sorts the newest object first, so that a short listing finds the head. No directory has over 256 objects.
func (o shardObjects) buildLogKey(number uint64) string {
	digits := fmt.Sprintf("%016x", ^number)
	return o.getLogPrefix() + digits[:12] + "/" + digits[12:14] + "/" + digits[14:]
}

func (o shardObjects) buildPartKey(snapshotName string, index uint64) string {
	return fmt.Sprintf("%s%s/%08d", o.getSnapshotPrefix(), snapshotName, index)
}

// listNumbers returns the numbers of the last limit log objects below end, in descending order. An end of 0 is none.
func (o shardObjects) listNumbers(ctx context.Context, end uint64, limit int) (numbers []uint64, _ error) {
	after := ""
	if end != 0 {
		after = o.buildLogKey(end)
	}
	keys, err := o.store.List(ctx, o.getLogPrefix(), after, min(limit, objectstore.MaxListedKeys))
	for _, key := range keys {
		complement, _ := strconv.ParseUint(strings.ReplaceAll(strings.TrimPrefix(key, o.getLogPrefix()), "/", ""), 16, 64)
		if o.buildLogKey(^complement) != key {
			return nil, fmt.Errorf("archive: object %s is not part of a backup; delete it", key)
		}
		numbers = append(numbers, ^complement)
	}
	return numbers, err
}

// findLowestMissing returns the lowest number in [first, last] that has no log object, or 0.
func (o shardObjects) findLowestMissing(ctx context.Context, first, last uint64) (missing uint64, _ error) {
	for end := last + 1; end > first; {
		numbers, err := o.listNumbers(ctx, end, int(min(end-first, objectstore.MaxListedKeys)))
		if err != nil {
			return 0, err
		} else if len(numbers) == 0 {
			return first, nil
		}
		for _, number := range numbers {
			if lowest := max(number+1, first); lowest < end {
				missing = lowest
			}
			end = number
		}
	}
	return missing, nil
}

// findMissingPart returns the key of the first part of snapshot that does not exist, or "".
func (o shardObjects) findMissingPart(ctx context.Context, snapshot *continuouspb.Snapshot) (string, error) {
	for index, after := uint64(0), ""; index < snapshot.PartCount; {
		keys, err := o.store.List(ctx, o.getSnapshotPrefix()+snapshot.Name+"/", after, objectstore.MaxListedKeys)
		if len(keys) == 0 {
			return o.buildPartKey(snapshot.Name, index), err
		}
		for _, after = range keys {
			if after == o.buildPartKey(snapshot.Name, index) {
				index++
			}
		}
	}
	return "", nil
}

func (o shardObjects) readLogObject(ctx context.Context, number uint64) (*continuouspb.LogObject, error) {
	data, err := o.store.Get(ctx, o.buildLogKey(number))
	if err != nil {
		return nil, err
	}
	object := &continuouspb.LogObject{}
	if err := object.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("archive: decode %s: %w", o.buildLogKey(number), err)
	} else if object.Format != objectFormat {
		return nil, fmt.Errorf("archive: %s has format %d, expected %d", o.buildLogKey(number), object.Format, objectFormat)
	}
	return object, nil
}

// readHead returns the last readable log object below end, without its entries, and the highest number that is taken.
func (o shardObjects) readHead(ctx context.Context, end uint64) (head *continuouspb.LogObject, lastNumber uint64, _ error) {
	for {
		numbers, err := o.listNumbers(ctx, end, 1)
		if len(numbers) == 0 {
			return &continuouspb.LogObject{}, lastNumber, err
		}
		end, lastNumber = numbers[0], max(lastNumber, numbers[0])
		if head, err = o.readLogObject(ctx, end); err == nil {
			head.Entries = nil
			return head, lastNumber, nil
		} else if !objectstore.IsLost(err) {
			return nil, 0, err
		}
	}
}

// visitRows decodes a part of a snapshot. Keys and values alternate in it, each after its length as a varint.
func visitRows(part []byte, visit shard.RowFunc) error {
	for len(part) > 0 {
		key, keyBytes := protowire.ConsumeBytes(part)
		value, valueBytes := protowire.ConsumeBytes(part[max(keyBytes, 0):])
		if keyBytes < 0 || valueBytes < 0 {
			return errors.New("a part of a snapshot ends inside a row")
		}
		if err := visit(key, value); err != nil {
			return err
		}
		part = part[keyBytes+valueBytes:]
	}
	return nil
}
