package population

import (
	"bytes"
	"container/heap"

	"korvel.example/korvel/internal/shard"
)

type row struct{ key, value []byte }

// listRows returns the rows of store in key order. They alias the store's copies.
func listRows(store *shard.MemoryStore) (rows []row) {
	store.Scan(nil, nil, func(key, value []byte) bool {
		rows = append(rows, row{key, value})
		return true
	})
	return rows
}

// rowHeap holds sorted lists that are not empty, ordered by their first rows.
type rowHeap [][]row

func (h rowHeap) Len() int       { return len(h) }
func (h rowHeap) Swap(i, j int)  { h[i], h[j] = h[j], h[i] }
func (h *rowHeap) Push(list any) { *h = append(*h, list.([]row)) }

func (h rowHeap) Less(i, j int) bool {
	order := bytes.Compare(h[i][0].key, h[j][0].key)
	return order < 0 || order == 0 && bytes.Compare(h[i][0].value, h[j][0].value) < 0
}

func (h *rowHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// mergeRows passes visit the rows of all lists in key order. Of rows with one key, it passes the lowest value.
func mergeRows(lists rowHeap, visit shard.RowFunc) error {
	heap.Init(&lists)
	for previousKey := []byte(nil); len(lists) > 0; {
		next := lists[0][0]
		if !bytes.Equal(next.key, previousKey) {
			if err := visit(next.key, next.value); err != nil {
				return err
			}
		}
		previousKey, lists[0] = next.key, lists[0][1:]
		if len(lists[0]) == 0 {
			heap.Pop(&lists)
		} else {
			heap.Fix(&lists, 0)
		}
	}
	return nil
}
