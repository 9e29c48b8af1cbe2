package simcluster

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const bulkGroupCount, bulkRoundTrip = 300, 200 * time.Millisecond

// bulkAccount is a user in bulkGroupCount groups with the observer. Its laptop is offline.
type bulkAccount struct {
	*busyGroup
	phone, laptop *fixture.Device
	groups        []engine.GroupID
	// receivedBytes counts the downloads of all its devices.
	receivedBytes atomic.Int64
}

// bulkCost is that of one operation for all groups.
type bulkCost struct {
	BytesPerGroup, RoundTripCount int
}

type countingConnection struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(count))
	return count, err
}

func (a *bulkAccount) buildConfig(name string) engine.Config {
	host := a.simulation.StartPhone(bulkRoundTrip, 0)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := host.DialContext(ctx, network, address)
		return countingConnection{connection, &a.receivedBytes}, err
	}
	config := engine.Config{
		User: "owner", Name: name, SignIn: a.Cluster.SignIn("owner"), SelfUpdateInterval: -1,
		Client: a.Dial(transport.Config{DialContext: dial}),
	}
	config.Hooks.DisableHedging = true
	return config
}

func startBulkAccount(t *testing.T, directory string) *bulkAccount {
	a, ctx := &bulkAccount{busyGroup: startBusyGroup(t, directory), groups: make([]engine.GroupID, bulkGroupCount)}, t.Context()
	var err error
	a.phone, err = a.StartDevice(ctx, engine.Enrol, a.buildConfig("phone"))
	requireSuccess(t, err)
	a.laptop, err = a.StartDevice(ctx, a.phone.LinkSibling, a.buildConfig("laptop"))
	requireSuccess(t, err)
	requireSuccess(t, a.laptop.Close())
	requireSuccess(t, fixture.RunParallel(ctx, bulkGroupCount, func(ctx context.Context, index int) (err error) {
		a.groups[index], err = a.observer.CreateGroupWith(ctx, "owner")
		return err
	}))
	requireSuccess(t, a.phone.Sync(ctx))
	return a
}

func (a *bulkAccount) dialAdmin() (context.Context, korvelgrpc.AdminClient) {
	token, err := a.Cluster.SignIn(signin.DevelopmentAdministrator)(a.Context(), korvelv1.DirectNoncePrefix)
	requireSuccess(a.T, err)
	host := a.simulation.StartPhone(0, 0)
	channel, err := grpc.NewClient("passthrough:///"+a.Cluster.ClientAddresses()[0],
		grpc.WithTransportCredentials(credentials.NewTLS(a.Cluster.ClientTLSConfig())),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return host.DialContext(ctx, "tcp", address)
		}))
	requireSuccess(a.T, err)
	return metadata.AppendToOutgoingContext(a.Context(), "authorization", "Bearer "+token), korvelgrpc.NewAdminClient(channel)
}

func (a *bulkAccount) measureCost(operation func()) bulkCost {
	start, initialBytes := time.Now(), a.receivedBytes.Load()
	operation()
	return bulkCost{int(a.receivedBytes.Load()-initialBytes) / bulkGroupCount, int(time.Since(start) / bulkRoundTrip)}
}

func (a *bulkAccount) measureRecovery() bulkCost {
	recoverAccount := fixture.RecoverWithApproval(a.dialAdmin())
	requireSuccess(a.T, a.phone.Close())
	return a.measureCost(func() {
		_, err := a.StartDevice(a.Context(), recoverAccount, a.buildConfig("new"))
		requireSuccess(a.T, err)
	})
}

func (a *bulkAccount) measureRejoin() bulkCost {
	a.phone.Disconnect()
	adminContext, admin := a.dialAdmin()
	stolenID := a.laptop.ID()
	_, err := admin.RevokeDevice(adminContext, &korvelv1.RevokeDeviceRequest{User: "owner", DeviceKey: stolenID[:]})
	requireSuccess(a.T, err)
	probe, err := fixture.SendProbe(a.Context(), a.groups, a.observer)
	requireSuccess(a.T, err)
	return a.measureCost(func() {
		a.phone.Connect()
		requireSuccess(a.T, a.phone.ReceiveProbe(a.Context(), probe))
	})
}

func (a *bulkAccount) measureReplacements() bulkCost {
	return a.measureCost(func() {
		_, err := a.phone.Revoke(a.Context(), a.laptop.ID())
		requireSuccess(a.T, err)
		for !a.phone.AreGroupsUsable(1) {
			time.Sleep(bulkRoundTrip / 4)
		}
	})
}

func TestOperationsForAllGroupsDownloadLittle(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name    string
		measure func(*bulkAccount) bulkCost
		limit   bulkCost
	}{
		{"recovery", (*bulkAccount).measureRecovery, bulkCost{2400, 30}},
		{"rejoin", (*bulkAccount).measureRejoin, bulkCost{6400, 30}},
		{"replacements", (*bulkAccount).measureReplacements, bulkCost{1500, 10}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			cost := runInBubble(t, func(t *testing.T, directory string) bulkCost { return c.measure(startBulkAccount(t, directory)) })
			t.Logf("the cost is %+v", cost)
			if cost.BytesPerGroup > c.limit.BytesPerGroup || cost.RoundTripCount > c.limit.RoundTripCount {
				t.Errorf("the cost is %+v, expected at most %+v", cost, c.limit)
			}
		})
	}
}
