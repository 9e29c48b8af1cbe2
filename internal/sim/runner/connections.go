package runner

import (
	"context"
	"runtime"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/sim/observe"
)

const (
	devicesPerConnection  = 64
	minConnectionsPerNode = 2
	// A node pushes each commit once to every connection that has a member, and the commits of set-up
	// are large. Set-up therefore uses only as many connections as it needs to read them in parallel.
	coresPerSetupConnection = 3
)

// dialClients spreads the connections of all workers evenly over the nodes.
func (w *worker) dialClients(count int) (clients []*transport.Client) {
	addresses := w.profile.Addresses
	for index := range count {
		clients = append(clients, w.dialClient(addresses, addresses[(w.WorkerIndex*count+index)%len(addresses)]))
	}
	return clients
}

func (w *worker) dialClient(addresses []string, preferredAddress string) *transport.Client {
	client := transport.Dial(transport.Config{Addresses: addresses, PreferredAddress: preferredAddress, TLS: w.tlsConfig, Observe: w.observeAttempt})
	w.allClients = append(w.allClients, client)
	return client
}

func (w *worker) observeAttempt(attempt transport.Attempt) {
	if len(attempt.DeviceKey) != len(device.ID{}) {
		return
	}
	if d, ok := w.devicesByID.Load(device.ID(attempt.DeviceKey)); ok {
		observe.RecordAttempt(d.(*simulatedDevice), attempt)
	}
}

func (w *worker) dialSetupClients() {
	w.setupClients = w.dialClients((runtime.GOMAXPROCS(0) + coresPerSetupConnection - 1) / coresPerSetupConnection)
	if len(w.revocations) > 0 {
		for _, address := range w.profile.Addresses {
			w.nodeClients = append(w.nodeClients, w.dialClient([]string{address}, address))
		}
	}
}

// spreadDevices moves the online devices to the connections of the measured phase, and syncs them.
func (w *worker) spreadDevices(ctx context.Context) error {
	devices, round := w.listOnlineDevices(), &syncRound{}
	clients := w.dialClients(max(len(devices)/devicesPerConnection, minConnectionsPerNode*len(w.profile.Addresses)/w.Workers.Count, 1))
	return runStep(ctx, w, "reconnect and sync devices", syncTasksPerCore, devices, func(ctx context.Context, d *simulatedDevice) error {
		d.Disconnect()
		if err := d.SetClient(clients[d.index%len(clients)]); err != nil {
			return err
		}
		d.Connect()
		return w.syncNewDevice(ctx, d, round.syncDevice)
	})
}
