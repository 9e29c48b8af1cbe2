package accountservice

import (
	"context"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// publishInterval is the minimum time between two rounds of pushes. The first change after an
	// idle period is pushed immediately.
	publishInterval = 5 * time.Millisecond
	maxPushBytes    = 128 << 10
	// maxMergedMemberships is the number of memberships above which a push is read from the store.
	maxMergedMemberships = 1024
)

// publisher merges the changes of each account into one push per round.
type publisher struct {
	*service
	changed notifier

	mutex   sync.Mutex
	changes map[string]mergedChange
}

// mergedChange is the content of an account's next push.
type mergedChange struct {
	account.Change
	urgentGroupIDs, unattendedGroupIDs [][]byte
}

func newPublisher(s *service) *publisher {
	return &publisher{service: s, changed: newNotifier(), changes: map[string]mergedChange{}}
}

func (p *publisher) enqueueChange(change *account.Change) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	merged := p.changes[change.User]
	if !merged.IsVisible {
		merged.Change = *change
	} else if len(merged.Memberships) < maxMergedMemberships {
		merged.Memberships = append(merged.Memberships, change.Memberships...)
	}
	merged.Account = change.Account
	p.changes[change.User] = merged
	p.changed.notify()
}

// enqueueGroups adds the groups to the next push for user, whose account is state.
func (p *publisher) enqueueGroups(user string, state *accountpb.Account, urgentIDs, unattendedIDs [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	merged, found := p.changes[user]
	if !found {
		merged.Change = account.Change{
			User: user, Account: state, PreviousSequence: state.GetHeadSequence(), PreviousMembershipVersion: state.GetMembershipVersion(),
		}
	}
	merged.urgentGroupIDs = append(merged.urgentGroupIDs, urgentIDs...)
	merged.unattendedGroupIDs = append(merged.unattendedGroupIDs, unattendedIDs...)
	p.changes[user] = merged
	p.changed.notify()
}

func (p *publisher) takeChanges() map[string]mergedChange {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	changes := p.changes
	p.changes = map[string]mergedChange{}
	return changes
}

func (p *publisher) publishChanges(ctx context.Context) {
	for shard.SleepContext(ctx, publishInterval) {
		p.changed.waitWithTimeout(ctx, time.Hour)
		for _, change := range p.takeChanges() {
			if p.config.IsOnline(p.replica.ShardID(), change.User) {
				p.logFailure(ctx, "publish update", p.publishChange(change))
			}
		}
	}
}

func (p *publisher) publishChange(change mergedChange) error {
	update, err := p.buildUpdate(change.Change)
	if err != nil {
		return err
	}
	update.UrgentGroupIds, update.HistoryReceipt = change.urgentGroupIDs, ledger.GetReceipt(p.replica)
	update.UnattendedGroupIds = change.unattendedGroupIDs
	p.config.PublishUpdate(p.replica.ShardID(), change.User, update)
	return nil
}

func (p *publisher) buildUpdate(change account.Change) (*korvelv1.AccountUpdate, error) {
	if update := change.BuildUpdate(p.readUnixMs()); update != nil && len(update.Memberships) <= maxMergedMemberships {
		return update, nil
	}
	cursors := &korvelv1.SyncAccountRequest{
		AfterSequence: change.PreviousSequence, AfterMembershipVersion: change.PreviousMembershipVersion,
	}
	update, err := readThrough(p.replica.View, func(reader shard.Reader) (*korvelv1.AccountUpdate, error) {
		return account.BuildUpdate(reader, change.User, cursors, maxPushBytes, p.readUnixMs()), nil
	})
	// Only the last record can exceed the limit. Devices fetch it.
	if last := len(update.GetRecords()) - 1; last >= 0 && len(update.Records[last].Body) > maxPushBytes {
		update.Records, update.HasMore = update.Records[:last], true
	}
	return update, err
}
