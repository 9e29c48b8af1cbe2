package account

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const (
	// Reservations double between these sizes, because siblings store every skipped generation.
	minReservationSize      = 4
	maxReservationDoublings = 6
	// keyringSaveDelay batches the deletions of consumed secrets from the store.
	keyringSaveDelay = 200 * time.Millisecond
)

// Generation is one operation generation, with the counters of its epoch's credential.
type Generation struct {
	virtualclient.Generation
	CredentialEpoch, RevocationCount uint64
}

// UseGeneration calls use with a new generation, and again if that turns out to be outdated.
func (a *Account) UseGeneration(ctx context.Context, operationType virtualclient.OperationType, use func(Generation) error) error {
	for attemptCount := 1; ; attemptCount++ {
		next, err := a.TakeGeneration(ctx, operationType)
		if err != nil {
			return err
		}
		err = use(next)
		isOutdated := failure.IsAny(err, failure.ErrAccountBehind, credential.ErrInvalidSuccessor, virtualclient.ErrGenerationConsumed) ||
			failure.HasCode(err, korvelv1.Error_STALE_CREDENTIAL)
		// With ErrInvalidKeyPackage, the invalid successor is another user's.
		if !isOutdated || errors.Is(err, mls.ErrInvalidKeyPackage) {
			return err
		}
		if failure.HasCode(err, korvelv1.Error_STALE_CREDENTIAL) && attemptCount > 1 {
			a.renewDistrustedCredential()
		}
		if err := errors.Join(a.Sync(ctx), backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, session.MaxConflictDelay))); err != nil {
			return err
		}
	}
}

// TakeGeneration returns a generation that no device with this key has used or will use (I7).
func (a *Account) TakeGeneration(ctx context.Context, operationType virtualclient.OperationType) (Generation, error) {
	for {
		next, remainingCount := a.takeReservedGeneration(operationType)
		if next.EpochID == nil {
			if err := a.reserveGenerations(ctx, operationType, 1); err != nil {
				return Generation{}, err
			}
			continue
		}
		if operationType == virtualclient.OperationLeafNode && remainingCount < max(1, a.estimateRetryCount()) {
			a.session.ScheduleTask(&a.reserveTask, a.reserveForRetries)
		}
		a.config.Observe(api.Observation{
			Kind: api.ObservedGeneration, EpochID: next.EpochID, OperationType: uint8(operationType), Generation: next.Number,
		})
		return next, nil
	}
}

// estimateRetryCount returns how many generations to keep for the retries of running refreshes, so
// that none waits a round trip while it holds a group's commit lease.
func (a *Account) estimateRetryCount() uint32 {
	return a.countRemainingRefreshes() / 4
}

func (a *Account) countRemainingRefreshes() uint32 {
	return uint32(a.refresher.CountRemainingAttempts())
}

// reserveForRetries also keeps one generation for an ordinary commit, since a whole group waits for its turn.
func (a *Account) reserveForRetries(ctx context.Context) error {
	return a.reserveGenerations(ctx, virtualclient.OperationLeafNode, max(1, a.estimateRetryCount()))
}

// takeReservedGeneration returns the zero generation if none is usable.
func (a *Account) takeReservedGeneration(operationType virtualclient.OperationType) (next Generation, remainingCount uint32) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	first, count := a.findRanges(operationType)
	if count == 0 {
		return Generation{}, 0
	}
	next = Generation{
		virtualclient.Generation{EpochID: first.EpochId, Number: first.First}, a.credential.Epoch, a.credential.RevocationCount,
	}
	first.First, first.Count = first.First+1, first.Count-1
	return next, count - 1
}

// findRanges returns the first usable range of operationType, and the size of all such ranges.
func (a *Account) findRanges(operationType virtualclient.OperationType) (first *korvelv1.GenerationRange, count uint32) {
	if !a.hasCurrentCredential() || a.stored.InnerIsLost {
		return nil, 0
	}
	for _, reserved := range slices.Backward(a.ranges) {
		if reserved.Count > 0 && reserved.OperationType == uint32(operationType) &&
			bytes.Equal(reserved.EpochId, a.credential.EpochID) {
			first, count = reserved, count+reserved.Count
		}
	}
	return first, count
}

func (a *Account) addRanges(ranges ...*korvelv1.GenerationRange) {
	for _, added := range ranges {
		a.ranges = append(slices.DeleteFunc(a.ranges, func(reserved *korvelv1.GenerationRange) bool {
			return reserved.Count == 0 || !bytes.Equal(reserved.EpochId, added.EpochId)
		}), added.CloneVT())
	}
}

// reserveGenerations makes one attempt to have minCount generations reserved.
func (a *Account) reserveGenerations(ctx context.Context, operationType virtualclient.OperationType, minCount uint32) error {
	if err := a.operationMutex.Lock(ctx); err != nil {
		return err
	}
	defer a.operationMutex.Unlock()
	if err := a.ensureCredential(ctx); err != nil {
		return err
	}
	request := a.buildReservation(operationType, minCount)
	if request == nil {
		return nil
	}
	response, err := a.session.CallWithPriority(ctx, &korvelv1.Request{
		Body: &korvelv1.Request_ReserveGenerations{ReserveGenerations: request},
	})
	switch reserved := response.GetGenerationRange(); {
	case failure.HasCode(err, korvelv1.Error_WRONG_EPOCH, korvelv1.Error_STALE_CREDENTIAL):
		return a.Sync(ctx)
	case failure.HasCode(err, korvelv1.Error_GENERATIONS_EXHAUSTED):
		_, err = a.attemptInnerCommit(ctx, virtualclient.InnerChange{})
	case err == nil && reserved.GetCount() == 0:
		return fmt.Errorf("%w: empty GenerationRange", failure.ErrInvalidResponse)
	case err == nil:
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.addRanges(reserved)
	}
	return err
}

// buildReservation returns nil if minCount generations are already reserved.
func (a *Account) buildReservation(operationType virtualclient.OperationType, minCount uint32) *korvelv1.ReserveGenerationsRequest {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, availableCount := a.findRanges(operationType)
	if availableCount >= minCount {
		return nil
	}
	count := minCount + minReservationSize<<min(a.reservationCount, maxReservationDoublings)
	if operationType == virtualclient.OperationLeafNode && availableCount == 0 {
		count += a.countRemainingRefreshes() + a.estimateRetryCount()
	}
	a.reservationCount++
	return &korvelv1.ReserveGenerationsRequest{
		EpochId: a.credential.EpochID, OperationType: uint32(operationType), Count: count, EscrowKey: a.credential.GetEscrowKey(),
		EscrowKeyEndorsement: a.endorseEscrowKey(a.credential.GetEscrowKey()),
	}
}

// ConsumeIfRefused consumes operation if err says that its request was not and will not be applied.
func (a *Account) ConsumeIfRefused(operation *virtualclient.Operation, err error) {
	if failure.HasCode(err, korvelv1.Error_STALE_CREDENTIAL, korvelv1.Error_KEY_PACKAGE_REJECTED, korvelv1.Error_ALREADY_EXISTS,
		korvelv1.Error_INVALID_ARGUMENT, korvelv1.Error_TOO_LARGE) {
		a.ConsumeOperation(operation)
	}
}

// ConsumeOperation deletes the secret of operation from memory at once, and from the store soon.
// After a rollback of the inner group it first waits for the end of rollbackSecretRetention.
func (a *Account) ConsumeOperation(operation *virtualclient.Operation) {
	if operation == nil {
		return
	} else if delay := time.Until(time.UnixMilli(a.retentionEndUnixMs.Load())); delay > 0 {
		time.AfterFunc(delay, func() { a.ConsumeOperation(operation) })
		return
	}
	a.keyring.Consume(operation)
	if a.writer != nil {
		a.session.ScheduleTask(&a.keyringTask, func(ctx context.Context) error {
			defer a.SaveKeyring()
			return backoff.Sleep(ctx, keyringSaveDelay)
		})
	}
}

// HasReservedGeneration reports that TakeGeneration needs no request.
func (a *Account) HasReservedGeneration(operationType virtualclient.OperationType) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, count := a.findRanges(operationType)
	return count > 0
}
