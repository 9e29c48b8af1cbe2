package runner

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/service/gateway/affinity"
	"korvel.example/korvel/internal/service/gateway/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// peakSessionFactor keeps the sessions of the run, which overlap while devices move, below the recorded peak.
	peakSessionFactor  = 1.25
	homeLookupsPerCore = 4
)

// usesHomes reports whether set-up starts each device at a home gateway, as in a cluster that has been running.
// See journal/peak.md.
func (w *worker) usesHomes() bool {
	hasOwnConnections := w.Workload.Population.DevicesPerConnection == 1
	return w.DerivesPopulation && hasOwnConnections && len(w.profile.Addresses) > affinity.HomeCount
}

// settleHomes shows the cluster each organization's share of the sessions, from which it assigns homes.
// A few devices open all of those sessions, so the gateways load few users while the assignment still changes.
// It also reserves the heap, in the time that the assignment needs to reach all gateways.
func (w *worker) settleHomes(ctx context.Context) error {
	if !w.usesHomes() {
		return runPhases(ctx, w.reserveHeap, w.waitForWorkers)
	}
	clients := make([]*transport.Client, len(w.profile.Addresses))
	for index, address := range w.profile.Addresses {
		clients[index] = w.dialClient([]string{address}, 0)
		defer clients[index].Close()
	}
	type plannedSession struct {
		client *transport.Client
		device *simulatedDevice
	}
	var sessions []plannedSession
	sessionsPerDevice := (session.MaxSessionsPerDevice - 1) * len(clients) // verifySample may have opened one.
	for _, organization := range w.organizations {
		devices := slices.DeleteFunc(w.listOnlineDevices(), func(d *simulatedDevice) bool {
			return w.plan.GetOrganization(d.user) != organization
		})
		for index := range int(peakSessionFactor * float64(len(devices))) {
			client := clients[(w.WorkerIndex+index)%len(clients)]
			sessions = append(sessions, plannedSession{client, devices[index/sessionsPerDevice]})
		}
	}
	err := runStep(ctx, w, "open peak sessions", syncTasksPerCore, sessions, func(ctx context.Context, s plannedSession) error {
		_, _, err := s.device.openBareSession(ctx, s.client)
		return err
	})
	if err == nil {
		_, err = w.waitForAllWorkers(ctx)
	}
	if err != nil {
		return err
	}
	settledTime := time.Now().Add(affinity.PropagationTime)
	err = w.reserveHeap(ctx)
	sleepUntil(ctx, settledTime)
	return err
}

// openBareSession authenticates as d and subscribes to no group. It returns the home addresses, which a node
// names only to the single session of a client with several addresses.
func (d *simulatedDevice) openBareSession(ctx context.Context, client *transport.Client) (*transport.Session, []string, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	homes := make(chan []string, 1)
	var first sync.Once
	opened := client.OpenSession(d.User(), d.PrivateKey(), transport.Handler{
		Connected: func(_ *korvelv1.Hello, response *korvelv1.AuthenticateResponse) {
			first.Do(func() { homes <- response.GetHomeAddresses() })
		},
		Ended: cancel,
	})
	select {
	case addresses := <-homes:
		return opened, addresses, nil
	case <-ctx.Done():
		return opened, nil, context.Cause(ctx)
	}
}

// findHomes returns the sorted indexes in profile.Addresses of the homes of each user of devices, which is
// ordered by user. A real device remembers one from its previous connection.
func (w *worker) findHomes(ctx context.Context, devices []*simulatedDevice) (map[int][]int, error) {
	if !w.usesHomes() {
		return nil, nil
	}
	devices = slices.CompactFunc(slices.Clone(devices), func(a, b *simulatedDevice) bool { return a.user == b.user })
	clients := make(chan *transport.Client, homeLookupsPerCore*runtime.GOMAXPROCS(0))
	for index := range cap(clients) {
		client := w.dialClient(w.profile.Addresses, w.WorkerIndex+index)
		defer client.Close()
		clients <- client
	}
	var mutex sync.Mutex
	homes := map[int][]int{}
	return homes, runStep(ctx, w, "find home gateways", homeLookupsPerCore, devices, func(ctx context.Context, d *simulatedDevice) error {
		client := <-clients
		opened, addresses, err := d.openBareSession(ctx, client)
		opened.Close()
		clients <- client
		mutex.Lock()
		defer mutex.Unlock()
		for index, address := range w.profile.Addresses {
			if slices.Contains(addresses, address) {
				homes[d.user] = append(homes[d.user], index)
			}
		}
		return err
	})
}
