package e2e

import (
	"sync"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// linkPhoneWithoutUploads creates one group. The returned phone is the user's only connected device, and
// uploads no KeyPackage in the background.
func (s *restoreScenario) linkPhoneWithoutUploads() *fixture.Device {
	phone := s.linkDevice("phone", func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	s.createGroups(1)
	s.verifyConvergence(s.groups[0], phone, s.laptop, s.colleague)
	s.laptop.Disconnect()
	return phone
}

// The phone's rebuild gives its leaf a newer credential than that of the last-resort KeyPackage in the first backup.
func TestSecondRestoreDeliversLaterMessagesToTheFirstRebuilder(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkPhoneWithoutUploads()
	group := s.groups[0]
	s.createBackup()()
	s.resumeShards(restore.Options{})
	s.waitForTexts(s.sendMessages(phone, group, "first", 1), s.colleague)

	rollBack := s.createBackup()
	s.requireSuccess(s.colleague.UpdateLeaf(s.ctx, group))
	s.requireNoError(phone.SyncGroup(s.ctx, group))
	phone.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})

	later := s.sendMessages(s.colleague, group, "later", 1)
	phone.Connect()
	s.requireNoError(phone.Sync(s.ctx))
	s.waitForTexts(later, phone)
}

// A removal does not wait for the rebuild. It changes the user's leaf by a commit that the laptop cannot follow.
func TestRestoreDeliversLaterMessagesIfALeafChangesDuringTheRebuild(t *testing.T) {
	s := newRestoreScenario(t)
	var beforeCommit atomic.Pointer[func()]
	rebuilder := s.enrolUser("rebuilder", func(config *engine.Config) {
		config.Observe = func(observation engine.Observation) {
			if observation.Kind != engine.ObservedCommitAttempt || observation.External {
				return
			} else if callback := beforeCommit.Swap(nil); callback != nil {
				(*callback)()
			}
		}
	})
	phone := s.linkDevice("phone")
	s.createGroups(1, rebuilder.User())
	group := s.groups[0]
	s.verifyConvergence(group, phone, s.laptop, s.colleague, rebuilder)
	phone.Disconnect()
	rebuilder.Disconnect()
	rollBack := s.createBackup()
	s.requireSuccess(s.colleague.UpdateLeaf(s.ctx, group))
	s.requireNoError(s.laptop.SyncGroup(s.ctx, group))
	s.laptop.Disconnect()
	s.colleague.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})
	for _, d := range []*fixture.Device{phone, rebuilder} {
		d.Connect()
		s.waitForKind(d, group, engine.EventRestored)
	}

	removalResult := make(chan error, 1)
	beforeCommit.Store(new(func() {
		_, err := phone.RemoveMembers(s.ctx, group, s.colleague.User())
		removalResult <- err
	}))
	later := s.sendMessages(rebuilder, group, "later", 1)
	s.requireNoError(<-removalResult)
	s.laptop.Connect()
	s.waitForTexts(later, s.laptop, phone)
}

func TestRestoreDeliversLaterMessagesAfterUnansweredClaims(t *testing.T) {
	const unansweredClaimCount = 5 // A rebuild makes no more.
	s := newRestoreScenario(t)
	var mutex sync.Mutex
	unansweredClaims := map[string]bool{}
	client := s.Dial(transport.Config{Observe: func(attempt transport.Attempt) {
		mutex.Lock()
		defer mutex.Unlock()
		id := string(attempt.Request.GetClaimKeyPackage().GetClaimId())
		if id != "" && (unansweredClaims[id] || len(unansweredClaims) < unansweredClaimCount) {
			unansweredClaims[id] = true
			attempt.Response.Body = &korvelv1.Response_Error{Error: &korvelv1.Error{Code: korvelv1.Error_UNAVAILABLE}}
		}
	}})
	rebuilder := s.enrolUser("rebuilder", func(config *engine.Config) { config.Client = client })
	group, err := s.colleague.CreateGroupWith(s.ctx, rebuilder.User())
	s.requireNoError(err)
	s.verifyConvergence(group, s.colleague, rebuilder)
	rollBack := s.createBackup()
	s.requireSuccess(s.colleague.UpdateLeaf(s.ctx, group))
	s.colleague.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})

	later := s.sendMessages(rebuilder, group, "later", 1)
	s.colleague.Connect()
	s.waitForTexts(later, s.colleague)
}

// The revocation voids the user's KeyPackages, and the phone, which has applied a lost commit, is offline.
func TestRestoreDeliversLaterMessagesToAMemberWithoutKeyPackage(t *testing.T) {
	s := newRestoreScenario(t)
	phone := s.linkDevice("phone")
	s.createGroups(1)
	group := s.groups[0]
	s.verifyConvergence(group, phone, s.laptop, s.colleague)
	rollBack := s.createBackup()
	s.requireSuccess(s.colleague.UpdateLeaf(s.ctx, group))
	s.requireNoError(phone.SyncGroup(s.ctx, group))
	phone.Disconnect()
	s.revokeAsAdministrator(s.laptop)
	rollBack()
	s.resumeShards(restore.Options{})

	later := s.sendMessages(s.colleague, group, "later", 2)
	s.createBackup()()
	s.resumeShards(restore.Options{})
	later = append(later, s.sendMessages(s.colleague, group, "after the second restore", 2)...)
	phone.Connect()
	s.waitForTexts(later, phone)
	s.verifyConvergence(group, phone, s.colleague)
}

// The user has had no revocation. The rebuilder is told that no KeyPackage exists, as after their expiry.
func TestRestoreDeliversLaterMessagesToAMemberWhomTheRebuilderSkips(t *testing.T) {
	s := newRestoreScenario(t)
	client := s.Dial(transport.Config{Observe: func(attempt transport.Attempt) {
		if attempt.Request.GetClaimKeyPackage().GetUser() == s.user && attempt.Response != nil {
			attempt.Response.Body = &korvelv1.Response_Error{Error: &korvelv1.Error{Code: korvelv1.Error_NO_KEY_PACKAGE}}
		}
	}})
	rebuilder := s.enrolUser("rebuilder", func(config *engine.Config) { config.Client = client })
	phone := s.linkDevice("phone")
	s.createGroups(1, rebuilder.User())
	group := s.groups[0]
	s.verifyConvergence(group, phone, s.laptop, s.colleague, rebuilder)
	phone.Disconnect() // Unlike the laptop, it keeps the secrets of the restored epoch.
	rollBack := s.createBackup()
	s.requireSuccess(s.laptop.UpdateLeaf(s.ctx, group))
	s.laptop.Disconnect()
	s.colleague.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})

	later := s.sendMessages(rebuilder, group, "later", 2)
	for _, d := range []*fixture.Device{s.colleague, s.laptop, phone} {
		d.Connect()
		s.waitForTexts(later, d)
		s.requireSuccess(d.UpdateLeaf(s.ctx, group))
		later = append(later, s.sendMessages(d, group, "after returning", 1)...)
	}
	s.verifyConvergence(group, phone, s.laptop, s.colleague, rebuilder)
}

// A commit that also removes a member does not start with a rebuild, so the service refuses its first attempt.
func TestCommitThatAddsAMemberFollowsTheRebuild(t *testing.T) {
	s := newRestoreScenario(t)
	invitee := s.enrolUser("invitee")
	s.createGroups(1)
	group := s.groups[0]
	s.verifyConvergence(group, s.laptop, s.colleague)
	s.createBackup()()
	s.resumeShards(restore.Options{})
	s.waitForKind(s.laptop, group, engine.EventRestored)

	keyPackage, err := s.laptop.ClaimKeyPackage(s.ctx, invitee.User())
	s.requireNoError(err)
	s.requireSuccess(s.laptop.Commit(s.ctx, group, engine.Change{
		Add: []*engine.KeyPackage{keyPackage}, Remove: []string{s.colleague.User()},
	}))
	s.verifyConvergence(group, s.laptop, invitee)
}

// withInterception calls the stored function once, for the first attempt that matches, before the SDK sees its response.
func (s *restoreScenario) withInterception(
	matches func(transport.Attempt) bool, intercept *atomic.Pointer[func(transport.Attempt)],
) option {
	client := s.Dial(transport.Config{Observe: func(attempt transport.Attempt) {
		if !matches(attempt) {
			return
		} else if callback := intercept.Swap(nil); callback != nil {
			(*callback)(attempt)
		}
	}})
	return func(config *engine.Config) { config.Client = client }
}

func isAcceptedCommit(attempt transport.Attempt) bool {
	return attempt.Response.GetCommit().GetSequence() != 0
}

// The phone's request is applied, the laptop follows it and deletes its secrets, and the restore loses both the
// record and the reply. The phone then transmits the same request again.
func TestSiblingReadsAGroupWhoseCreationIsRetransmittedAfterARestore(t *testing.T) {
	s := newRestoreScenario(t)
	var intercept atomic.Pointer[func(transport.Attempt)]
	phone, group := s.linkDevice("phone", s.withInterception(isAcceptedCommit, &intercept)), engine.NewGroupID()
	rollBack := s.createBackup()
	resumed, result := make(chan struct{}), make(chan error, 1)
	intercept.Store(new(func(attempt transport.Attempt) {
		<-resumed
		attempt.Response.Body = &korvelv1.Response_Error{Error: &korvelv1.Error{Code: korvelv1.Error_OUTCOME_UNKNOWN}}
	}))
	go func() { result <- phone.CreateGroupWithID(s.ctx, group) }()
	s.waitForKind(s.laptop, group, engine.EventJoined)
	s.laptop.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})
	close(resumed)
	s.requireNoError(<-result)

	later := s.sendMessages(phone, group, "later", 1)
	s.laptop.Connect()
	s.waitForTexts(later, s.laptop)
}

// A sibling that had followed the lost copy could not follow it again, and the rebuild would count it as a join.
func TestResyncThatIsRetransmittedAfterARestoreConflicts(t *testing.T) {
	s := newRestoreScenario(t)
	var intercept atomic.Pointer[func(transport.Attempt)]
	phone := s.linkDevice("phone", s.withInterception(isAcceptedCommit, &intercept))
	group, err := phone.CreateGroup(s.ctx)
	s.requireNoError(err)
	s.laptop.Disconnect()
	rollBack, requests := s.createBackup(), make(chan *korvelv1.Request, 1)
	intercept.Store(new(func(attempt transport.Attempt) { requests <- attempt.Request.CloneVT() }))
	s.requireNoError(phone.ResyncGroup(s.ctx, group))
	phone.Disconnect()
	rollBack()
	s.resumeShards(restore.Options{})

	response, err := s.OpenSession(s.user, phone.PrivateKey()).Call(s.ctx, <-requests)
	if response.GetCommit().GetConflict() == nil {
		t.Fatalf("the retransmission returned %v and error %v, expected a conflict", response, err)
	}
}

// The restore makes the user evicted again while the phone reads the eviction's messages, which it keeps.
func TestRestoreThatLosesARejoinLosesNoEscrowedMessage(t *testing.T) {
	for name, matches := range map[string]func(transport.Attempt) bool{
		"before the fetch": func(attempt transport.Attempt) bool { return attempt.Response.GetJoin().GetEvictionSequence() != 0 },
		"before the deposit": func(attempt transport.Attempt) bool {
			records := attempt.Response.GetFetch().GetRecords()
			return len(records) > 0 && records[0].Kind == korvelv1.Record_MESSAGE
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newRestoreScenario(t)
			var intercept atomic.Pointer[func(transport.Attempt)]
			phone := s.linkDevice("phone", s.withInterception(matches, &intercept))
			s.createGroups(1)
			s.requireNoError(phone.SyncGroup(s.ctx, s.groups[0]))
			phone.Disconnect()
			s.revokeUntilSealed(s.laptop)
			escrowed := s.sendMessages(s.colleague, s.groups[0], "escrowed", 2)
			rollBack := s.createBackup()
			intercepted, resumed := make(chan struct{}), make(chan struct{})
			intercept.Store(new(func(transport.Attempt) {
				close(intercepted)
				<-resumed
			}))
			phone.Connect()
			<-intercepted
			rollBack()
			s.resumeShards(restore.Options{})
			close(resumed)
			s.waitForTexts(escrowed, phone)
			s.verifyConvergence(s.groups[0], phone, s.colleague)
		})
	}
}
