package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/bubble"
	"korvel.example/korvel/internal/test/tier"
)

// selectSize returns reducedSize with -short or the race detector, and otherwise fullSize.
func selectSize(fullSize, reducedSize int) int {
	if testing.Short() || bubble.IsRaceDetectorEnabled() {
		return reducedSize
	}
	return fullSize
}

// enrolUsers returns the devices of count new users. They have no store, and share one connection
// and one cache.
func (s *scenario) enrolUsers(count int) (devices []*fixture.Device, users []string) {
	template := s.BuildConfig("", "laptop")
	template.Store, template.Shared, template.KeyPackageCount = nil, engine.NewShared(1<<14), -1
	devices, users = make([]*fixture.Device, count), make([]string, count)
	s.requireNoError(fixture.RunParallel(s.ctx, count, func(ctx context.Context, index int) (err error) {
		config := template
		users[index] = rand.Text()
		config.User, config.SignIn = users[index], s.Cluster.SignIn(users[index])
		devices[index], err = s.StartDevice(ctx, engine.Enrol, config)
		return err
	}))
	return devices, users
}

// The commits of the smaller group are pushed. Those of the larger, with 411 KB, must be fetched.
func TestBlankTreeOnSlowLinkCannotStarveRefresh(t *testing.T) {
	for _, memberCount := range []int{250, 5000}[:selectSize(2, 1)] {
		t.Run(fmt.Sprint("members=", memberCount), func(t *testing.T) {
			newScenario(t, &localcluster.Options{}).verifyRefreshOfBlankTree(memberCount)
		})
	}
}

// verifyRefreshOfBlankTree uses a link on which one commit takes 1.6 s.
func (s *scenario) verifyRefreshOfBlankTree(memberCount int) {
	members, users := s.enrolUsers(memberCount - 2)
	for _, member := range members {
		member.Disconnect()
	}
	phone := s.linkDevice("phone")
	s.createGroups(1, users...)
	s.closeWhenCurrent(phone)
	phone = s.openDevice("phone", phone.Config.Store, s.withLink(150*time.Millisecond, float64(memberCount)/2500))
	s.stealLaptop()
	epochBefore := s.sumEpochs()
	stop := s.repeatInBackground(func() error {
		time.Sleep(100 * time.Millisecond)
		_, err := s.colleague.UpdateLeaf(s.ctx, s.groups[0])
		return err
	})
	s.waitUntil("the group is busy", func() bool { return s.sumEpochs() > epochBefore+2 })
	s.revokeUntilProgress(phone, 1)
	stop()
	s.requireNoError(phone.Close())
	s.verifyRevocation(s.openDevice("phone on a fast link", phone.Config.Store))
}

func TestHundredsOfUsersWhoShareGroupsAreRevokedTogether(t *testing.T) {
	s := newScenario(t, &localcluster.Options{})
	laptops, users := s.enrolUsers(selectSize(300, 30))
	phones, template := make([]*fixture.Device, len(laptops)), laptops[0].Config
	s.withLink(50*time.Millisecond, 1000)(&template)
	s.requireNoError(fixture.RunParallel(s.ctx, len(laptops), func(ctx context.Context, index int) (err error) {
		config := laptops[index].Config
		config.Name, config.Client = "phone", template.Client
		phones[index], err = s.StartDevice(ctx, laptops[index].LinkSibling, config)
		laptops[index].Disconnect()
		return err
	}))
	ownPhone := s.linkDevice("phone")
	s.createGroups(3, users...)
	s.stealLaptop()
	laptops, reporters := append(laptops, s.laptop), append(phones, ownPhone)
	s.verifyDelivery(s.colleague, reporters...)
	epochsBefore := s.sumEpochs()
	s.requireNoError(fixture.RunParallel(s.ctx, len(reporters), func(ctx context.Context, index int) error {
		_, err := reporters[index].Revoke(ctx, laptops[index].ID())
		return err
	}))
	for index, reporter := range reporters {
		if status, err := reporter.WatchRevocation(s.ctx, laptops[index].ID(), nil); int(status.GetRefreshedCount()) != len(s.groups) || err != nil {
			t.Fatalf("status is %v, %v, expected %d refreshed groups", status, err, len(s.groups))
		}
	}
	if commitCount, leafCount := int(s.sumEpochs()-epochsBefore), len(reporters)*len(s.groups); commitCount >= leafCount {
		t.Errorf("%d leaves took %d commits, expected commits that refresh several", leafCount, commitCount)
	}
	s.verifyRevocation(ownPhone)
	s.verifyDelivery(ownPhone, phones...)
}

// A week offline is about 330 commits in each group.
func TestWeekStaleSiblingRacesCurrentSibling(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	checkTablet := s.withGenerationCheck()
	phone, tablet := s.linkDevice("phone", s.withGenerationCheck()), s.linkDevice("tablet", checkTablet)
	s.createGroups(selectSize(12, 2))
	s.updateLeaves(tablet, 1)
	s.closeWhenCurrent(tablet)
	const dayCount = 7
	for day := range dayCount {
		if day == 3 {
			s.requireNoError(s.linkDevice("desktop").Close())
		}
		s.updateLeaves(s.colleague, 46)
		s.updateLeaves(phone, 1)
		s.verifyDelivery(s.colleague, s.laptop)
	}
	missedCount := dayCount * len(s.groups)
	s.addGroups(2)
	s.stealLaptop()

	tablet = s.openDevice("tablet", tablet.Config.Store, checkTablet)
	s.revokeConcurrently(tablet, phone)
	for remainingCount := missedCount + len(s.control.Groups); remainingCount > 0; {
		switch event, err := tablet.Receive(s.ctx); {
		case err != nil || event.Kind == engine.EventGap:
			t.Fatalf("event is %+v, %v, expected %d more messages", event, err, remainingCount)
		case event.Kind == engine.EventMessage:
			remainingCount--
		}
	}
	s.verifyConvergence(tablet, phone)
}

func TestLinkingCommitsOnlyWhereTheNewDeviceSends(t *testing.T) {
	s := newScenario(t, &localcluster.Options{})
	groupCount := selectSize(3000, 100)
	s.requireNoError(s.laptop.UploadKeyPackages(s.ctx, groupCount))
	s.createGroups(groupCount)
	epochsBefore := s.sumEpochs()
	phone := s.linkDevice("phone")
	s.verifyDelivery(s.colleague, phone)
	s.requireSuccess(phone.Send(s.ctx, s.groups[0], []byte("text")))
	if commitCount := s.sumEpochs() - epochsBefore; commitCount != 1 {
		t.Fatalf("linking and one message took %d commits, expected 1", commitCount)
	}
	s.waitForAgreement(s.laptop, phone)
}
