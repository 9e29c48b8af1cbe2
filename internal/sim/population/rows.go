package population

import (
	"bytes"
	"container/heap"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/shard"
)

// rowList holds sorted rows in one buffer, which the garbage collector does not scan.
type rowList struct {
	// key and value are those of the first row.
	key, value, remaining []byte
}

// packRows requires a store that is not empty.
func packRows(store shard.Reader) *rowList {
	var size int
	store.Scan(nil, nil, func(key, value []byte) bool {
		size += protowire.SizeBytes(len(key)) + protowire.SizeBytes(len(value))
		return true
	})
	list := &rowList{remaining: make([]byte, 0, size)}
	store.Scan(nil, nil, func(key, value []byte) bool {
		list.remaining = protowire.AppendBytes(protowire.AppendBytes(list.remaining, key), value)
		return true
	})
	list.dropFirstRow()
	return list
}

// dropFirstRow requires a second row.
func (l *rowList) dropFirstRow() {
	key, keySize := protowire.ConsumeBytes(l.remaining)
	value, valueSize := protowire.ConsumeBytes(l.remaining[keySize:])
	*l = rowList{key, value, l.remaining[keySize+valueSize:]}
}

// rowHeap orders lists by their first rows.
type rowHeap []*rowList

func (h rowHeap) Len() int       { return len(h) }
func (h rowHeap) Swap(i, j int)  { h[i], h[j] = h[j], h[i] }
func (h *rowHeap) Push(list any) { *h = append(*h, list.(*rowList)) }

func (h rowHeap) Less(i, j int) bool {
	order := bytes.Compare(h[i].key, h[j].key)
	return order < 0 || order == 0 && bytes.Compare(h[i].value, h[j].value) < 0
}

func (h *rowHeap) Pop() any {
	last := (*h)[len(*h)-1]
	(*h)[len(*h)-1], *h = nil, (*h)[:len(*h)-1]
	return last
}

// mergeRows passes visit the rows of all lists in key order. Of rows with one key, it passes the lowest value.
func mergeRows(lists rowHeap, visit shard.RowFunc) error {
	heap.Init(&lists)
	for previousKey := []byte(nil); len(lists) > 0; {
		first := lists[0]
		if !bytes.Equal(first.key, previousKey) {
			if err := visit(first.key, first.value); err != nil {
				return err
			}
		}
		if previousKey = first.key; len(first.remaining) == 0 {
			heap.Pop(&lists)
		} else {
			first.dropFirstRow()
			heap.Fix(&lists, 0)
		}
	}
	return nil
}
