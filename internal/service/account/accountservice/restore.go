package accountservice

import (
	"context"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

func (s *service) executeRestoreStep(ctx context.Context, step *servicepb.RestoreStep) (*servicepb.RestoreResult, error) {
	read := newSnapshotHandler(s, func(reader shard.Reader, step *servicepb.RestoreStep) (*servicepb.RestoreResult, error) {
		return account.ReadRestoreStep(reader, step), nil
	})
	if answer, err := read(ctx, step); answer != nil || err != nil {
		return answer, err
	}
	result, err := s.proposeCommand(ctx, &accountpb.Command{Body: &accountpb.Command_Restore{Restore: step}})
	if err != nil {
		return nil, err
	}
	if step.Kind == servicepb.RestoreStep_RESTORE_ACCOUNTS {
		err = s.replica.ViewSnapshot(func(reader shard.Reader) error {
			result.Restore.Seals = account.ListSeals(reader, result.Changes, s.router.Layout())
			return nil
		})
	}
	return result.Restore, err
}
