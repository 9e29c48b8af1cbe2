package e2e

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/sibling"
	"korvel.example/korvel/internal/sim/stolen"
	"korvel.example/korvel/internal/sim/workload"
)

// floodPopulation is a user with a laptop and a closed phone, and colleagues who are all offline.
type floodPopulation struct {
	*fixture.Fixture
	b           *testing.B
	laptop      *fixture.Device
	phone       sibling.Config
	keyPackages []*engine.KeyPackage
	groups      []engine.GroupID
	sizes       []int
	flood       flood
	// replacements holds, for each colleague, one single-use KeyPackage for each of the colleague's groups.
	replacements []chan *engine.KeyPackage
}

func (p *floodPopulation) requireNoError(err error) {
	p.b.Helper()
	if err != nil {
		p.b.Fatal(err)
	}
}

// flood is one way to spend the quotas.
type flood struct {
	name string
	// groupSize is that of the groups that the thief creates. With 0 it creates none.
	groupSize int
	// replacesLeaves: the thief gives the other members of the user's groups new leaves, until the quota is spent.
	replacesLeaves bool
	// hijacksLeaves: the thief then commits a leaf that the phone cannot derive, and with isPadded fills it and
	// the GroupInfo to their limits. With isPhoneDesynchronized the phone has applied those commits.
	hijacksLeaves, isPadded, isPhoneDesynchronized bool
	// resyncs: an external commit precedes the backlog, so the phone cannot skip it.
	resyncs bool
	// computeBacklog, if set, returns the number of bytes that the thief sends to one of the user's groups.
	computeBacklog func(memberCount int) int
}

// computeLargeBacklog spreads most of the byte quota over 3,000 groups.
func computeLargeBacklog(int) int { return 160 << 10 }

// computeConflictBacklog stays just below the size up to which a conflict carries the backlog.
func computeConflictBacklog(memberCount int) int { return 28<<10 + 256*memberCount }

// computeBacklogAfterResync leaves room in the conflict for the commit.
func computeBacklogAfterResync(memberCount int) int {
	return computeConflictBacklog(memberCount) - 90*memberCount
}

// computeReplayedBacklog stays just below the size from which the phone resyncs instead of downloading it.
func computeReplayedBacklog(memberCount int) int { return 1500 + 49*memberCount }

var floods = []flood{
	{name: "none"},
	{name: "large_backlog_size_1", groupSize: 1, computeBacklog: computeLargeBacklog},
	{name: "large_backlog_size_20", groupSize: 20, computeBacklog: computeLargeBacklog},
	{name: "large_backlog_size_2000", groupSize: 2000, computeBacklog: computeLargeBacklog},
	{name: "replayed_backlog", groupSize: 20, computeBacklog: computeReplayedBacklog},
	{name: "conflict_backlog", groupSize: 20, computeBacklog: computeConflictBacklog},
	{name: "resync_and_backlog", groupSize: 20, resyncs: true, computeBacklog: computeBacklogAfterResync},
	{name: "tree_sized_backlog", groupSize: 20, computeBacklog: func(memberCount int) int { return 390 * memberCount }},
	{name: "hijacked_leaves", groupSize: 20, hijacksLeaves: true, isPhoneDesynchronized: true},
	{name: "replaced_leaves", groupSize: 500, replacesLeaves: true},
	{name: "padded_leaves", groupSize: 1, hijacksLeaves: true, isPadded: true},
	{name: "replaced_and_padded", groupSize: 20, replacesLeaves: true, hijacksLeaves: true, isPadded: true},
}

// floodedUser describes the owner's groups before the flood.
type floodedUser struct {
	name       string
	groupCount int
	// hasLargeGroups selects the sizes of drawGroupSize instead of those of workloads/phones.toml.
	hasLargeGroups bool
	// onlinePercent is the share of the colleagues' devices that stay connected.
	onlinePercent int
}

var floodedUsers = []floodedUser{
	{name: "groups=150", groupCount: 150},
	{name: "groups=3000", groupCount: 3000},
	{name: "large=300", groupCount: 300, hasLargeGroups: true},
	{name: "large=3000", groupCount: 3000, hasLargeGroups: true},
	{name: "large=3000,online=30", groupCount: 3000, hasLargeGroups: true, onlinePercent: 30},
}

// isColleagueOnline spreads the online colleagues evenly over the indexes.
func (u floodedUser) isColleagueOnline(index int) bool {
	return (index+1)*u.onlinePercent/100 > index*u.onlinePercent/100
}

// BenchmarkRevocationAfterFlood times P3 on a phone after a thief has had a full quota and a day's refill.
// Run it with -benchtime 1x.
func BenchmarkRevocationAfterFlood(b *testing.B) {
	for _, user := range floodedUsers {
		for _, flood := range floods {
			b.Run(user.name+"/"+flood.name, func(b *testing.B) {
				p := buildFloodPopulation(b, user, flood)
				p.runFlood()
				p.timeRevocation()
			})
		}
	}
}

// drawGroupSize draws from the sizes of workloads/phones.toml in proportion to size. The mean is about 190.
func drawGroupSize(random *rand.Rand) int {
	percentile := random.IntN(100)
	for _, class := range []struct{ percent, low, high float64 }{
		{11, 2, 3}, {14, 3, 11}, {31, 11, 61}, {33, 61, 401}, {11, 401, 2001},
	} {
		if percentile -= int(class.percent); percentile < 0 {
			return int(class.low * math.Pow(class.high/class.low, random.Float64()))
		}
	}
	panic("the percentages sum to less than 100")
}

// listGroupSizes returns the member count of each group of user.
func (p *floodPopulation) listGroupSizes(user floodedUser) (sizes []int) {
	groupCount := user.groupCount
	if user.hasLargeGroups {
		for index := range uint64(groupCount) {
			sizes = append(sizes, drawGroupSize(rand.New(rand.NewPCG(1, index))))
		}
		return sizes
	}
	phones, err := workload.Load("../../../workloads/phones.toml")
	p.requireNoError(err)
	planned := plan.New(phones)
	planned.BuildGroups(planned.Organizations[0])
	index := slices.IndexFunc(planned.Revocations, func(revocation plan.Revocation) bool { return revocation.GroupCount == groupCount })
	for _, id := range planned.Revocations[index].Groups {
		sizes = append(sizes, len(planned.FindGroup(uint64(id)).Members))
	}
	return sizes
}

func buildFloodPopulation(b *testing.B, user floodedUser, flood flood) *floodPopulation {
	ctx, groupCount := b.Context(), user.groupCount
	started, err := fixture.Start(ctx, localcluster.Options{})
	p := &floodPopulation{Fixture: started, b: b, flood: flood}
	p.requireNoError(err)
	b.Cleanup(func() { p.requireNoError(p.Close()) })
	template := p.BuildConfig("", "laptop")
	template.Store, template.Shared, template.KeyPackageCount = nil, engine.NewShared(1<<14), -1
	enrolUser := func(user string) (*fixture.Device, error) {
		config := template
		config.User, config.SignIn = user, p.Cluster.SignIn(user)
		return p.StartDevice(ctx, engine.Enrol, config)
	}
	creator, err := enrolUser("creator")
	p.requireNoError(err)
	p.laptop, err = enrolUser("owner")
	p.requireNoError(err)
	sizes := p.listGroupSizes(user)
	p.keyPackages = make([]*engine.KeyPackage, slices.Max(sizes))
	p.sizes, p.replacements = sizes, make([]chan *engine.KeyPackage, len(p.keyPackages))
	p.requireNoError(fixture.RunParallel(ctx, len(p.keyPackages), func(ctx context.Context, index int) error {
		colleague, err := enrolUser(fmt.Sprint("colleague-", index))
		if err != nil {
			return err
		}
		p.keyPackages[index], err = creator.ClaimKeyPackage(ctx, colleague.User())
		if err == nil && flood.replacesLeaves {
			err = p.claimReplacements(ctx, colleague, index)
		}
		if user.isColleagueOnline(index) {
			return err
		}
		return errors.Join(err, colleague.Close())
	}))

	p.phone = sibling.Config{
		Profile: p.Cluster.Profile(), User: "owner", StorePath: filepath.Join(b.TempDir(), "phone"), StoreKey: make([]byte, 32),
		StolenDevices: []engine.ID{p.laptop.ID()},
		CoreCount:     2, RoundTrip: 120 * time.Millisecond, MbitPerSecond: 8, IsPortable: true,
	}
	disk, err := store.OpenSQLite(p.phone.StorePath, p.phone.StoreKey)
	p.requireNoError(err)
	config := p.BuildConfig("owner", "phone")
	config.Store = disk
	phone, err := p.StartDevice(ctx, p.laptop.LinkSibling, config)
	p.requireNoError(err)
	p.groups = make([]engine.GroupID, groupCount)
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
	creator *fixture.Device, colleagueCount int, others ...*engine.KeyPackage,
) (engine.GroupID, error) {
	group, err := creator.CreateGroup(p.b.Context())
	if added := append(others, p.keyPackages[:colleagueCount]...); err == nil && len(added) > 0 {
		_, err = creator.Commit(p.b.Context(), group, engine.Change{Add: added})
	}
	return group, err
}

func (p *floodPopulation) claimReplacements(ctx context.Context, colleague *fixture.Device, index int) error {
	count := len(slices.DeleteFunc(slices.Clone(p.sizes), func(size int) bool { return size-2 <= index }))
	p.replacements[index] = make(chan *engine.KeyPackage, count)
	if err := colleague.UploadKeyPackages(ctx, count); err != nil {
		return err
	}
	return fixture.RunParallel(ctx, count, func(ctx context.Context, _ int) error {
		keyPackage, err := p.laptop.ClaimKeyPackage(ctx, colleague.User())
		p.replacements[index] <- keyPackage
		return err
	})
}

func (p *floodPopulation) runFlood() {
	ctx := p.b.Context()
	p.requireNoError(setQuota(ctx, p.Cluster, &servicepb.SetQuotaRequest{
		User: "owner", BytesPerDay: new(uint64(2 * account.DefaultBytesPerDay)),
		MembershipsPerDay: new(uint64(2 * account.DefaultMembershipsPerDay)),
	}))
	var createdCount atomic.Int64
	for groupSize := min(p.flood.groupSize, len(p.keyPackages)); groupSize > 0; groupSize /= 2 {
		p.requireNoError(fixture.RunParallel(ctx, max(1, 32/groupSize), func(context.Context, int) error {
			for ; ; createdCount.Add(1) {
				if _, err := p.createGroup(p.laptop, groupSize-1); errors.Is(err, engine.ErrQuotaExceeded) {
					return nil
				} else if err != nil {
					return err
				}
			}
		}))
	}
	p.b.Logf("the thief created %d groups", createdCount.Load())
	p.requireNoError(fixture.RunParallel(ctx, len(p.groups), p.floodGroup))
	if p.flood.hijacksLeaves {
		p.hijackLeaves()
	}
	if p.flood.isPhoneDesynchronized {
		p.desynchronizePhone()
	}
}

func (p *floodPopulation) floodGroup(ctx context.Context, index int) error {
	if p.flood.replacesLeaves {
		var change engine.Change
		for _, keyPackages := range p.replacements[:p.sizes[index]-2] {
			keyPackage := <-keyPackages
			change.Add, change.Remove = append(change.Add, keyPackage), append(change.Remove, keyPackage.User)
		}
		if _, err := p.laptop.Commit(ctx, p.groups[index], change); !errors.Is(err, engine.ErrQuotaExceeded) {
			return err
		}
		return nil
	} else if p.flood.computeBacklog == nil {
		return nil
	}
	if p.flood.resyncs {
		if err := p.laptop.ResyncGroup(ctx, p.groups[index]); err != nil {
			return err
		}
	}
	for message := range slices.Chunk(make([]byte, p.flood.computeBacklog(p.sizes[index])), engine.MaxPlaintextBytes) {
		if _, err := p.laptop.Send(ctx, p.groups[index], message); err != nil {
			return err
		}
	}
	return nil
}

func (p *floodPopulation) hijackLeaves() {
	ctx := p.b.Context()
	secrets, err := p.laptop.ExportSecrets()
	p.requireNoError(errors.Join(err, p.laptop.Close()))
	config := stolen.Config{Secrets: secrets, Caller: p.OpenSession("owner", secrets.DeviceKey), GroupPercent: 100}
	if p.flood.isPadded {
		config.LeafPaddingBytes, config.InfoPaddingBytes = 590, 200
	}
	thief, err := stolen.Load(config)
	p.requireNoError(err)
	outcome, err := thief.Perform(ctx, stolen.ActionHijackLeaf)
	if err != nil || outcome.AcceptedCount < len(p.groups) {
		p.b.Fatalf("hijacked %d groups with error %v, expected at least %d", outcome.AcceptedCount, err, len(p.groups))
	}
}

// desynchronizePhone stops the phone after it has lost its state in every group, and before it has resynced any.
func (p *floodPopulation) desynchronizePhone() {
	ctx := p.b.Context()
	disk, err := store.OpenSQLite(p.phone.StorePath, p.phone.StoreKey)
	p.requireNoError(err)
	config := p.BuildConfig("owner", "phone")
	config.Store, config.Hooks.DisableRefresh = disk, true
	phone, err := p.StartDevice(ctx, openStoredDevice, config)
	p.requireNoError(err)
	for _, group := range p.groups {
		for state, err := phone.GetGroup(group); !state.NeedsResync; state, err = phone.GetGroup(group) {
			p.requireNoError(err)
			time.Sleep(10 * time.Millisecond)
		}
	}
	p.requireNoError(errors.Join(phone.Close(), disk.Close()))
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
