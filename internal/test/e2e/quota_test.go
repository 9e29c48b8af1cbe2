package e2e

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
)

func withQuotas(quotas node.QuotaConfig) *localcluster.Options {
	return &localcluster.Options{Configure: func(config *node.Config) { config.Quotas = quotas }}
}

func setQuota(ctx context.Context, local *localcluster.Cluster, request *servicepb.SetQuotaRequest) error {
	return node.RunAsOperator(ctx, local.Nodes()[0].ConfigPath, func(client *cluster.Node) error {
		router := client.Router()
		_, err := servicepb.SetQuota.Call(ctx, router, servicepb.LocateAccount(router.Layout(), request.User), request)
		return err
	})
}

// sendUntilQuota sends maximal messages to groups in turn until the byte quota stops one.
func sendUntilQuota(
	ctx context.Context, sender *fixture.Device, groups []engine.GroupID, maxBytes int,
) (sentBytes int, err error) {
	message := make([]byte, engine.MaxPlaintextBytes)
	for index := 0; sentBytes <= maxBytes && ctx.Err() == nil; index++ {
		sendCtx, cancel := context.WithTimeout(ctx, time.Second)
		_, err := sender.Send(sendCtx, groups[index%len(groups)], message)
		cancel()
		if err == nil {
			sentBytes += len(message)
		} else if errors.Is(err, engine.ErrQuotaExceeded) {
			break
		}
	}
	return sentBytes, ctx.Err()
}

func TestByteQuotaStopsAFloodButNotARevocation(t *testing.T) {
	const quotaBytes, maxBytes = 4 << 20, 16 << 20
	s := newScenario(t, withQuotas(node.QuotaConfig{BytesPerDay: quotaBytes}))
	phone := s.linkDevice("phone")
	s.createGroups(2)
	for _, flooder := range []*fixture.Device{s.laptop, s.colleague} {
		group, err := flooder.CreateGroup(s.ctx)
		s.requireNoError(err)
		sentBytes, err := sendUntilQuota(s.ctx, flooder, []engine.GroupID{group}, maxBytes)
		s.requireNoError(err)
		if sentBytes < quotaBytes || sentBytes > maxBytes {
			t.Fatalf("the service stored %d bytes, expected %d to %d", sentBytes, quotaBytes, maxBytes)
		}
	}
	_, err := s.colleague.Send(s.ctx, s.groups[0], nil)
	s.requireErrorIs(err, engine.ErrQuotaExceeded)
	_, err = s.colleague.RemoveMembers(s.ctx, s.groups[0], phone.User())
	s.requireErrorIs(err, engine.ErrQuotaExceeded)
	s.requireNoError(setQuota(s.ctx, s.Cluster, &servicepb.SetQuotaRequest{User: s.colleague.User(), BytesPerDay: new(uint64(1 << 30))}))
	s.waitUntil("the gateway has charged the excess to the new quota", func() bool {
		_, err := s.colleague.UpdateLeaf(s.ctx, s.groups[0])
		return !errors.Is(err, engine.ErrQuotaExceeded)
	})
	s.stealLaptop()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.verifyRevocation(phone)
}

func TestMembershipQuotaCoversLastResortKeyPackagesAndRestarts(t *testing.T) {
	s := newScenario(t, withQuotas(node.QuotaConfig{MembershipsPerDay: 60}))
	phone := s.linkDevice("phone")
	s.createGroups(1)
	_, users := s.enrolUsers(8) // They have only last-resort KeyPackages.
	var group engine.GroupID
	for range 2 {
		var err error
		group, err = s.laptop.CreateGroupWith(s.ctx, users...)
		s.requireNoError(err)
	}
	s.reconfigureNodes(func(*node.Config) {})
	_, err := phone.CreateGroup(s.ctx)
	s.requireErrorIs(err, engine.ErrQuotaExceeded)
	_, err = s.laptop.AddMembers(s.ctx, s.groups[0], users[:5]...)
	s.requireErrorIs(err, engine.ErrQuotaExceeded)
	s.requireSuccess(s.laptop.AddMembers(s.ctx, s.groups[0], users[:4]...))

	// Replacements, resyncs and refreshes create no membership.
	s.requireSuccess(phone.ReplaceMembers(s.ctx, group, users...))
	s.requireNoError(phone.ResyncGroup(s.ctx, group))
	s.stealLaptop()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.verifyRevocation(phone)
}

func TestThiefReplacesFewLeavesAndOwnerAnyNumber(t *testing.T) {
	const membershipsPerDay, allowedGroupCount = 1, 2
	s := newScenario(t, nil)
	phone := s.linkDevice("phone")
	_, users := s.enrolUsers(4)
	groups := make([]engine.GroupID, 5)
	for index := range groups {
		var err error
		groups[index], err = s.laptop.CreateGroupWith(s.ctx, users...)
		s.requireNoError(err)
	}
	s.requireNoError(setQuota(s.ctx, s.Cluster, &servicepb.SetQuotaRequest{
		User: phone.User(), MembershipsPerDay: new(uint64(membershipsPerDay)),
	}))
	for _, group := range groups[:allowedGroupCount] {
		s.requireSuccess(s.laptop.ReplaceMembers(s.ctx, group, users...))
	}
	_, err := s.laptop.ReplaceMembers(s.ctx, groups[2], users...)
	s.requireErrorIs(err, engine.ErrQuotaExceeded)
	s.requireSuccess(s.laptop.RemoveMembers(s.ctx, groups[3], users...))
	_, err = s.laptop.AddMembers(s.ctx, groups[3], users...)
	s.requireErrorIs(err, engine.ErrQuotaExceeded)

	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireNoError(phone.Sync(s.ctx))
	s.requireSuccess(phone.AddMembers(s.ctx, groups[3], users...))
	for _, group := range groups {
		s.requireSuccess(phone.ReplaceMembers(s.ctx, group, users...))
	}
}

func TestLeavesOfTheLongestUserNameFitTheirLimit(t *testing.T) {
	s := newScenario(t, nil)
	s.user += strings.Repeat("x", credential.MaxUserLength-len(s.user))
	s.laptop = s.startDevice(engine.Enrol, s.user, "laptop", nil)
	phone := s.linkDevice("phone")
	_, users := s.enrolUsers(8) // A commit for this many has a binding in its leaf.
	s.createGroups(1, users...)
	s.requireSuccess(phone.UpdateLeaf(s.ctx, s.groups[0]))
	s.requireNoError(phone.ResyncGroup(s.ctx, s.groups[0]))
	s.stealLaptop()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.verifyRevocation(phone)
}
