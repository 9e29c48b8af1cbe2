package e2e

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/account"
	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
	"korvel.example/korvel/internal/localcluster"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/sibling"
	"korvel.example/korvel/internal/sim/workload"
)

// floodPopulation is a user with a laptop and a closed phone, and colleagues who are all offline.
type floodPopulation struct {
	*fixture.Fixture
	b           *testing.B
	laptop      *fixture.Device
	phone       sibling.Config
	keyPackages []*deviceengine.KeyPackage
	groups      []deviceengine.GroupID
}

func (p *floodPopulation) requireNoError(err error) {
	p.b.Helper()
	if err != nil {
		p.b.Fatal(err)
	}
}

// BenchmarkRevocationAfterFlood times P3 on a phone after a thief has spent a full quota and a day's refill.
// No other member is online to commit for the phone. Run it with -benchtime 1x.
func BenchmarkRevocationAfterFlood(b *testing.B) {
	for _, groupCount := range []int{150, 3000} {
		// With a size of 0 the thief does nothing.
		for _, floodSize := range []int{0, 1, 20, 500, 2000} {
			b.Run(fmt.Sprintf("groups=%d/flood_size=%d", groupCount, floodSize), func(b *testing.B) {
				p := buildFloodPopulation(b, groupCount)
				if floodSize > 0 {
					p.exhaustQuotas(floodSize)
				}
				p.timeRevocation()
			})
		}
	}
}

// listGroupSizes returns those of a revoked user with groupCount groups in workloads/phones.toml.
func (p *floodPopulation) listGroupSizes(groupCount int) (sizes []int) {
	phones, err := workload.Load("../../workloads/phones.toml")
	p.requireNoError(err)
	planned := plan.New(phones)
	planned.BuildGroups(planned.Organizations[0])
	index := slices.IndexFunc(planned.Revocations, func(revocation plan.Revocation) bool { return revocation.GroupCount == groupCount })
	for _, id := range planned.Revocations[index].Groups {
		sizes = append(sizes, len(planned.FindGroup(uint64(id)).Members))
	}
	return sizes
}

func buildFloodPopulation(b *testing.B, groupCount int) *floodPopulation {
	ctx := b.Context()
	started, err := fixture.Start(ctx, localcluster.Options{})
	p := &floodPopulation{Fixture: started, b: b}
	p.requireNoError(err)
	b.Cleanup(func() { p.requireNoError(p.Close()) })
	template := p.BuildConfig("", "laptop")
	template.Store, template.Shared, template.KeyPackageCount = nil, deviceengine.NewShared(1<<14), -1
	enrolUser := func(user string) (*fixture.Device, error) {
		config := template
		config.User, config.SignIn = user, p.Cluster.SignIn(user)
		return p.StartDevice(ctx, deviceengine.Enrol, config)
	}
	creator, err := enrolUser("creator")
	p.requireNoError(err)
	p.laptop, err = enrolUser("owner")
	p.requireNoError(err)
	sizes := p.listGroupSizes(groupCount)
	p.keyPackages = make([]*deviceengine.KeyPackage, slices.Max(sizes))
	p.requireNoError(fixture.RunParallel(ctx, len(p.keyPackages), func(ctx context.Context, index int) error {
		colleague, err := enrolUser(fmt.Sprint("colleague-", index))
		if err != nil {
			return err
		}
		p.keyPackages[index], err = creator.ClaimKeyPackage(ctx, colleague.User())
		return errors.Join(err, colleague.Close())
	}))

	p.phone = sibling.Config{
		Profile: p.Cluster.Profile(), User: "owner", StorePath: filepath.Join(b.TempDir(), "phone"), StoreKey: make([]byte, 32),
		StolenDevices: []deviceengine.ID{p.laptop.ID()},
		CoreCount:     2, RoundTrip: 120 * time.Millisecond, MbitPerSecond: 8, IsPortable: true,
	}
	disk, err := store.OpenSQLite(p.phone.StorePath, p.phone.StoreKey)
	p.requireNoError(err)
	config := p.BuildConfig("owner", "phone")
	config.Store = disk
	phone, err := p.StartDevice(ctx, p.laptop.LinkSibling, config)
	p.requireNoError(err)
	p.groups = make([]deviceengine.GroupID, groupCount)
	p.requireNoError(fixture.RunParallel(ctx, groupCount, func(ctx context.Context, index int) error {
		owner, err := creator.ClaimKeyPackage(ctx, "owner")
		if err == nil {
			p.groups[index], err = p.createGroup(creator, sizes[index]-2, owner)
		}
		if err != nil {
			return err
		}
		return phone.SyncGroup(ctx, p.groups[index])
	}))
	p.requireNoError(errors.Join(phone.Sync(ctx), phone.Close(), disk.Close(), creator.Close(), p.laptop.Sync(ctx)))
	return p
}

func (p *floodPopulation) createGroup(
	creator *fixture.Device, colleagueCount int, others ...*deviceengine.KeyPackage,
) (deviceengine.GroupID, error) {
	group, err := creator.CreateGroup(p.b.Context())
	if added := append(others, p.keyPackages[:colleagueCount]...); err == nil && len(added) > 0 {
		_, err = creator.Commit(p.b.Context(), group, deviceengine.Change{Add: added})
	}
	return group, err
}

// exhaustQuotas creates groups of groupSize members, and then gives as many groups as it can a backlog.
func (p *floodPopulation) exhaustQuotas(groupSize int) {
	ctx := p.b.Context()
	p.requireNoError(setQuota(ctx, p.Cluster, &servicepb.SetQuotaRequest{
		User: "owner", BytesPerDay: new(uint64(2 * account.DefaultBytesPerDay)),
		MembershipsPerDay: new(uint64(2 * account.DefaultMembershipsPerDay)),
	}))
	var createdCount atomic.Int64
	for ; groupSize > 0; groupSize /= 2 {
		p.requireNoError(fixture.RunParallel(ctx, max(1, 32/groupSize), func(context.Context, int) error {
			for ; ; createdCount.Add(1) {
				if _, err := p.createGroup(p.laptop, groupSize-1); errors.Is(err, deviceengine.ErrQuotaExceeded) {
					return nil
				} else if err != nil {
					return err
				}
			}
		}))
	}
	sentBytes, err := sendUntilQuota(ctx, p.laptop, p.groups, math.MaxInt)
	p.requireNoError(err)
	p.b.Logf("the thief created %d groups and sent %d MiB", createdCount.Load(), sentBytes>>20)
}

func (p *floodPopulation) timeRevocation() {
	p.requireNoError(p.laptop.Close())
	done, reportDone := context.WithCancel(p.b.Context())
	defer reportDone()
	p.b.ResetTimer()
	phone, err := sibling.Start(p.b.Context(), p.phone, os.Stderr, discardingSink{}, func(status sibling.Status) {
		if status.Revocation.Done {
			reportDone()
		}
	})
	p.requireNoError(err)
	p.requireNoError(phone.RevokeDevice(p.b.Context(), p.laptop.ID()))
	<-done.Done()
	p.b.StopTimer()
	_, err = phone.Stop()
	p.requireNoError(err)
}

type discardingSink struct{}

func (discardingSink) RecordAttempt(*history.Attempt)         {}
func (discardingSink) RecordGenerations(*history.Generations) {}
func (discardingSink) RecordView(history.View)                {}
func (discardingSink) RecordEvent(observe.Event)              {}
