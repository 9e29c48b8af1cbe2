package groupservice

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
)

// auditPollInterval is the period at which a leader compares its issuer list with the audit, and retries a page.
const auditPollInterval = 500 * time.Millisecond

var errOldIssuerKeys = errors.New(
	`accepting no commit: the leader's issuer keys precede a distrust; run "korvel cluster distrust-issuer-keys", ` +
		`with --resume unless the cluster's directory precedes it too`)

func (s *service) readLeafAudit() (audit *servicepb.LeafAudit, err error) {
	err = s.readSnapshot(func(view *group.View) error { audit = view.GetLeafAudit(); return nil })
	return audit, err
}

func (s *service) getLeafAudit(ctx context.Context, _ *servicepb.Empty) (*servicepb.LeafAudit, error) {
	if err := s.replica.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	return s.readLeafAudit()
}

// runLeafAudit removes the forged leaves of each key that the node's list distrusts. A restore to an earlier state
// repeats that.
func (s *service) runLeafAudit(ctx context.Context) {
	defer ledger.ReportWait(s.replica, "")
	for doneCount := -1; ctx.Err() == nil; {
		keyCount := s.config.IssuerKeys.CountDistrustedKeys()
		if keyCount != doneCount {
			isDone, err := s.advanceAudit(ctx, uint32(keyCount))
			if errors.Is(err, errOldIssuerKeys) {
				ledger.ReportWait(s.replica, err.Error())
			} else {
				ledger.ReportWait(s.replica, "")
			}
			if err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("the audit of leaves waits", "shard", s.replica.ShardID(), "error", err)
			} else if isDone {
				doneCount = keyCount
			} else {
				continue
			}
		}
		shard.SleepContext(ctx, auditPollInterval)
	}
}

// advanceAudit proposes the fence, or checks one page of groups.
func (s *service) advanceAudit(ctx context.Context, keyCount uint32) (isDone bool, _ error) {
	audit, err := s.readLeafAudit()
	step := &servicepb.LeafAudit{DistrustedKeyCount: keyCount}
	switch {
	case err != nil:
		return false, err
	case audit.DistrustedKeyCount > keyCount:
		if s.config.RequestIssuerKeys != nil {
			s.config.RequestIssuerKeys()
		}
		return false, errOldIssuerKeys
	case keyCount == 0 || audit.DistrustedKeyCount == keyCount && audit.IsDone:
		return true, nil
	case audit.DistrustedKeyCount == keyCount:
		if err := s.auditPage(ctx, audit.Cursor, step); err != nil {
			return false, err
		}
	}
	_, err = s.proposeCommand(ctx, &grouppb.Command{Body: &grouppb.Command_AdvanceAudit{AdvanceAudit: step}})
	return false, err
}

// auditPage completes step. After the fence no forged credential enters a group, so it needs no lock to read them.
func (s *service) auditPage(ctx context.Context, cursor []byte, step *servicepb.LeafAudit) error {
	var ids []group.ID
	err := s.readSnapshot(func(view *group.View) error { ids, step.Cursor = view.ListAuditPage(cursor); return nil })
	if err != nil {
		return err
	}
	var credentials [][]byte
	var groupIDs []group.ID
	for _, id := range ids {
		epoch, err := s.readCurrentEpoch(id)
		if err == nil {
			err = epoch.Public.Tree().VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error {
				credentials, groupIDs = append(credentials, leaf.Credential.Identity), append(groupIDs, id)
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	step.IsDone, step.GroupCount, step.LeafCount = step.Cursor == nil, uint64(len(ids)), uint64(len(credentials))
	verdicts, err := s.judgeCredentials(traffic.WithClass(ctx, traffic.Bulk), credentials)
	for index := 0; err == nil && len(verdicts) > 0 && index < len(credentials); index++ {
		if verdict, isRefused := verdicts[string(credentials[index])]; isRefused {
			err = (&call{service: s, ctx: ctx, id: groupIDs[index]}).removeAuditedLeaf(credentials[index], verdict)
			if verdict == servicepb.CredentialVerdicts_UNVERIFIABLE {
				step.UnverifiableCount++
			}
		}
	}
	return err
}

// readCurrentEpoch leaves the cache to the active groups.
func (s *service) readCurrentEpoch(id group.ID) (*group.Epoch, error) {
	var stored *group.StoredEpoch
	err := s.readSnapshot(func(view *group.View) (err error) {
		stored, err = view.ReadEpoch(id, view.GetGroup(id).GetEpoch())
		return err
	})
	if err != nil {
		return nil, err
	}
	return s.admitter.DecodeEpoch(stored)
}

// removeAuditedLeaf seals the group if a member still has the credential. An unverifiable leaf may be an honest user's,
// so it is evicted, with escrow (P7).
func (c *call) removeAuditedLeaf(encoded []byte, verdict servicepb.CredentialVerdicts_Verdict) error {
	_, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	user := group.ReadUser(encoded)
	var isMember bool
	var pending *grouppb.Removal
	err := c.readSnapshot(func(view *group.View) error {
		isMember, pending = view.HasLeaf(c.id, user), view.GetRemoval(c.id, user)
		return nil
	})
	if err != nil || !isMember {
		return err
	}
	_, epoch, err := c.loadMembership(user)
	if err != nil {
		return err
	}
	if _, leaf, err := epoch.Public.Tree().FindLeaf([]byte(user)); leaf == nil || !bytes.Equal(leaf.Credential.Identity, encoded) {
		return err
	}
	c.config.Logger.Warn("removing a leaf of a distrusted issuer key", "group", fmt.Sprintf("%x", c.id), "user", user, "verdict", verdict.String())
	if verdict == servicepb.CredentialVerdicts_UNVERIFIABLE {
		_, removal, err := c.readRemoval(user)
		if err != nil {
			return err
		}
		removal.UnverifiableCredential = encoded
		return c.proposeRemoval(removal, nil)
	}
	command, err := c.admitter.BuildForgedLeafRemoval(epoch, user, pending)
	if err == nil {
		_, err = c.proposeWrite(&grouppb.Command{Body: &grouppb.Command_RemoveForgedLeaf{RemoveForgedLeaf: command}})
	}
	return err
}
