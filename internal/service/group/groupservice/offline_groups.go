package groupservice

import (
	"context"

	"korvel.example/korvel/internal/service/servicepb"
)

func (s *service) selectOfflineGroups(ctx context.Context, groups *servicepb.GroupIDs) (*servicepb.GroupIDs, error) {
	if err := s.replica.ReadBarrier(ctx); err != nil { // No gateway follows a deposed leader.
		return nil, err
	}
	return &servicepb.GroupIDs{GroupIds: s.config.SelectOfflineGroups(ctx, s.replica.ShardID(), groups.GroupIds)}, nil
}
