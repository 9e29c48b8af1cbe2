package groupservice

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/iolock"
	"korvel.example/korvel/internal/protocol/wrap"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	maxWrappingGroups = 256
	// versionQueryTimeout keeps a request within the router's timeout while an account shard is unavailable.
	versionQueryTimeout = 2 * maxWaitTime
	// wrapRetryDelay follows a table that could not be made.
	wrapRetryDelay = time.Second
)

var errCannotWrap = errors.New("groupservice: the message cannot be wrapped")

// groupWrapper holds one group's latest table. It is used until expiry, at which the oldest answer about its
// recipients' SDKs is korvelv1.ClientVersionLifetime old.
type groupWrapper struct {
	// mutex makes concurrent requests share the table.
	mutex  iolock.Mutex
	digest [sha256.Size]byte
	// table is nil after a failure.
	table  *wrap.Table
	expiry time.Time
	// versionExpiries has the users who had no device with an older SDK.
	versionExpiries map[string]time.Time
}

type wrapperCache = lru.Cache[group.ID, *groupWrapper]

func newWrapperCache() *wrapperCache {
	cache, _ := lru.New[group.ID, *groupWrapper](maxWrappingGroups) // The size is positive.
	return cache
}

// obtainWrapTable returns nil if the group's messages cannot be wrapped now.
func (c *call) obtainWrapTable(plan *group.WrapPlan) *wrap.Table {
	if !plan.IsPossible {
		return nil
	}
	w := &groupWrapper{}
	if cached, found, _ := c.wrappers.PeekOrAdd(c.id, w); found {
		w = cached
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Now().Before(w.expiry) && (w.table == nil || w.digest == plan.Digest) {
		return w.table
	}
	epoch, err := c.loadEpoch(plan.Epoch)
	if err == nil {
		err = c.checkRecipientVersions(w, append(epoch.ListUsers(), plan.EvictedUsers...))
	}
	if err == nil {
		err = c.awaitedWorkers.runTask(func() (err error) { w.table, err = plan.BuildTable(epoch); return err })
	}
	if w.digest = plan.Digest; err != nil {
		c.config.Logger.Debug("messages are not wrapped", "shard", c.replica.ShardID(), "error", err)
		w.table, w.expiry = nil, time.Now().Add(wrapRetryDelay)
	}
	return w.table
}

// checkRecipientVersions returns an error unless every device of users can open a wrapped message. It sets w.expiry.
func (c *call) checkRecipientVersions(w *groupWrapper, users []string) error {
	start, batches, expiries := time.Now(), map[shard.ID][]string{}, map[string]time.Time{}
	w.expiry = start.Add(korvelv1.ClientVersionLifetime)
	newExpiry := w.expiry
	for _, user := range users {
		if expiry := w.versionExpiries[user]; expiry.Sub(start) < korvelv1.ClientVersionLifetime/2 {
			destination := servicepb.LocateAccount(c.router.Layout(), user)
			batches[destination] = append(batches[destination], user)
		} else if expiries[user] = expiry; expiry.Before(w.expiry) {
			w.expiry = expiry
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, versionQueryTimeout)
	defer cancel()
	answers := map[string]bool{}
	err := c.queryClientVersions(ctx, batches, true, answers)
	for user, isOutdated := range answers {
		if isOutdated {
			err = fmt.Errorf("%w: user %q has a device with an older SDK", errCannotWrap, user)
		} else {
			expiries[user] = newExpiry
		}
	}
	w.versionExpiries = expiries
	return err
}

// wrapCommand replaces the message's command by its wrapped form. If it cannot, it fences the epoch's wrapped messages,
// which makes a refusal final, and returns errCannotWrap.
func (c *messageCall) wrapCommand(plan *group.WrapPlan) (err error) {
	if table := c.buildSenderCall().obtainWrapTable(plan); table != nil {
		c.command, err = plan.WrapCommand(c.command, table)
		return err
	}
	body := &grouppb.Command_FenceWraps{FenceWraps: plan.Epoch}
	if _, err := c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: body}); err != nil {
		return err
	}
	return errCannotWrap
}
