package groupservice

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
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
		listed, expiredCount, err := s.listAuditedCredentials(id)
		if err != nil {
			return err
		}
		credentials, groupIDs = append(credentials, listed...), append(groupIDs, slices.Repeat([]group.ID{id}, len(listed))...)
		step.LeafCount += uint64(len(listed) + expiredCount)
		step.UnverifiableCount += uint64(expiredCount)
	}
	step.IsDone, step.GroupCount = step.Cursor == nil, uint64(len(ids))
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

// listAuditedCredentials returns those of a group's leaves and of its evicted leaves, and the number of evicted leaves
// whose trees have expired. It leaves the cache to the active groups.
func (s *service) listAuditedCredentials(id group.ID) (credentials [][]byte, expiredCount int, _ error) {
	var stored *group.StoredEpoch
	var usersByEpoch map[uint64][]string
	err := s.readSnapshot(func(view *group.View) (err error) {
		usersByEpoch = map[uint64][]string{}
		for _, user := range view.ListRejoiningUsers(id) {
			if number, found := view.FindEvictedLeafEpoch(id, user); found {
				usersByEpoch[number] = append(usersByEpoch[number], user)
			}
		}
		stored, err = view.ReadEpoch(id, view.GetGroup(id).GetEpoch())
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	for number, users := range usersByEpoch {
		evicted, err := s.readPastCredentials(id, number, users)
		if err != nil {
			return nil, 0, err
		}
		credentials, expiredCount = append(credentials, evicted...), expiredCount+len(users)-len(evicted)
	}
	epoch, err := s.admitter.DecodeEpoch(stored)
	if err == nil {
		err = epoch.Public.Tree().VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error {
			credentials = append(credentials, leaf.Credential.Identity)
			return nil
		})
	}
	return credentials, expiredCount, err
}

// readPastCredentials returns those of the leaves that users had in epoch number, or nil if its tree has expired.
func (s *service) readPastCredentials(id group.ID, number uint64, users []string) (credentials [][]byte, _ error) {
	var stored *group.StoredEpoch
	err := s.readSnapshot(func(view *group.View) error {
		stored, _ = view.ReadEpoch(id, number) // It fails only for an absent row. readSnapshot returns a failed read.
		return nil
	})
	if err != nil || stored == nil {
		return nil, err
	}
	epoch, err := s.admitter.DecodeEpoch(stored)
	if err != nil {
		return nil, err
	}
	for _, user := range users {
		_, leaf, err := epoch.Public.Tree().FindLeaf([]byte(user))
		if err != nil {
			return nil, err
		} else if leaf != nil {
			credentials = append(credentials, leaf.Credential.Identity)
		}
	}
	return credentials, nil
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
	if err != nil || !isMember && verdict == servicepb.CredentialVerdicts_UNVERIFIABLE {
		return err
	} else if !isMember {
		return c.endForgedEviction(user, encoded)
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

// endForgedEviction stops the deposits for user if the evicted leaf has the credential encoded. The real user may rejoin.
func (c *call) endForgedEviction(user string, encoded []byte) error {
	var currentEpoch, leafEpoch uint64
	var isEvicted bool
	err := c.readSnapshot(func(view *group.View) error {
		currentEpoch = view.GetGroup(c.id).GetEpoch()
		leafEpoch, isEvicted = view.FindEvictedLeafEpoch(c.id, user)
		return nil
	})
	if err != nil || !isEvicted {
		return err
	}
	credentials, err := c.readPastCredentials(c.id, leafEpoch, []string{user})
	if err != nil || len(credentials) > 0 && !bytes.Equal(credentials[0], encoded) {
		return err
	}
	c.config.Logger.Warn("ending the eviction of a forged leaf", "group", fmt.Sprintf("%x", c.id), "user", user)
	command := &grouppb.RemoveForgedLeaf{Expel: &grouppb.Expel{Epoch: currentEpoch, Users: []string{user}}, MayRejoin: true}
	_, err = c.proposeWrite(&grouppb.Command{Body: &grouppb.Command_RemoveForgedLeaf{RemoveForgedLeaf: command}})
	return err
}
