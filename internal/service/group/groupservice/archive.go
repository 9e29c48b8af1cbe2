package groupservice

import (
	"context"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
)

// DefaultSegmentAge is the value of Config.SegmentAge if that is zero.
const DefaultSegmentAge = 5 * time.Minute

// runArchiver moves old records to segments.
func (s *service) runArchiver(ctx context.Context) {
	archiver := &group.Archiver{Policy: group.ArchivePolicy{
		MinAge: convertToClock(s.config.SegmentAge), Retention: convertToClock(s.config.Retention),
	}}
	for shard.SleepContext(ctx, s.config.getClockInterval()) {
		if err := s.archiveDueRecords(ctx, archiver); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("writing a segment failed and will be retried", "shard", s.replica.ShardID(), "error", err)
		}
	}
}

// archiveDueRecords also runs on a low disk, which it frees.
func (s *service) archiveDueRecords(ctx context.Context, archiver *group.Archiver) error {
	for {
		var plan *group.ArchivePlan
		err := s.readSnapshot(func(view *group.View) error { plan = archiver.PlanSegment(view); return nil })
		if err != nil || plan == nil {
			return err
		}
		if err := s.writeSegment(ctx, plan); err != nil {
			return err
		}
	}
}

func (s *service) writeSegment(ctx context.Context, plan *group.ArchivePlan) error {
	segment, err := s.replica.WriteSegment(ctx, plan.SegmentNumber, func(writeRow shard.RowFunc) error {
		return s.readSnapshot(func(view *group.View) error { return plan.WriteRows(view, writeRow) })
	})
	if err != nil {
		return err
	}
	commands, err := plan.EncodeCommands(segment)
	for ; err == nil && len(commands) > 0; commands = commands[1:] {
		_, err = s.replica.Propose(ctx, commands[0])
	}
	return err
}

// acceptLostSegments returns the number of those segments as RestoredCount.
func (s *service) acceptLostSegments(ctx context.Context, step *servicepb.RestoreStep) (*servicepb.RestoreResult, error) {
	var segments []shard.Segment
	err := s.readSnapshot(func(view *group.View) error { segments = view.ListSegments(); return nil })
	if step.LostSegmentNumbers = nil; err == nil && len(segments) > 0 {
		step.LostSegmentNumbers, err = s.replica.FindLostSegments(ctx, segments)
	}
	if err == nil && len(step.LostSegmentNumbers) > 0 {
		_, err = s.proposeCommand(ctx, &grouppb.Command{Body: &grouppb.Command_Restore{Restore: step}})
	}
	return &servicepb.RestoreResult{RestoredCount: uint32(len(step.LostSegmentNumbers))}, err
}
