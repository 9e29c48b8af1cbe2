package engine_test

import (
	"context"
	"crypto/rand"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/sim/fixture"
)

// stateReadCounter counts the reads of groups' states.
type stateReadCounter struct {
	store.Store
	readCount atomic.Int64
}

func (s *stateReadCounter) Get(key string) ([]byte, error) {
	if strings.HasPrefix(key, "state/") {
		s.readCount.Add(1)
	}
	return s.Store.Get(key)
}

func TestGroupSummariesFollowTheMembers(t *testing.T) {
	h := newHarness(t)
	disk := &stateReadCounter{Store: store.NewMemory()}
	stored, storeless := h.enrolUser(withStore(disk)), h.enrolUser(func(config *engine.Config) { config.Store = nil })
	group, users := h.createGroup(stored, storeless), []string{stored.User(), storeless.User()}
	requireSummary := func(d *fixture.Device) {
		t.Helper()
		summaries, err := d.ListGroupSummaries()
		if err != nil || len(summaries) != 1 || summaries[0].ID != group || summaries[0].MemberCount != len(users) ||
			!slices.Equal(summaries[0].SomeMembers, users[:min(5, len(users))]) {
			t.Fatalf("the summaries are %+v with error %v, expected one of %q", summaries, err, users)
		}
	}
	requireSummaries := func() {
		t.Helper()
		for _, d := range []*fixture.Device{stored, storeless} {
			h.requireNoError(d.SyncGroup(h.ctx, group))
			requireSummary(d)
		}
	}
	requireSummaries()
	for range 4 {
		users = append(users, h.enrolUser().User())
		h.requireSuccess(stored.AddMembers(h.ctx, group, users[len(users)-1]))
		requireSummaries()
	}
	// One commit replaces a member, and keeps the count.
	newcomer := h.enrolUser().User()
	keyPackage, err := storeless.ClaimKeyPackage(h.ctx, newcomer)
	h.requireNoError(err)
	h.requireSuccess(storeless.Commit(h.ctx, group, engine.Change{Add: []*engine.KeyPackage{keyPackage}, Remove: users[2:3]}))
	users[2] = newcomer
	requireSummaries()

	stored = h.reopenDevice(stored, disk)
	stored.Disconnect()
	disk.readCount.Store(0)
	requireSummary(stored)
	if count := disk.readCount.Load(); count > 0 {
		t.Errorf("the summary has read %d states, expected none", count)
	}
}

// The device has just opened its SQLite store. The benchmark also reports the first call, and one of GetSafetyNumber.
func BenchmarkListGroupSummaries(b *testing.B) {
	const groupCount = 3000
	f, ctx := &fixture.Fixture{Cluster: cluster}, b.Context()
	defer f.CloseClients()
	config := f.BuildConfig(rand.Text(), "phone")
	config.Store = grouptest.Must(store.OpenSQLite(filepath.Join(b.TempDir(), "store"), make([]byte, store.KeyBytes)))
	defer config.Store.Close()
	phone := grouptest.Must(f.StartDevice(ctx, engine.Enrol, config))
	var colleagues []string
	for range 20 {
		colleague := grouptest.Must(f.StartDevice(ctx, engine.Enrol, f.BuildConfig(rand.Text(), "desktop")))
		colleagues = append(colleagues, colleague.User())
		grouptest.Must(0, colleague.Close())
	}
	grouptest.Must(0, fixture.RunParallel(ctx, groupCount, func(ctx context.Context, index int) error {
		return getError(phone.CreateGroupWith(ctx, colleagues[index%len(colleagues)]))
	}))
	grouptest.Must(0, phone.Close())
	reopened := grouptest.Must(engine.Open(config))
	defer reopened.Close()
	reopened.Disconnect()
	listSummaries := func() {
		if summaries := grouptest.Must(reopened.ListGroupSummaries()); len(summaries) != groupCount || len(summaries[0].SomeMembers) != 2 {
			b.Fatalf("there are %d summaries, expected %d with two members each", len(summaries), groupCount)
		}
	}
	start := time.Now()
	listSummaries()
	firstCallTime := time.Since(start)
	for b.Loop() {
		listSummaries()
	}
	b.ReportMetric(firstCallTime.Seconds()*1000, "first-call-ms")
	start = time.Now()
	grouptest.Must(reopened.GetSafetyNumber(ctx, colleagues[0]))
	b.ReportMetric(time.Since(start).Seconds()*1000, "safety-number-ms")
}
