package wake

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"korvel.example/korvel/internal/account"
	"korvel.example/korvel/internal/account/accountpb"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
)

const (
	methodReportMessages = servicepb.MethodReportMessages
	// lowPoolSize is a quarter of the SDK's default pool, which a connected device refills at half.
	lowPoolSize = 8
)

// accountService wakes the devices of one account shard.
type accountService struct {
	shard.Service
	config  Config
	replica shard.Replica
	reasons *coalescer[string, reasonSet]
	// revokedUsers has no interval. revocationSignal is signalled after each addition to it.
	revokedUsers     *coalescer[string, reasonSet]
	revocationSignal chan struct{}
	// These hold the wakes that the webhook has not accepted.
	failedReasons, failedRevocations *coalescer[string, reasonSet]
}

// WrapAccountFactory returns a factory whose services post wakes while they lead.
func (h *Hook) WrapAccountFactory(factory shard.ServiceFactory) shard.ServiceFactory {
	return func(replica shard.Replica, router shard.Router) shard.Service {
		return &accountService{
			Service: factory(replica, router), config: h.config, replica: replica,
			reasons:      newCoalescer[string](h.config.Interval, mergeReasons),
			revokedUsers: newCoalescer[string](0, mergeReasons), revocationSignal: make(chan struct{}, 1),
			failedReasons: newCoalescer[string](0, mergeReasons), failedRevocations: newCoalescer[string](0, mergeReasons),
		}
	}
}

func mergeReasons(a, b reasonSet) reasonSet { return a | b }

// HandleRequest implements shard.Service.
func (s *accountService) HandleRequest(request shard.Request) {
	if request.Method != methodReportMessages {
		s.Service.HandleRequest(request)
		return
	}
	request.ServeInGoroutine(func(_ context.Context, payload []byte) ([]byte, error) {
		var users []string
		err := json.Unmarshal(payload, &users)
		for _, user := range users {
			s.reasons.addValue(user, reasonMessage)
		}
		return nil, err
	})
}

// ObserveApplied implements shard.Service.
func (s *accountService) ObserveApplied(results []any) {
	s.Service.ObserveApplied(results)
	if s.replica.LeaderContext() == nil {
		return
	}
	for _, result := range results {
		for _, change := range result.(*account.Result).Changes {
			if change.HasRevocation {
				s.observeRevocation(change.User)
			} else if reasons := classifyChange(change); reasons != 0 {
				s.reasons.addValue(change.User, reasons)
			}
		}
	}
}

func classifyChange(change *account.Change) (reasons reasonSet) {
	state := change.Account
	if state.MembershipVersion != change.PreviousMembershipVersion {
		reasons |= reasonMembership
	}
	if state.HeadSequence != change.PreviousSequence {
		reasons |= reasonSibling
	}
	if change.IsVisible && state.PoolEnd-state.PoolStart < lowPoolSize {
		reasons |= reasonKeyPackages
	}
	return reasons
}

// RunLeader implements shard.Service.
func (s *accountService) RunLeader(ctx context.Context) {
	runConcurrently(ctx, s.Service.RunLeader, s.postRevocationWakes, s.retryRevocationWakes, s.postOrdinaryWakes, s.retryOrdinaryWakes)
}

func (s *accountService) postOrdinaryWakes(ctx context.Context) {
	var posts sync.WaitGroup
	defer posts.Wait()
	for shard.SleepContext(ctx, flushInterval) {
		if due := s.reasons.takeDue(); len(due) > 0 {
			posts.Go(func() { s.wakeUsers(ctx, due) }) // A slow reply must not delay later wakes.
		}
	}
}

func (s *accountService) retryOrdinaryWakes(ctx context.Context) {
	for shard.SleepContext(ctx, retryDelay) {
		s.wakeUsers(ctx, s.failedReasons.takeDue())
	}
}

// wakeUsers posts the wakes in due, and leaves the failed ones to retryOrdinaryWakes.
func (s *accountService) wakeUsers(ctx context.Context, due map[string]reasonSet) {
	post := func(users []string) error { return s.wakeSleepingDevices(ctx, users, due) }
	for _, user := range postBatches(slices.Collect(maps.Keys(due)), post) {
		s.failedReasons.addValue(user, due[user])
	}
}

func (s *accountService) wakeSleepingDevices(ctx context.Context, users []string, reasons map[string]reasonSet) error {
	connected := s.listConnectedDevices(ctx, users, reasons)
	accounts, err := s.readAccounts(users)
	if err != nil {
		return err
	}
	var wakes []Wake
	for index, user := range users {
		sleeping := slices.DeleteFunc(accounts[index].GetActiveKeys(), func(key []byte) bool {
			return slices.ContainsFunc(connected[user], func(other []byte) bool { return bytes.Equal(key, other) })
		})
		if len(sleeping) == 0 {
			s.reasons.endInterval(user)
		}
		wakes = appendWake(wakes, user, sleeping, reasons[user])
	}
	return s.postWakes(ctx, wakes)
}

func (s *accountService) listConnectedDevices(ctx context.Context, users []string, reasons map[string]reasonSet) map[string][][]byte {
	var recipients, others []string
	for _, user := range users {
		if reasons[user]&reasonMessage != 0 {
			recipients = append(recipients, user)
		} else {
			others = append(others, user)
		}
	}
	connected := map[string][][]byte{}
	maps.Copy(connected, s.config.ConfirmPushes(ctx, s.replica.ShardID(), recipients))
	maps.Copy(connected, s.config.ListConnectedDevices(ctx, s.replica.ShardID(), others))
	return connected
}

func (s *accountService) postWakes(ctx context.Context, wakes []Wake) error {
	if len(wakes) == 0 {
		return nil
	}
	return s.config.PostWakes(ctx, wakes)
}

func (s *accountService) readAccounts(users []string) (accounts []*accountpb.Account, err error) {
	err = s.replica.ViewSnapshot(func(reader shard.Reader) error {
		for _, user := range users {
			accounts = append(accounts, account.GetAccount(reader, user))
		}
		return nil
	})
	return accounts, err
}
