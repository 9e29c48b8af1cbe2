package account

import (
	"context"
	"fmt"
	"time"

	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// maxReplenishDelay spreads the siblings' reactions to a low pool, so that usually one uploads.
const maxReplenishDelay = 500 * time.Millisecond

// LastResortLifetime bounds how long a user with no device online can be invited.
const LastResortLifetime = 360 * 24 * time.Hour

// AddKeyPackages adds count single-use KeyPackages to the user's pool.
func (a *Account) AddKeyPackages(ctx context.Context, count int) error {
	if count < 0 {
		return fmt.Errorf("%w: KeyPackage count %d is negative", failure.ErrInvalidArgument, count)
	}
	return a.uploadKeyPackages(ctx, count, false, false)
}

func (a *Account) uploadKeyPackages(ctx context.Context, count int, includesLastResort, replacesPool bool) (err error) {
	for ; err == nil && (count > 0 || includesLastResort); replacesPool = false {
		options := virtualclient.KeyPackageOptions{
			Count: min(count, korvelv1.MaxKeyPackagesPerUpload-1), LastResort: includesLastResort,
		}
		count, includesLastResort = count-options.Count, false
		err = a.UseGeneration(ctx, virtualclient.OperationKeyPackage, func(generation Generation) error {
			return a.uploadBatch(ctx, generation, options, replacesPool)
		})
	}
	return err
}

func (a *Account) uploadBatch(
	ctx context.Context, generation Generation, options virtualclient.KeyPackageOptions, replacesPool bool,
) error {
	var request *korvelv1.UploadKeyPackagesRequest
	now := a.session.Clock().ReadTime()
	options.Lifetime = mls.NewLifetime(now, mls.DefaultLifetime)
	options.LastResortLifetime = mls.NewLifetime(now, LastResortLifetime)
	err := a.limiter.Run(ctx, func() error {
		batch, err := a.keyring.CreateKeyPackages(generation.Generation, options)
		if err != nil {
			return err
		}
		request = BuildUploadRequest(batch)
		request.ReplacesPool = replacesPool
		return nil
	})
	if err == nil {
		_, err = a.session.CallWithPriority(ctx, &korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: request}})
	}
	return err
}

// BuildUploadRequest returns the request that publishes batch.
func BuildUploadRequest(batch *virtualclient.KeyPackageBatch) *korvelv1.UploadKeyPackagesRequest {
	request := &korvelv1.UploadKeyPackagesRequest{Upload: batch.Upload}
	for _, keyPackage := range batch.KeyPackages {
		request.KeyPackages = append(request.KeyPackages, keyPackage.Marshal())
	}
	return request
}

func (a *Account) isPoolLow(availableCount uint32, hasLastResort bool) bool {
	return !hasLastResort || 2*int(availableCount) < a.config.KeyPackageCount
}

// ScheduleKeyPackageUpload refills the pool in the background.
func (a *Account) ScheduleKeyPackageUpload() {
	a.session.ScheduleTask(&a.keyPackageTask, a.replenishKeyPackages)
}

// replenishKeyPackages is the background work that refills the pool.
func (a *Account) replenishKeyPackages(ctx context.Context) error {
	if a.config.DisableRefresh {
		return nil
	}
	return a.FillPool(ctx)
}

func (a *Account) countKeyPackages(ctx context.Context) (availableCount uint32, hasLastResort bool, err error) {
	request := &korvelv1.Request{Body: &korvelv1.Request_CountKeyPackages{CountKeyPackages: &korvelv1.CountKeyPackagesRequest{}}}
	response, err := a.session.CallWithPriority(ctx, request)
	pool := response.GetKeyPackageCount()
	return pool.GetAvailableCount(), pool.GetHasLastResort() && !pool.GetIsLastResortShortLived(), err
}

// replacePool discards the KeyPackages of the derivation epochs that the device has missed. No device may have their
// seeds, and each would then cost the first messages of a group (P7).
func (a *Account) replacePool(ctx context.Context) error {
	err := a.uploadKeyPackages(cpulimit.WithPriority(ctx, cpulimit.PriorityRetry), max(a.config.KeyPackageCount, 0), true, true)
	if err != nil {
		return err
	}
	return a.update(func() error {
		a.stored.MayLackPoolSeeds = false
		return nil
	})
}

// FillPool uploads KeyPackages if the pool is low or may be unusable.
func (a *Account) FillPool(ctx context.Context) error {
	if readLocked(a, func() bool { return a.stored.InnerIsLost }) {
		// This makes the inner resync, which decides whether the pool must be replaced.
		if err := a.reserveGenerations(ctx, virtualclient.OperationKeyPackage, 1); err != nil {
			return err
		}
	}
	if err := a.uploadMutex.Lock(ctx); err != nil {
		return err
	}
	defer a.uploadMutex.Unlock()
	if readLocked(a, func() bool { return a.stored.MayLackPoolSeeds }) {
		return a.replacePool(ctx)
	}
	for delay := backoff.DrawJitter(maxReplenishDelay); ; delay = 0 {
		availableCount, hasLastResort, err := a.countKeyPackages(ctx)
		if err != nil || !a.isPoolLow(availableCount, hasLastResort) {
			return err
		} else if delay == 0 || !hasLastResort {
			return a.uploadKeyPackages(cpulimit.WithPriority(ctx, cpulimit.PriorityRetry),
				max(a.config.KeyPackageCount-int(availableCount), 0), !hasLastResort, false)
		} else if err := backoff.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// FinishUpload refills the pool if an account update has shown it to be low.
func (a *Account) FinishUpload(ctx context.Context) {
	if !a.mayNeedUpload.Swap(false) {
		return
	}
	if err := a.replenishKeyPackages(ctx); err != nil {
		a.mayNeedUpload.Store(true)
		a.config.Logger.Warn("uploading KeyPackages failed", "error", err)
	}
}
