package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// maxReplenishDelay spreads the siblings' reactions to a low pool, so that usually one uploads.
const maxReplenishDelay = 500 * time.Millisecond

const maxUploadWait = 10 * time.Second

// LastResortLifetime bounds how long a user with no device online can be invited.
const LastResortLifetime = 360 * 24 * time.Hour

// KeyPackage is a claimed KeyPackage, with which User can be added to one group.
type KeyPackage struct {
	User string
	// Data is the encoded KeyPackage and Reference its hash. Commit reads only Data.
	Data, Reference []byte
	LastResort      bool
	RevocationCount uint64
}

// ClaimKeyPackage takes one of user's KeyPackages. A revocation by that user voids it.
func (d *Device) ClaimKeyPackage(ctx context.Context, user string) (*KeyPackage, error) {
	return d.claimKeyPackage(ctx, user, 0)
}

// claimAfterUpload is claimKeyPackage, but waits up to maxUploadWait for a connected user to replace the
// KeyPackages that a revocation or a restore has voided.
func (d *Device) claimAfterUpload(ctx context.Context, user string, minCredentialEpoch uint64) (*KeyPackage, error) {
	for deadline := time.Now().Add(maxUploadWait); ; {
		claimed, err := d.claimKeyPackage(ctx, user, minCredentialEpoch)
		refusal, _ := errors.AsType[*korvelv1.Error](err)
		delay := time.Duration(refusal.GetRetryAfterMs()) * time.Millisecond
		if refusal.GetCode() != korvelv1.Error_NO_KEY_PACKAGE || delay == 0 || time.Until(deadline) < delay {
			return claimed, err
		}
		if err := backoff.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
}

func (d *Device) claimKeyPackage(ctx context.Context, user string, minCredentialEpoch uint64) (*KeyPackage, error) {
	request := &korvelv1.ClaimKeyPackageRequest{
		User: user, ClaimId: generateRandomBytes(16), MinCredentialEpoch: minCredentialEpoch,
	}
	response, err := d.session.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{ClaimKeyPackage: request}})
	if failure.HasCode(err, korvelv1.Error_NOT_FOUND) {
		err = fmt.Errorf("%w: %w", failure.ErrNoKeyPackage, err)
	}
	if err != nil {
		return nil, fmt.Errorf("claiming a KeyPackage of user %q: %w", user, err)
	}
	data := response.GetKeyPackage().GetKeyPackage()
	parsed, err := mls.ParseKeyPackage(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", failure.ErrInvalidResponse, err)
	}
	// The commit that adds the KeyPackage verifies its signatures.
	owner := trust.ReadCredential(parsed.Leaf.Credential)
	if minCredentialEpoch == 0 {
		user = cmp.Or(response.GetKeyPackage().GetUser(), user)
	}
	if owner.User != user {
		return nil, fmt.Errorf("%w: KeyPackage is of user %q, expected %q", failure.ErrInvalidResponse, owner.User, user)
	}
	return &KeyPackage{
		User: user, Data: data, Reference: parsed.Ref(),
		LastResort: parsed.IsLastResort(), RevocationCount: owner.RevocationCount,
	}, nil
}

// UploadKeyPackages adds count single-use KeyPackages to the user's pool.
func (d *Device) UploadKeyPackages(ctx context.Context, count int) error {
	if count < 0 {
		return fmt.Errorf("%w: KeyPackage count %d is negative", failure.ErrInvalidArgument, count)
	}
	return d.uploadKeyPackages(ctx, count, false, false)
}

func (d *Device) uploadKeyPackages(ctx context.Context, count int, includesLastResort, replacesPool bool) (err error) {
	for ; err == nil && (count > 0 || includesLastResort); replacesPool = false {
		options := virtualclient.KeyPackageOptions{
			Count: min(count, korvelv1.MaxKeyPackagesPerUpload-1), LastResort: includesLastResort,
		}
		count, includesLastResort = count-options.Count, false
		err = d.account.useGeneration(ctx, virtualclient.OperationKeyPackage, func(generation generation) error {
			return d.uploadBatch(ctx, generation, options, replacesPool)
		})
	}
	return err
}

func (d *Device) uploadBatch(ctx context.Context, generation generation, options virtualclient.KeyPackageOptions, replacesPool bool) error {
	var request *korvelv1.UploadKeyPackagesRequest
	now := d.session.Clock().ReadTime()
	options.Lifetime = mls.NewLifetime(now, mls.DefaultLifetime)
	options.LastResortLifetime = mls.NewLifetime(now, LastResortLifetime)
	err := d.config.Shared.limiter.Run(ctx, func() error {
		batch, err := d.keyring.CreateKeyPackages(generation.Generation, options)
		if err != nil {
			return err
		}
		request = BuildUploadRequest(batch)
		request.ReplacesPool = replacesPool
		return nil
	})
	if err == nil {
		_, err = d.session.CallWithPriority(ctx, &korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: request}})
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

func (d *Device) isPoolLow(availableCount uint32, hasLastResort bool) bool {
	return !hasLastResort || 2*int(availableCount) < d.config.KeyPackageCount
}

// replenishKeyPackages is the background work that refills the pool.
func (d *Device) replenishKeyPackages(ctx context.Context) error {
	if d.config.Hooks.DisableRefresh {
		return nil
	}
	return d.fillPool(ctx)
}

func (d *Device) countKeyPackages(ctx context.Context) (availableCount uint32, hasLastResort bool, err error) {
	request := &korvelv1.Request{Body: &korvelv1.Request_CountKeyPackages{CountKeyPackages: &korvelv1.CountKeyPackagesRequest{}}}
	response, err := d.session.CallWithPriority(ctx, request)
	pool := response.GetKeyPackageCount()
	return pool.GetAvailableCount(), pool.GetHasLastResort() && !pool.GetIsLastResortShortLived(), err
}

// replacePool discards the KeyPackages of the derivation epochs that the device has missed. No device may have their
// seeds, and each would then cost the first messages of a group (P7).
func (d *Device) replacePool(ctx context.Context) error {
	err := d.uploadKeyPackages(cpulimit.WithPriority(ctx, cpulimit.PriorityRetry), max(d.config.KeyPackageCount, 0), true, true)
	if err != nil {
		return err
	}
	return d.account.update(func() error {
		d.account.stored.MayLackPoolSeeds = false
		return nil
	})
}

func (d *Device) fillPool(ctx context.Context) error {
	if readLocked(d.account, func() bool { return d.account.stored.InnerIsLost }) {
		// This makes the inner resync, which decides whether the pool must be replaced.
		if err := d.account.reserveGenerations(ctx, virtualclient.OperationKeyPackage, 1); err != nil {
			return err
		}
	}
	if err := d.account.uploadMutex.Lock(ctx); err != nil {
		return err
	}
	defer d.account.uploadMutex.Unlock()
	if readLocked(d.account, func() bool { return d.account.stored.MayLackPoolSeeds }) {
		return d.replacePool(ctx)
	}
	for delay := backoff.DrawJitter(maxReplenishDelay); ; delay = 0 {
		availableCount, hasLastResort, err := d.countKeyPackages(ctx)
		if err != nil || !d.isPoolLow(availableCount, hasLastResort) {
			return err
		} else if delay == 0 || !hasLastResort {
			return d.uploadKeyPackages(cpulimit.WithPriority(ctx, cpulimit.PriorityRetry),
				max(d.config.KeyPackageCount-int(availableCount), 0), !hasLastResort, false)
		} else if err := backoff.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}
