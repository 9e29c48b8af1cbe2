package groupservice

import (
	"cmp"
	"context"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (s *service) executeRestoreStep(
	ctx context.Context, step *servicepb.RestoreStep,
) (answer *servicepb.RestoreResult, err error) {
	if step.Kind == servicepb.RestoreStep_ACCEPT_LOST_SEGMENTS {
		return s.acceptLostSegments(ctx, step)
	} else if step.Kind != servicepb.RestoreStep_LIST_MEMBERS {
		result, err := s.proposeCommand(ctx, &grouppb.Command{Body: &grouppb.Command_Restore{Restore: step}})
		if err == nil && result.NeedsLedger {
			err = ledger.WaitForReplication(ctx, s.replica)
		}
		if err != nil {
			return nil, err
		}
		return result.Restore, nil
	}
	if err := s.replica.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	err = s.readSnapshot(func(view *group.View) error {
		answer = view.ListRestoredMembers(step.Cursor, s.config.IssuerKeys.CountDistrustedKeys())
		return nil
	})
	return answer, err
}

// isJoinFromLostHistory reports an external commit that was built before the restore. The restore may have lost
// an applied copy, whose secrets the sender's siblings have used and deleted.
func (c *handshakeCall) isJoinFromLostHistory() bool {
	return c.afterSequence != 0 && c.afterSequence < c.restoreSequence && c.handshake.IsExternal()
}

// finishRebuild proposes to evict the members whom the caller has given no Welcome, so that escrow covers them (P7).
// It answers REBUILD_REQUIRED until a commit has done so, and then returns the key updates that the caller must commit.
func (c *call) finishRebuild(restoreSequence uint64) (keyUpdate []byte, err error) {
	var skippedUsers []string
	var head uint64
	var update *escrowpb.KeyUpdate
	var refusal error
	err = c.readSnapshot(func(view *group.View) error {
		caller, rebuild := view.GetMember(c.id, c.caller.User), group.GetPendingRebuild(view.GetGroup(c.id), canUpdateKeys(c.caller))
		if caller.GetState() != korvelv1.Membership_MEMBER {
			return group.NewNotMemberError(c.id, c.caller.User)
		} else if rebuild.GetRestoreSequence() != restoreSequence {
			return nil
		}
		if group.HasJoinedAfter(caller, restoreSequence) {
			skippedUsers, head = view.ListSkippedUsers(c.id, restoreSequence), view.GetPosition(c.id).Head
		}
		if len(skippedUsers) > 0 { // Their eviction could precede the command, and need a key update.
			refusal = group.NewRebuildError(rebuild)
		} else if canUpdateKeys(c.caller) {
			update = view.FindKeyUpdate(c.id)
		}
		return nil
	})
	if err := cmp.Or(err, c.evictSkippedUsers(skippedUsers, head), refusal); err != nil {
		return nil, err
	} else if update != nil {
		return c.admitter.SignKeyUpdate(update)
	}
	body := &grouppb.Command_FinishRebuild{FinishRebuild: restoreSequence}
	_, err = c.proposeWrite(&grouppb.Command{Body: body})
	return nil, err
}

func canUpdateKeys(caller *servicepb.Caller) bool {
	return caller.ClientVersion >= korvelv1.ClientVersion4
}

// finishPartialRebuild spares the caller a second rebuild if no key update is left, as after the evicted users' rejoins.
func (c *call) finishPartialRebuild() error {
	var restoreSequence uint64
	err := c.readSnapshot(func(view *group.View) error {
		row := view.GetGroup(c.id)
		if row.GetRebuild() == nil && row.GetPartialRebuild() != nil && view.FindKeyUpdate(c.id) == nil {
			restoreSequence = row.PartialRebuild.RestoreSequence
		}
		return nil
	})
	if err != nil || restoreSequence == 0 {
		return err
	}
	body := &grouppb.Command_FinishRebuild{FinishRebuild: restoreSequence}
	_, err = c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: body})
	return err
}

// evictSkippedUser first stores the devices of user, who may have had no revocation, as the recipients of
// deposits. It reads the revocation count before the devices, so the seal of any later revocation replaces them.
func (c *call) evictSkippedUser(user string, head uint64) error {
	seal, isProposed := &servicepb.SealRequest{User: user, GroupIds: [][]byte{c.id[:]}}, false
	err := c.readSnapshot(func(view *group.View) error {
		isProposed = view.GetRemoval(c.id, user) != nil
		seal.RevocationCount = max(view.GetMember(c.id, user).GetRevocationCount(), view.GetMinimum(user).GetRevocationCount())
		return nil
	})
	if err != nil || isProposed {
		return err
	}
	devices, err := c.listDevices([]string{user})
	if err != nil {
		return err
	}
	seal.DeviceKeys = listActiveKeys(devices[user].Devices)
	if _, err := c.sealGroups(c.ctx, seal); err != nil {
		return err
	}
	return c.evictUnlessJoined(user, head)
}

// evictUnlessJoined proposes an eviction that any join of user after sequence cancels.
func (c *call) evictUnlessJoined(user string, sequence uint64) error {
	_, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	member, removal, err := c.readRemoval(user)
	if err != nil || member.GetState() != korvelv1.Membership_MEMBER || group.HasJoinedAfter(member, sequence) {
		return err
	}
	removal.AwaitsJoin = true
	return c.proposeRemoval(removal, nil)
}

// listRemainingUsers returns the users of seenRemovals whose membership is the one that the removal had ended.
func (c *call) listRemainingUsers(seenRemovals map[string]uint64) (*korvelv1.LeaseRepairResponse, error) {
	if len(seenRemovals) > korvelv1.MaxSeenRemovals {
		return nil, korvelv1.Errorf(korvelv1.Error_TOO_LARGE,
			"seen_removals has %d entries, the limit is %d", len(seenRemovals), korvelv1.MaxSeenRemovals)
	}
	response := &korvelv1.LeaseRepairResponse{}
	return response, c.readSnapshot(func(view *group.View) error {
		if _, err := view.GetEntitledMember(c.id, c.caller.User); err != nil {
			return err
		}
		for user, sequence := range seenRemovals {
			member, err := view.GetEntitledMember(c.id, user)
			if err == nil && !member.IsReinstated && member.Spans[len(member.Spans)-1].FirstSequence <= sequence {
				response.RemovedUsers = append(response.RemovedUsers, user)
			}
		}
		return nil
	})
}
