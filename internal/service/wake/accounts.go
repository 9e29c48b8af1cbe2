package wake

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	methodReportMessages = servicepb.MethodReportMessages
	// methodTransferWakes gives a shard's leader a JSON object with the reasons that its predecessor has not posted.
	methodTransferWakes = methodReportMessages + 1
	// methodRepeatReports asks a group shard to report its recent messages again. It takes an account shard's ID in JSON.
	methodRepeatReports = methodReportMessages + 2
	transferTimeout     = time.Second
	// lowPoolSize is a quarter of the SDK's default pool, which a connected device refills at half.
	lowPoolSize = 8
)

// accountService wakes the devices of one account shard.
type accountService struct {
	shard.Service
	config  Config
	replica shard.Replica
	router  shard.Router
	reasons *coalescer[string, reasonSet]
	// recentReasons omits messages, which only the leader learns of.
	recentReasons *recentValues[string, reasonSet]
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
			Service: factory(replica, router), config: h.config, replica: replica, router: router,
			recentReasons: newRecentValues[string](h.config.Interval, mergeReasons),
			reasons:       newCoalescer[string](h.config.Interval, mergeReasons),
			revokedUsers:  newCoalescer[string](0, mergeReasons), revocationSignal: make(chan struct{}, 1),
			failedReasons: newCoalescer[string](0, mergeReasons), failedRevocations: newCoalescer[string](0, mergeReasons),
		}
	}
}

func mergeReasons(a, b reasonSet) reasonSet { return a | b }

// HandleRequest implements shard.Service.
func (s *accountService) HandleRequest(request shard.Request) {
	switch request.Method {
	case methodReportMessages:
		request.ServeInGoroutine(s.acceptReport)
	case methodTransferWakes:
		serveTransfer(request, s.reasons)
	default:
		s.Service.HandleRequest(request)
	}
}

func (s *accountService) acceptReport(_ context.Context, payload []byte) ([]byte, error) {
	var users []string
	err := json.Unmarshal(payload, &users)
	for _, user := range users {
		s.reasons.addValue(user, reasonMessage)
	}
	return nil, err
}

func serveTransfer(request shard.Request, destination *coalescer[string, reasonSet]) {
	request.ServeInGoroutine(func(_ context.Context, payload []byte) ([]byte, error) {
		var pending map[string]reasonSet
		err := json.Unmarshal(payload, &pending)
		for user, reasons := range pending {
			destination.addValue(user, reasons)
		}
		return nil, err
	})
}

// ObserveApplied implements shard.Service.
func (s *accountService) ObserveApplied(results []any) {
	s.Service.ObserveApplied(results)
	for _, result := range results {
		for _, change := range result.(*account.Result).Changes {
			s.observeChange(change)
		}
	}
}

func (s *accountService) observeChange(change *account.Change) {
	reasons := classifyChange(change)
	if reasons != 0 && !change.HasRevocation {
		s.recentReasons.addValue(change.User, reasons)
	}
	switch {
	case s.replica.LeaderContext() == nil:
	case change.HasRevocation:
		s.observeRevocation(change.User)
	case reasons != 0:
		s.reasons.addValue(change.User, reasons)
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
	runConcurrently(ctx, s.Service.RunLeader, s.resumeOrdinaryWakes,
		s.postRevocationWakes, s.retryRevocationWakes, s.postOrdinaryWakes, s.retryOrdinaryWakes)
	s.transferWakes(context.WithoutCancel(ctx))
}

// resumeOrdinaryWakes repeats the wakes that a crash of the previous leader may have lost.
func (s *accountService) resumeOrdinaryWakes(ctx context.Context) {
	for user, reasons := range s.recentReasons.listValues() {
		s.reasons.addValue(user, reasons)
	}
	payload, _ := json.Marshal(s.replica.ShardID())
	for _, id := range s.router.Layout().ListShards(shard.KindGroup) {
		// If that shard has no leader, its next one repeats the reports by itself.
		s.router.CallAsync(ctx, id, methodRepeatReports, payload, func([]byte, error) {})
	}
}

// transferWakes follows a leadership. In a rolling restart, the other replicas may have lost their recent values.
func (s *accountService) transferWakes(ctx context.Context) {
	pending := s.reasons.takeAll()
	for user, reasons := range s.failedReasons.takeAll() {
		pending[user] |= reasons
	}
	sendTransfer(ctx, s.router, s.replica.ShardID(), pending)
}

// sendTransfer gives pending to the next leader of the shard id.
func sendTransfer(ctx context.Context, router shard.Router, id shard.ID, pending map[string]reasonSet) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	for users := range slices.Chunk(slices.Collect(maps.Keys(pending)), maxUsersPerReport) {
		batch := map[string]reasonSet{}
		for _, user := range users {
			batch[user] = pending[user]
		}
		payload, _ := json.Marshal(batch)
		_, _ = router.Call(ctx, id, methodTransferWakes, payload) // A failure equals a crash.
	}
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
	var posts sync.WaitGroup
	defer posts.Wait()
	for users := range slices.Chunk(slices.Collect(maps.Keys(due)), maxUsersPerReport) {
		posts.Go(func() {
			wakes, err := s.listSleepingDevices(ctx, users, due)
			if err == nil {
				users = s.postWakes(ctx, wakes)
			}
			for _, user := range users {
				s.failedReasons.addValue(user, due[user])
			}
		})
	}
}

func (s *accountService) listSleepingDevices(ctx context.Context, users []string, reasons map[string]reasonSet) ([]Wake, error) {
	connected := s.listConnectedDevices(ctx, users, reasons)
	accounts, err := s.readAccounts(users)
	if err != nil {
		return nil, err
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
	return wakes, nil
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

// postWakes returns the users whose wakes were not accepted.
func (s *accountService) postWakes(ctx context.Context, wakes []Wake) (failed []string) {
	wakesByUser := map[string]Wake{}
	for _, wake := range wakes {
		wakesByUser[wake.User] = wake
	}
	return postBatches(slices.Collect(maps.Keys(wakesByUser)), func(users []string) error {
		var batch []Wake
		for _, user := range users {
			batch = append(batch, wakesByUser[user])
		}
		return s.config.PostWakes(ctx, batch)
	})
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
