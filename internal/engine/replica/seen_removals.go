package replica

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"strings"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/persist"
)

// formatRemovalKey hides user, because a store does not encrypt its keys.
func (r *Replica) formatRemovalKey(user string) string {
	digest := hmac.New(sha256.New, r.pool.session.Key().Seed())
	digest.Write([]byte(persist.RemovalPrefix + r.ID.String() + user))
	return fmt.Sprintf("%s%s/%.16x", persist.RemovalPrefix, r.ID, digest.Sum(nil))
}

func (t *Transaction) rememberRemoval(user string, sequence uint64) {
	r := t.replica
	if t.replica.pool.writer != nil {
		value := append(binary.AppendUvarint(nil, sequence), user...)
		t.removalChanges = append(t.removalChanges, store.Change{Key: r.formatRemovalKey(user), Value: value})
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.seenRemovals == nil {
		r.seenRemovals = map[string]uint64{}
	}
	r.seenRemovals[user] = sequence
}

// ReadSeenRemovals returns the sequence of each user's latest removal, as far as the writer has stored them.
func (r *Replica) ReadSeenRemovals() (map[string]uint64, error) {
	sequencesByGroup, err := r.pool.ScanSeenRemovals(persist.RemovalPrefix + r.ID.String())
	return r.SelectSeenRemovals(sequencesByGroup), err
}

// SelectSeenRemovals takes the result of ScanSeenRemovals.
func (r *Replica) SelectSeenRemovals(sequencesByGroup map[string]map[string]uint64) map[string]uint64 {
	if r.pool.writer != nil {
		return sequencesByGroup[r.ID.String()]
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.seenRemovals)
}

// ScanSeenRemovals returns the stored removals whose keys have prefix, by hexadecimal group ID and user.
func (p *Pool) ScanSeenRemovals(prefix string) (map[string]map[string]uint64, error) {
	if p.writer == nil {
		return nil, nil
	}
	sequencesByGroup, rows := map[string]map[string]uint64{}, &persist.IntactRows{Store: p.config.Store}
	err := rows.Scan(prefix, func(key string, value []byte) error {
		sequence, size := binary.Uvarint(value)
		if size <= 0 {
			return fmt.Errorf("%w: the value of key %q has no sequence", failure.ErrStorage, key)
		}
		name, _, _ := strings.Cut(strings.TrimPrefix(key, persist.RemovalPrefix), "/")
		if sequencesByGroup[name] == nil {
			sequencesByGroup[name] = map[string]uint64{}
		}
		sequencesByGroup[name][string(value[size:])] = sequence
		return nil
	})
	return sequencesByGroup, err
}
