package outergroup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	maxIdempotencyKeyBytes = 255
	idempotencyKeyLifetime = 7 * 24 * time.Hour
	sendLogCleanupInterval = 24 * time.Hour
	// startTimeLifetime is the longest wait of a message in a gateway.
	startTimeLifetime = time.Minute
)

// SendWithKey is Send, but the calls with one key log one message.
func (g *Group) SendWithKey(ctx context.Context, plaintext []byte, key string) (api.Position, error) {
	if len(key) == 0 || len(key) > maxIdempotencyKeyBytes {
		return api.Position{}, fmt.Errorf("%w: idempotency key has %d bytes, expected 1 to %d",
			failure.ErrInvalidArgument, len(key), maxIdempotencyKeyBytes)
	}
	call := keyedCall{g.ID, key}
	startTime := g.pool.sendLog.findStartTime(ctx, call)
	position, err := g.sendMessage(transport.WithStartTime(ctx, startTime), plaintext, &idempotentSend{pool: g.pool, key: key})
	if err != nil {
		g.pool.sendLog.keepStartTime(call, startTime)
	}
	return position, err
}

// keyedCall identifies the calls of SendWithKey that log one message.
type keyedCall struct {
	group api.GroupID
	key   string
}

// keepStartTime lets a repetition of call, which has failed, keep its position in a congested gateway's queue.
func (l *sendLog) keepStartTime(call keyedCall, startTime time.Time) {
	_, wasKept := l.startTimes.LoadOrStore(call, startTime)
	if !wasKept {
		time.AfterFunc(startTimeLifetime, func() { l.startTimes.Delete(call) })
	}
}

// findStartTime returns the argument of transport.WithStartTime for call.
func (l *sendLog) findStartTime(ctx context.Context, call keyedCall) time.Time {
	kept, isKept := l.startTimes.Load(call)
	if !isKept {
		return time.Now()
	}
	age := time.Since(kept.(time.Time))
	// A gateway drops a waiting request before its deadline, by a part of its age. That must leave it time to wait.
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < age {
		age = min(age, max(time.Until(deadline), 0)*traffic.ExpiryMarginDivisor/2)
	}
	return time.Now().Add(-age)
}

// sendLog holds a storepb.IdempotentSend for each idempotency key.
type sendLog struct {
	// lockedKeys maps the store keys in use to channels that are closed on release.
	lockedKeys sync.Map
	// startTimes maps each keyedCall that has recently failed to the time.Time of its first call.
	startTimes  sync.Map
	cleanupTask session.Task
	writerOnce  sync.Once
	writer      *persist.Writer
}

// getSendLogWriter returns the device's writer, or one in memory if the device has no store.
func (p *Pool) getSendLogWriter() *persist.Writer {
	p.sendLog.writerOnce.Do(func() { p.sendLog.writer = cmp.Or(p.writer, persist.NewWriter(store.NewMemory(), p.session.Stop)) })
	return p.sendLog.writer
}

// idempotentSend is a locked entry of the sendLog.
type idempotentSend struct {
	pool          *Pool
	key, storeKey string
	stored        storepb.IdempotentSend
	// tracker is that of resumeSend.
	tracker *outcomeTracker
}

// useEntry loads the entry at s.storeKey, if there is one, and calls use with that key locked.
func (s *idempotentSend) useEntry(ctx context.Context, use func() error) error {
	released := make(chan struct{})
	for {
		holder, isLocked := s.pool.sendLog.lockedKeys.LoadOrStore(s.storeKey, released)
		if !isLocked {
			break
		} else if err := concurrency.WaitForChannel(ctx, holder.(chan struct{})); err != nil {
			return err
		}
	}
	defer close(released)
	defer s.pool.sendLog.lockedKeys.Delete(s.storeKey)
	value, err := s.pool.getSendLogWriter().Find(s.storeKey)
	if err != nil {
		return err
	} else if err := s.stored.UnmarshalVT(value); err != nil {
		return fmt.Errorf("%w: decoding key %q: %w", failure.ErrStorage, s.storeKey, err)
	}
	return use()
}

func (s *idempotentSend) saveEntry() {
	s.stored.ExpiryUnixMs = s.pool.session.Clock().ReadRetentionTime().Add(idempotencyKeyLifetime).UnixMilli()
	s.pool.getSendLogWriter().Enqueue([]store.Change{persist.EncodeChange(s.storeKey, &s.stored)})
}

// saveRequest queues request for the store. It must be durable before it is submitted.
func (s *idempotentSend) saveRequest(request *korvelv1.SendRequest, epoch uint64) {
	s.stored.Request, s.stored.Epoch = persist.EncodeChange("", request).Value, epoch
	if s.tracker.hasUnknownOutcome.Load() {
		s.stored.EarlierSequence = s.tracker.sequence
	}
	s.saveEntry()
}

// sendOnce is sendUntilAccepted, unless an earlier call with the same key has logged the message.
func (m *outgoingMessage) sendOnce(ctx context.Context) (position api.Position, err error) {
	s := m.idempotency
	defer m.group.pool.session.ScheduleTask(&m.group.pool.sendLog.cleanupTask, m.group.pool.CleanSendLog)
	s.storeKey = fmt.Sprintf("%s%s/%x", persist.SentPrefix, m.group.ID, sha256.Sum256([]byte("korvel idempotency key "+s.key)))
	mac := hmac.New(sha256.New, []byte(s.key))
	mac.Write(m.plaintext)
	err = s.useEntry(ctx, func() (err error) {
		if s.stored.PlaintextMac != nil && !hmac.Equal(s.stored.PlaintextMac, mac.Sum(nil)) {
			return fmt.Errorf("%w: idempotency key %q was used with another plaintext", failure.ErrInvalidArgument, s.key)
		}
		s.stored.PlaintextMac = mac.Sum(nil)
		position, err = m.resumeSend(ctx)
		if err == nil {
			s.stored.Request, s.stored.Sequence, s.stored.EarlierSequence = nil, position.Sequence, 0
			s.saveEntry()
		}
		return err
	})
	return position, err
}

// resumeSend submits the stored request again, which the service recognises if it has logged it. The
// message is encrypted again only after a refusal, so at most one of its requests can be accepted.
func (m *outgoingMessage) resumeSend(ctx context.Context) (_ api.Position, err error) {
	stored := &m.idempotency.stored
	ctx, tracker := m.group.trackOutcome(ctx, m.group.GetView().Sequence)
	m.idempotency.tracker = tracker
	defer func() { err = tracker.qualifyError(ctx, err) }()
	if stored.Sequence != 0 {
		isLost, err := m.group.checkLostRecord(ctx, stored.Sequence)
		if err != nil {
			return api.Position{}, err
		} else if !isLost {
			return api.Position{Sequence: stored.Sequence, Epoch: stored.Epoch}, nil
		}
		tracker.addEarlierTransmission(stored.Sequence)
		stored.Sequence = 0
	}
	if len(stored.Request) > 0 {
		request := &korvelv1.SendRequest{}
		if err := request.UnmarshalVT(stored.Request); err != nil {
			return api.Position{}, fmt.Errorf("%w: decoding the request in key %q: %w", failure.ErrStorage, m.idempotency.storeKey, err)
		}
		tracker.addEarlierTransmission(cmp.Or(stored.EarlierSequence, request.AfterSequence))
		position, err := m.group.submitMessage(ctx, request, stored.Epoch)
		if err == nil {
			return position, nil
		} else if !isOutdatedMessage(err) {
			return api.Position{}, failure.MarkOutcomeUnknown(err)
		}
	}
	return m.sendUntilAccepted(ctx)
}

// checkLostRecord reports whether a restore of the service has lost the record at sequence (P9).
func (g *Group) checkLostRecord(ctx context.Context, sequence uint64) (isLost bool, err error) {
	request := &korvelv1.FetchRequest{AfterSequence: sequence - 1, MaxBytes: 1}
	response, err := g.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	fetched := response.GetFetch()
	if records := fetched.GetRecords(); err != nil || len(records) > 0 && records[0].Sequence == sequence {
		return false, err
	}
	// The restore may have lost the user's join too. The user then cannot read the RESTORE record, and the head is
	// that of an earlier membership until the next join. Without a restore, the record has expired.
	return fetched.GetHeadSequence() < sequence || groupstate.IsLaterIncarnation(fetched.GetHeadSequence(), sequence), nil
}

// CleanSendLog is the background work that deletes expired entries.
func (p *Pool) CleanSendLog(ctx context.Context) error {
	return p.DeleteExpiredSends(ctx, p.session.Clock().ReadRetentionTime())
}

// DeleteExpiredSends scans the sendLog at most once in each sendLogCleanupInterval.
func (p *Pool) DeleteExpiredSends(ctx context.Context, now time.Time) error {
	writer, interval := p.getSendLogWriter(), strconv.AppendInt(nil, now.Truncate(sendLogCleanupInterval).Unix(), 10)
	if cleaned, err := writer.FindIntact(persist.SentCleanupKey); err != nil || bytes.Equal(cleaned, interval) {
		return err
	}
	err := writer.ScanKeys(persist.SentPrefix, func(key string) error {
		s := &idempotentSend{pool: p, storeKey: key}
		err := s.useEntry(ctx, func() error {
			if s.stored.ExpiryUnixMs < now.UnixMilli() {
				writer.Enqueue([]store.Change{{Key: key}})
			}
			return ctx.Err()
		})
		if errors.Is(err, store.ErrCorrupt) { // The entry stays, so that its key cannot log a second message.
			return nil
		}
		return err
	})
	if err == nil {
		writer.Enqueue([]store.Change{{Key: persist.SentCleanupKey, Value: interval}})
	}
	return err
}
