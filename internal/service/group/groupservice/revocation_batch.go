package groupservice

import (
	"context"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/service/servicepb"
)

func (s *service) applyRevocationBatch(ctx context.Context, batch *servicepb.RevocationBatch) (*servicepb.Empty, error) {
	err := serveConcurrently(ctx, batch.Seals, s.sealGroups)
	if err == nil {
		err = serveConcurrently(ctx, batch.Evictions, s.evictUser)
	}
	if err == nil {
		err = serveConcurrently(ctx, batch.Offers, s.acceptOffer)
	}
	return &servicepb.Empty{}, err
}

func serveConcurrently[T any](ctx context.Context, requests []T, serve func(context.Context, T) (*servicepb.Empty, error)) error {
	var calls errgroup.Group
	for _, request := range requests {
		calls.Go(func() error {
			_, err := serve(ctx, request)
			return err
		})
	}
	return calls.Wait()
}
