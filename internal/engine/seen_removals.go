package engine

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The service repeats lost removals from its ledgers. In case the operator has trusted one that lacks a
// removal, a device also remembers those that it has seen, and repeats them before it sends (P9).

const (
	// maxRemovalQueryNameBytes keeps a request below the gateway's limit of 64 KiB.
	maxRemovalQueryNameBytes = 32 << 10
	maxTransferredRemovals   = 16384
)

// formatRemovalKey hides user, because a store does not encrypt its keys.
func (g *group) formatRemovalKey(user string) string {
	digest := hmac.New(sha256.New, g.device.session.Key().Seed())
	digest.Write([]byte(persist.RemovalPrefix + g.id.String() + user))
	return fmt.Sprintf("%s%s/%.16x", persist.RemovalPrefix, g.id, digest.Sum(nil))
}

func (t *transaction) rememberRemoval(user string, sequence uint64) {
	g := t.group
	if g.device.writer != nil {
		value := append(binary.AppendUvarint(nil, sequence), user...)
		t.removalChanges = append(t.removalChanges, store.Change{Key: g.formatRemovalKey(user), Value: value})
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.seenRemovals == nil {
		g.seenRemovals = map[string]uint64{}
	}
	g.seenRemovals[user] = sequence
}

// readSeenRemovals returns the sequence of each user's latest removal, as far as the writer has stored them.
func (g *group) readSeenRemovals() (map[string]uint64, error) {
	sequencesByGroup, err := g.device.scanSeenRemovals(persist.RemovalPrefix + g.id.String())
	return g.selectSeenRemovals(sequencesByGroup), err
}

// selectSeenRemovals takes the result of scanSeenRemovals.
func (g *group) selectSeenRemovals(sequencesByGroup map[string]map[string]uint64) map[string]uint64 {
	if g.device.writer != nil {
		return sequencesByGroup[g.id.String()]
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return maps.Clone(g.seenRemovals)
}

// scanSeenRemovals returns the stored removals whose keys have prefix, by hexadecimal group ID and user.
func (d *Device) scanSeenRemovals(prefix string) (map[string]map[string]uint64, error) {
	if d.writer == nil {
		return nil, nil
	}
	sequencesByGroup, rows := map[string]map[string]uint64{}, &persist.IntactRows{Store: d.config.Store}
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

// repeatLostRemovals does nothing unless cursor has passed a restore since its last success.
func (g *group) repeatLostRemovals(ctx context.Context, cursor uint64) error {
	if !g.getView().NeedsRemovalCheck(cursor) {
		return nil
	} else if err := g.device.writer.Flush(ctx); err != nil {
		return err
	}
	seen, err := g.readSeenRemovals()
	maps.DeleteFunc(seen, func(_ string, sequence uint64) bool { return !groupstate.IsLaterIncarnation(cursor, sequence) })
	for _, request := range buildRemovalQueries(seen) {
		err = errors.Join(err, g.removeRemainingUsers(ctx, request))
	}
	if err == nil {
		g.handleEvent(groupstate.RemovalsRepeated{Cursor: cursor})
	}
	return err
}

func buildRemovalQueries(seen map[string]uint64) (requests []*korvelv1.LeaseRepairRequest) {
	var batch map[string]uint64
	nameBytes := 0
	for user, sequence := range seen {
		if batch == nil || len(batch) == korvelv1.MaxSeenRemovals || nameBytes > maxRemovalQueryNameBytes {
			batch, nameBytes = map[string]uint64{}, 0
			requests = append(requests, &korvelv1.LeaseRepairRequest{SeenRemovals: batch})
		}
		batch[user], nameBytes = sequence, nameBytes+len(user)
	}
	return requests
}

// limitTransferredRemovals keeps the newest removals with a valid name, so that an approver cannot make their check
// fail or take long (P3).
func limitTransferredRemovals(seen map[string]uint64) {
	maps.DeleteFunc(seen, func(user string, _ uint64) bool { return len(user) > korvelv1.MaxNameBytes || !utf8.ValidString(user) })
	users := slices.SortedFunc(maps.Keys(seen), func(a, b string) int { return cmp.Compare(seen[b], seen[a]) })
	for _, user := range users[min(len(users), maxTransferredRemovals):] {
		delete(seen, user)
	}
}

// listRemainingUsers returns the users whose membership has outlasted their removal in seen. A former member cannot
// check that, and gets all users of seen.
func (g *group) listRemainingUsers(ctx context.Context, seen map[string]uint64) (users []string, err error) {
	for _, request := range buildRemovalQueries(seen) {
		response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_LeaseRepair{LeaseRepair: request}})
		if errors.Is(err, failure.ErrNotMember) {
			return slices.Collect(maps.Keys(seen)), nil
		} else if err != nil {
			return nil, err
		}
		users = append(users, response.GetRepairLease().GetRemovedUsers()...)
	}
	return users, nil
}

func (g *group) removeRemainingUsers(ctx context.Context, request *korvelv1.LeaseRepairRequest) error {
	for attemptCount := 0; ; attemptCount++ {
		response, err := g.callLeaseRepair(ctx, request)
		if errors.Is(err, failure.ErrNotMember) {
			return nil
		} else if len(response.GetRemovedUsers()) == 0 {
			return err
		}
		// With ErrNotMember, another device has removed one of them first.
		if _, err := g.device.RemoveMembers(ctx, g.id, response.RemovedUsers...); !errors.Is(err, failure.ErrNotMember) {
			return err
		} else if err := backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, session.MaxConflictDelay)); err != nil {
			return err
		}
	}
}
