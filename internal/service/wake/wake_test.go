package wake_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/wake"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

const webhookPassword = "webhook-password"

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	os.Exit(m.Run())
}

// requireValue returns value, and fails the test by a panic if err is not nil.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// hookTest is a cluster and a webhook that refuses the first post for each user and reason.
type hookTest struct {
	*fixture.Fixture
	t       *testing.T
	ctx     context.Context
	wakes   chan wake.Wake
	refused sync.Map
	// While blocksOrdinaryPosts is set, only a post of revocations gets a response.
	blocksOrdinaryPosts atomic.Bool
	refusesAllPosts     atomic.Bool
}

func startHookTest(t *testing.T) *hookTest {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	h := &hookTest{t: t, ctx: ctx, wakes: make(chan wake.Wake, 1024)}
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	h.Fixture = requireValue(fixture.Start(ctx, localcluster.Options{Configure: func(config *node.Config) {
		config.Service.WakeWebhookURL = "http://korvel:" + webhookPassword + "@" + server.Listener.Addr().String()
		config.Service.WakeInterval.Duration = time.Second
		config.Service.SiblingTimeout.Duration = time.Second
	}}))
	t.Cleanup(func() {
		for _, n := range h.Cluster.Nodes() {
			if strings.Contains(string(requireValue(os.ReadFile(n.LogPath))), webhookPassword) {
				t.Errorf("node %d logged the webhook's password", n.ID)
			}
		}
		if err := h.Close(); err != nil {
			t.Error(err)
		}
	})
	return h
}

func (h *hookTest) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body struct{ Wakes []wake.Wake }
	if _, password, _ := r.BasicAuth(); password != webhookPassword || json.NewDecoder(r.Body).Decode(&body) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	if _, wasRefused := h.refused.LoadOrStore(body.Wakes[0].User+body.Wakes[0].Reasons[0], true); !wasRefused || h.refusesAllPosts.Load() {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	for _, received := range body.Wakes {
		h.wakes <- received
	}
	if h.blocksOrdinaryPosts.Load() && body.Wakes[0].Reasons[0] != "revocation" {
		<-h.ctx.Done()
	}
}

// waitForWake returns the next wake of user that has reason, and the wakes before it.
func (h *hookTest) waitForWake(user, reason string) (found wake.Wake, skipped []wake.Wake) {
	h.t.Helper()
	for {
		select {
		case found = <-h.wakes:
			if found.User == user && slices.Contains(found.Reasons, reason) {
				return found, skipped
			}
			skipped = append(skipped, found)
		case <-h.ctx.Done():
			h.t.Fatalf("no wake of %q has reason %q: %v", user, reason, skipped)
		}
	}
}

// enrolWithSleepingPhone returns a connected laptop, which uploads 4 KeyPackages, and its sibling.
func (h *hookTest) enrolWithSleepingPhone(user string) (laptop, phone *fixture.Device) {
	laptopConfig, phoneConfig := h.BuildConfig(user, "laptop"), h.BuildConfig(user, "phone")
	laptopConfig.KeyPackageCount, phoneConfig.KeyPackageCount = 4, 4
	laptop = requireValue(h.StartDevice(h.ctx, engine.Enrol, laptopConfig))
	phone = requireValue(h.StartDevice(h.ctx, laptop.LinkSibling, phoneConfig))
	phone.Disconnect()
	return laptop, phone
}

func TestOrdinaryWorkWakesOnlySleepingDevices(t *testing.T) {
	tier.SkipIfShort(t)
	h := startHookTest(t)
	_, phone := h.enrolWithSleepingPhone("kofi")
	colleague, _ := h.enrolWithSleepingPhone("ama")
	group := requireValue(colleague.CreateGroup(h.ctx))
	for _, step := range []struct {
		reason string
		run    func()
	}{
		{"membership", func() { requireValue(colleague.AddMembers(h.ctx, group, "kofi")) }},
		{"message", func() { requireValue(colleague.Send(h.ctx, group, []byte("text"))) }},
		{"key_packages", func() { requireValue(colleague.ClaimKeyPackage(h.ctx, "kofi")) }},
	} {
		step.run()
		found, skipped := h.waitForWake("kofi", step.reason)
		if !slices.Equal(found.Devices, []string{phone.ID().String()}) {
			t.Errorf("wake is %v, expected only device %s", found, phone.ID())
		}
		checkNoWake(t, skipped, "ama", "message")
	}
}

func checkNoWake(t *testing.T, wakes []wake.Wake, user, reason string) {
	t.Helper()
	if slices.ContainsFunc(wakes, func(w wake.Wake) bool { return w.User == user && slices.Contains(w.Reasons, reason) }) {
		t.Errorf("%q was woken for reason %q: %v", user, reason, wakes)
	}
}

// revokeLaptop returns once the first wake of the revocation has arrived.
func (h *hookTest) revokeLaptop(user string) (laptop, phone *fixture.Device) {
	laptop, phone = h.enrolWithSleepingPhone(user)
	requireValue(laptop.CreateGroup(h.ctx))
	requireValue(laptop.Revoke(h.ctx, laptop.ID()))
	if found, _ := h.waitForWake(user, "revocation"); !slices.Equal(found.Devices, []string{phone.ID().String()}) {
		h.t.Errorf("wake is %v, expected only device %s", found, phone.ID())
	}
	return laptop, phone
}

func TestRevocationWakeRepeatsUntilDone(t *testing.T) {
	tier.SkipIfShort(t)
	h := startHookTest(t)
	laptop, phone := h.revokeLaptop("done")
	phone.Connect()
	requireValue(phone.WatchRevocation(h.ctx, laptop.ID(), nil))

	h.revokeLaptop("pending")
	_, skipped := h.waitForWake("pending", "revocation")
	checkNoWake(t, skipped, "done", "revocation")

	if err := requireValue(h.Cluster.FindAccountShard(h.ctx, "pending")).Leader.Kill(); err != nil {
		t.Fatal(err)
	}
	h.waitForWake("pending", "revocation")
}

func TestRevocationWakeOvertakesUnansweredPosts(t *testing.T) {
	tier.SkipIfShort(t)
	h := startHookTest(t)
	h.blocksOrdinaryPosts.Store(true)
	laptop, _ := h.enrolWithSleepingPhone("kofi")
	requireValue(laptop.CreateGroup(h.ctx))
	h.waitForWake("kofi", "membership")
	requireValue(laptop.Revoke(h.ctx, laptop.ID()))
	if found, _ := h.waitForWake("kofi", "revocation"); len(found.Reasons) != 1 {
		t.Errorf("wake is %v, expected no other reason than the revocation", found)
	}
}

func TestMessageWakesEvictedUser(t *testing.T) {
	tier.SkipIfShort(t)
	h := startHookTest(t)
	laptop, _ := h.enrolWithSleepingPhone("kofi")
	colleague, _ := h.enrolWithSleepingPhone("ama")
	group := requireValue(colleague.CreateGroupWith(h.ctx, "kofi"))
	requireValue(laptop.Revoke(h.ctx, laptop.ID()))
	// A message evicts Kofi once the group is sealed, which may happen after the first one.
	for requireValue(colleague.GetGroup(group)).MemberCount > 1 {
		requireValue(colleague.Send(h.ctx, group, []byte("text")))
		h.waitForWake("kofi", "message")
	}
}
