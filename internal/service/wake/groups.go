package wake

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// groupInterval is the minimum time between two scans of one group's members.
	groupInterval     = 5 * time.Second
	maxUsersPerReport = 4096
)

// groupService reports the recipients of new messages to their account shards.
type groupService struct {
	shard.Service
	replica shard.Replica
	router  shard.Router
	// senders holds the sender of a group's new messages, or "" if they have several.
	senders       *coalescer[group.ID, string]
	recentSenders *recentValues[group.ID, string]
	// resumedShards holds the account shards that have called methodRepeatReports.
	resumedShards *coalescer[shard.ID, reasonSet]
	// unreportedUsers holds the recipients whose report has failed.
	unreportedUsers *coalescer[string, reasonSet]
	// runningReports has a *[]string key with the users of each report that awaits its reply.
	runningReports *sync.Map
}

// WrapGroupFactory returns a factory whose services act on ObserveGroupEvents.
func (h *Hook) WrapGroupFactory(factory shard.ServiceFactory) shard.ServiceFactory {
	return func(replica shard.Replica, router shard.Router) shard.Service {
		service := &groupService{
			factory(replica, router), replica, router, newCoalescer[group.ID](min(groupInterval, h.config.Interval), mergeSenders),
			newRecentValues[group.ID](h.config.Interval, mergeSenders), newCoalescer[shard.ID](0, mergeReasons),
			newCoalescer[string](retryDelay, mergeReasons), &sync.Map{},
		}
		h.groupServices.Store(replica.ShardID(), service)
		return service
	}
}

func mergeSenders(a, b string) string {
	if a == b {
		return a
	}
	return ""
}

// ObserveGroupEvents receives the new records of the group shard id. Only its leader acts on them.
func (h *Hook) ObserveGroupEvents(id shard.ID, events []*servicepb.GroupEvent) {
	value, _ := h.groupServices.Load(id)
	service := value.(*groupService)
	for _, event := range events {
		for _, record := range event.Records {
			if record.Kind == korvelv1.Record_MESSAGE {
				service.observeMessage(group.ID(event.GroupId), record.User)
			}
		}
	}
}

func (s *groupService) observeMessage(id group.ID, sender string) {
	s.recentSenders.addValue(id, sender)
	if s.replica.LeaderContext() != nil {
		s.senders.addValue(id, sender)
	}
}

// HandleRequest implements shard.Service.
func (s *groupService) HandleRequest(request shard.Request) {
	if request.Method == methodTransferWakes {
		serveTransfer(request, s.unreportedUsers)
		return
	} else if request.Method != methodRepeatReports {
		s.Service.HandleRequest(request)
		return
	}
	request.ServeInGoroutine(func(_ context.Context, payload []byte) ([]byte, error) {
		var id shard.ID
		err := json.Unmarshal(payload, &id)
		if err == nil {
			s.resumedShards.addValue(id, reasonMessage)
		}
		return nil, err
	})
}

// RunLeader implements shard.Service.
func (s *groupService) RunLeader(ctx context.Context) {
	runConcurrently(ctx, s.Service.RunLeader, s.reportRecipients)
	s.transferReports(context.WithoutCancel(ctx))
}

// transferReports follows a leadership. The next leader repeats only the reports of recent messages.
func (s *groupService) transferReports(ctx context.Context) {
	pending := map[string]reasonSet{}
	for batch := range s.runningReports.Range { // A failed report enters unreportedUsers before it leaves runningReports.
		for _, user := range *batch.(*[]string) {
			pending[user] = reasonMessage
		}
	}
	maps.Copy(pending, s.unreportedUsers.takeAll())
	sendTransfer(ctx, s.router, s.replica.ShardID(), pending)
}

func (s *groupService) reportRecipients(ctx context.Context) {
	for id, sender := range s.recentSenders.listValues() {
		s.senders.addValue(id, sender)
	}
	for shard.SleepContext(ctx, flushInterval) {
		recipients := s.findRecipients(s.senders.takeDue())
		for user := range s.unreportedUsers.takeDue() {
			recipients[user] = struct{}{}
		}
		s.sendReports(ctx, recipients, func(shard.ID) bool { return true })
		if resumed := s.resumedShards.takeDue(); len(resumed) > 0 {
			s.sendReports(ctx, s.findRecipients(s.recentSenders.listValues()), func(id shard.ID) bool { return resumed[id] != 0 })
		}
	}
}

// sendReports reports recipients to the account shards for which isSelected is true.
func (s *groupService) sendReports(ctx context.Context, recipients map[string]struct{}, isSelected func(shard.ID) bool) {
	usersByShard := map[shard.ID][]string{}
	for user := range recipients {
		if id := servicepb.LocateAccount(s.router.Layout(), user); isSelected(id) {
			usersByShard[id] = append(usersByShard[id], user)
		}
	}
	for id, users := range usersByShard {
		for batch := range slices.Chunk(users, maxUsersPerReport) {
			payload, _ := json.Marshal(batch)
			s.runningReports.Store(&batch, nil)
			s.router.CallAsync(ctx, id, methodReportMessages, payload, func(_ []byte, err error) {
				defer s.runningReports.Delete(&batch)
				if err == nil {
					return
				}
				for _, user := range batch {
					s.unreportedUsers.addValue(user, reasonMessage)
				}
			})
		}
	}
}

func (s *groupService) findRecipients(senders map[group.ID]string) map[string]struct{} {
	recipients := map[string]struct{}{}
	if len(senders) == 0 {
		return recipients
	}
	// The group service reports unreadable state.
	_ = s.replica.ViewSnapshot(func(reader shard.Reader) error {
		return group.ReadSnapshot(reader, func(view *group.View) error {
			for id, sender := range senders {
				for _, user := range view.ListMembers(id) {
					if user != sender {
						recipients[user] = struct{}{}
					}
				}
			}
			return nil
		})
	})
	return recipients
}
