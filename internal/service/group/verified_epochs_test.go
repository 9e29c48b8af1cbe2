package group

import (
	"math/rand/v2"
	"slices"
	"testing"

	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// modelCommit is a commit and all devices that have reported it as verified.
type modelCommit struct {
	epoch, device       uint64
	hasPath, hasWelcome bool
	verifiers           []uint64
}

func TestCommitIsInDoubtOnceItsDeviceAndAllItsVerifiersAreRevoked(t *testing.T) {
	for seed := range uint64(1000) {
		random, group, member := rand.New(rand.NewPCG(seed, 0)), &groupState{}, &grouppb.Member{}
		activeDevices := []uint64{1, 2, 3}
		isActive := func(device uint64) bool { return slices.Contains(activeDevices, device) }
		var commits []*modelCommit
		for range 120 {
			index := random.IntN(len(activeDevices))
			switch device, choice := activeDevices[index], random.IntN(10); {
			case choice < 4:
				group.Epoch += 1 + random.Uint64N(2)
				commit := &modelCommit{epoch: group.Epoch, device: device, hasPath: choice > 0, hasWelcome: choice < 2}
				described := &grouppb.DeviceCommits{KeyDigest: device}
				if commit.hasPath {
					described.FirstPathEpoch, described.PathEpoch = commit.epoch, commit.epoch
				}
				if commit.hasWelcome {
					described.WelcomeEpochs = []uint64{commit.epoch}
				}
				addDeviceCommit(group, member, described)
				commits = append(commits, commit)
			case choice < 9:
				last := group.Epoch - min(group.Epoch, random.Uint64N(3))
				first := last - min(last, random.Uint64N(1<<random.IntN(8)))
				addVerifiedEpochs(member, &grouppb.VerifiedEpochs{KeyDigest: device, FirstEpoch: first, LastEpoch: last})
				for _, commit := range commits {
					if first <= commit.epoch && commit.epoch <= last {
						commit.verifiers = append(commit.verifiers, device)
					}
				}
			default:
				activeDevices[index] = slices.Max(activeDevices) + 1
				markRevokedCommits(group, member, func(keyDigest uint64) bool { return !isActive(keyDigest) })
				for _, commit := range commits {
					if !isActive(commit.device) {
						commit.requireDoubt(t, seed, group.RevokedCommits, slices.ContainsFunc(commit.verifiers, isActive))
					}
				}
			}
		}
	}
}

func (c *modelCommit) requireDoubt(t *testing.T, seed uint64, revoked *grouppb.DeviceCommits, isVerified bool) {
	follower := &grouppb.Member{Joins: []*grouppb.Join{{Kind: korvelv1.GetJoinResponse_CREATION}}, LastCommitEpoch: c.epoch}
	joiner := &grouppb.Member{Joins: []*grouppb.Join{{Kind: korvelv1.GetJoinResponse_WELCOME, Epoch: c.epoch}}}
	if c.hasPath && !isVerified && !mayBeDesynchronized(follower, revoked) || c.hasWelcome && !mayBeDesynchronized(joiner, revoked) {
		t.Fatalf("seed %d: revoked_commits is %v, expected it to cover %+v", seed, revoked, c)
	} else if count := len(revoked.GetWelcomeEpochs()); count > maxUnchainedWelcomeEpochs {
		t.Fatalf("seed %d: welcome_epochs has %d elements, expected at most %d", seed, count, maxUnchainedWelcomeEpochs)
	}
}

func TestOnlyACommitWithAPathEndsTheDoubtAboutAWelcome(t *testing.T) {
	group, revoked := &groupState{}, &grouppb.DeviceCommits{WelcomeEpochs: []uint64{1}}
	member := &grouppb.Member{Joins: []*grouppb.Join{{Kind: korvelv1.GetJoinResponse_WELCOME, Epoch: 1}}}
	for index, commit := range []*grouppb.DeviceCommits{{WelcomeEpochs: []uint64{2}}, {FirstPathEpoch: 3, PathEpoch: 3}} {
		group.Epoch = uint64(2 + index)
		addDeviceCommit(group, member, commit)
		if actual, expected := mayBeDesynchronized(member, revoked), commit.PathEpoch == 0; actual != expected {
			t.Errorf("after the commit %v, mayBeDesynchronized is %t, expected %t", commit, actual, expected)
		}
	}
}
