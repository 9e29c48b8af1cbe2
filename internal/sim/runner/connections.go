package runner

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shirou/gopsutil/v4/process"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/platform/rawsocket"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/report"
)

const (
	defaultDevicesPerConnection = 64
	minConnectionsPerNode       = 2
	// A node pushes each commit once to every connection that has a member, and the commits of set-up
	// are large. Set-up therefore uses only as many connections as a node's limit on sessions requires.
	devicesPerSetupConnection = 14_000
	// With this many workers for each node, consecutive ones use the same node in set-up. It then
	// relays the commits of one organization instead of all.
	minWorkersPerSetupNode = 10
)

// dialClients spreads the connections of all workers evenly over the nodes. They last until the run ends.
func (w *worker) dialClients(count int, isSetup bool) (clients []*transport.Client) {
	addresses := w.profile.Addresses
	for index := range count {
		preferredIndex := w.WorkerIndex*count + index
		if isSetup && w.Workers.Count >= minWorkersPerSetupNode*len(addresses) {
			preferredIndex = w.WorkerIndex * len(addresses) / w.Workers.Count
		}
		clients = append(clients, w.dialClient(addresses, preferredIndex))
	}
	w.sharedClients = append(w.sharedClients, clients...)
	return clients
}

func (w *worker) dialClient(addresses []string, preferredIndex int) *transport.Client {
	return transport.Dial(transport.Config{
		Addresses: addresses, PreferredAddress: addresses[preferredIndex%len(addresses)],
		TLS: w.tlsConfig, DialContext: w.dialSocket, Observe: w.observeAttempt,
		ObserveConnectionEnd: w.metrics.countConnectionEnd,
	})
}

// countingSocket adds the bytes that it reads to byteCount.
type countingSocket struct {
	net.Conn
	byteCount *atomic.Int64
}

func (s countingSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.byteCount.Add(int64(count))
	return count, err
}

func (w *worker) dialSocket(ctx context.Context, _, address string) (net.Conn, error) {
	w.metrics.countConnectionEvent("dial")
	socket, err := w.dialNode(ctx, address)
	if err != nil {
		return nil, err
	}
	return countingSocket{rawsocket.WrapConn(socket), &w.receivedBytes}, nil
}

func (w *worker) observeAttempt(attempt transport.Attempt) {
	if len(w.revocations) > 0 {
		w.depositLog.recordRequest(attempt.Request)
	}
	if len(attempt.DeviceKey) != len(engine.ID{}) {
		return
	}
	if d, ok := w.devicesByID.Load(engine.ID(attempt.DeviceKey)); ok {
		observe.RecordAttempt(d.(*simulatedDevice), attempt)
	}
}

func (w *worker) dialSetupClients() {
	connected := w.listDevices(func(d *simulatedDevice) bool { return d.isOnline || d == w.getFirstDevice(d.user) })
	w.setupClients = w.dialClients(1+len(connected)/devicesPerSetupConnection, true)
	if len(w.revocations) > 0 {
		for _, address := range w.nodeAddresses {
			w.nodeClients = append(w.nodeClients, w.dialClient([]string{address}, 0))
		}
	}
}

// countConnections returns the number of connections that deviceCount online devices share.
func (w *worker) countConnections(deviceCount int) int {
	if size := w.Workload.Population.DevicesPerConnection; size > 0 {
		return (deviceCount + size - 1) / size
	}
	return max(deviceCount/defaultDevicesPerConnection, minConnectionsPerNode*len(w.profile.Addresses)/w.Workers.Count, 1)
}

// checkFileLimit accepts any connectionCount on a system whose limit it cannot read.
func checkFileLimit(connectionCount int) error {
	const otherFileCount = 200
	limits, _ := (&process.Process{Pid: int32(os.Getpid())}).Rlimit()
	for _, limit := range limits {
		if limit.Resource == process.RLIMIT_NOFILE && uint64(connectionCount+otherFileCount) > limit.Soft {
			return fmt.Errorf("this worker needs %d connections but may open %d files: raise that limit or --worker-count",
				connectionCount, limit.Soft)
		}
	}
	return nil
}

// spreadDevices moves the online devices to the connections of the measured phase, and syncs them.
func (w *worker) spreadDevices(ctx context.Context) error {
	devices := w.listOnlineDevices()
	clients := make([]*transport.Client, min(w.countConnections(len(devices)), len(devices)))
	w.metrics.addToCounter(report.CounterConnections, float64(len(clients)))
	homes, err := w.findHomes(ctx, devices)
	if err != nil {
		return err
	}
	// Dialling on first use bounds the concurrent handshakes.
	getClients := map[*simulatedDevice]func() *transport.Client{}
	for index, d := range devices {
		if index >= len(clients) {
			getClients[d] = getClients[devices[index%len(clients)]]
			continue
		}
		getClients[d] = sync.OnceValue(func() *transport.Client {
			preferredIndex := w.WorkerIndex*len(clients) + index
			if own := homes[d.user]; len(own) > 0 {
				preferredIndex = own[preferredIndex%len(own)]
			}
			clients[index] = w.dialClient(w.profile.Addresses, preferredIndex)
			return clients[index]
		})
	}
	err = runStep(ctx, w, "reconnect and sync devices", syncTasksPerCore, devices, func(ctx context.Context, d *simulatedDevice) error {
		d.Disconnect()
		if err := d.SetClient(getClients[d]()); err != nil {
			return err
		}
		d.Connect()
		return w.syncNewDevice(ctx, d)
	})
	w.sharedClients = append(w.sharedClients, slices.DeleteFunc(clients, func(c *transport.Client) bool { return c == nil })...)
	return err
}
