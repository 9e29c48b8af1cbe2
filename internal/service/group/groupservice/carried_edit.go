package groupservice

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/servicepb"
)

// carriedEdits are the other devices' changes in a commit. A refusal of one is not the committer's error: the commit
// gets a conflict, and the edit's author a turn of its own.
type carriedEdits struct {
	edits, refusedEdits []*group.PendingEdit
}

// refuseEdits returns cause unless an edit could be the reason for it.
func (c *carriedEdits) refuseEdits(cause error) error {
	if cause == nil || len(c.edits) == 0 {
		return cause
	}
	c.refusedEdits = c.edits
	return group.ErrConflict
}

// admitEdits takes the result of validating the commit in epoch.
func (c *handshakeCall) admitEdits(epoch *group.Epoch, admission *group.Admission) (err error) {
	c.refusedEdits, err = admission.AttributeEdits(epoch, c.edits, c.config.readUnixMs())
	if err == nil && len(c.refusedEdits) > 0 {
		return group.ErrConflict
	}
	return err
}

// recordAllJoins does for each author what its own commit would do. The call to the author's account also shows that
// the device has not been revoked while the edit waited (P6).
func (c *handshakeCall) recordAllJoins() error {
	c.admission.MarkReadditions(c.removals)
	if len(c.edits) == 0 {
		return c.recordJoins(c.call, nil)
	}
	// An unavailable account shard must not hold the other authors' changes for long.
	ctx, cancel := context.WithTimeout(c.ctx, maxWaitTime)
	defer cancel()
	failures := make([]error, len(c.edits))
	var calls sync.WaitGroup
	for index, edit := range c.edits {
		author := &call{
			service: c.service, ctx: ctx, id: c.id,
			caller: &servicepb.Caller{User: edit.Author, DeviceKey: edit.DeviceKey},
		}
		calls.Go(func() { failures[index] = c.recordJoins(author, edit) })
	}
	err := c.recordJoins(c.call, nil)
	calls.Wait()
	for index, edit := range c.edits {
		if failures[index] != nil {
			c.refusedEdits, err = append(c.refusedEdits, edit), cmp.Or(err, group.ErrConflict)
		}
	}
	return err
}

// recordJoins charges author for edit, or with a nil edit the committer for the rest, and records those joins (I5).
func (c *handshakeCall) recordJoins(author *call, edit *group.PendingEdit) error {
	joins := c.admission.ListJoins(edit)
	var replacedUsers []string
	if edit == nil {
		replacedUsers = slices.Clone(c.admission.ReplacedUsers)
	}
	invitees, replacedUsers, err := c.listChargedUsers(joins, replacedUsers)
	var inviter *servicepb.Inviter
	if err == nil &&
		(edit != nil || len(replacedUsers) > 0 || slices.ContainsFunc(joins, (*servicepb.PrepareJoin).GetIsInvitation)) {
		inviter, err = author.chargeLeaves(invitees, replacedUsers)
	}
	if err != nil {
		return err
	}
	return author.prepareJoins(joins, inviter)
}

// checkAuthors refuses the edits of users whose leaves are stale, as it would their commits.
func (c *handshakeCall) checkAuthors() error {
	if len(c.edits) == 0 || c.staleLeafCount == 0 {
		return nil
	}
	err := c.readSnapshot(func(view *group.View) error {
		row := view.GetGroup(c.id)
		c.refusedEdits = slices.DeleteFunc(slices.Clone(c.edits), func(edit *group.PendingEdit) bool {
			return !view.HasStaleLeaf(c.id, row, edit.Author)
		})
		return nil
	})
	if err == nil && len(c.refusedEdits) > 0 {
		return group.ErrConflict
	}
	return err
}
