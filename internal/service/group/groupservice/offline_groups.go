package groupservice

import (
	"context"
	"slices"

	"korvel.example/korvel/internal/service/servicepb"
)

func (s *service) selectOfflineGroups(ctx context.Context, groups *servicepb.GroupIDs) (*servicepb.GroupIDs, error) {
	if err := s.replica.ReadBarrier(ctx); err != nil { // No gateway follows a deposed leader.
		return nil, err
	}
	groups.GroupIds = slices.DeleteFunc(groups.GroupIds, func(groupID []byte) bool {
		return s.config.IsOnline == nil || s.config.IsOnline(s.replica.ShardID(), string(groupID))
	})
	return groups, nil
}
