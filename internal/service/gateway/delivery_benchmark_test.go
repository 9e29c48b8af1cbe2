package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/service/push"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	deviceCount          = flag.Int("devices", 10_000, "devices of the gateway")
	devicesPerConnection = flag.Int("devices-per-connection", 1, "devices that share a connection in BenchmarkDelivery")
	gatewayCount         = flag.Int("gateways", 16, "gateways that share each group's online devices")
	deliveryRate         = flag.Float64("rate", 2.8, "deliveries per second and device")
	benchmarkDelay       = flag.Duration("push-delay", 20*time.Millisecond, "Config.MaxPushDelay")
	benchmarkGroupCount  = flag.Int("groups", groupsPerDevice, "groups of each device")
	isIndexCold          = flag.Bool("cold", false, "connect to a gateway that is no user's home")
	deliveryProfile      = flag.String("delivery-profile", "", "prefix of the files for the profiles of the phases")
)

const (
	groupsPerDevice      = 150
	onlineDevicesPerUser = 1.6
	benchmarkRecordBytes = 400
	benchmarkDuration    = 5 * time.Second
	// clientVariable holds the JSON endpoint in the environment of the benchmark's client process.
	clientVariable = "KORVEL_BENCHMARK_ENDPOINT"
)

func TestMain(m *testing.M) {
	flag.Parse()
	var e endpoint
	if json.Unmarshal([]byte(os.Getenv(clientVariable)), &e) != nil {
		os.Exit(m.Run())
	}
	if err := runBenchmarkClients(e); err != nil {
		log.Fatal(err)
	}
}

// drawGroupSize follows the distribution of workloads/peak.toml.
func drawGroupSize(random *rand.Rand) int {
	bands := []struct{ minimum, maximum, cumulativeWeight float64 }{
		{2, 2, 6000}, {3, 10, 8600}, {11, 60, 9750}, {61, 400, 9950}, {401, 2000, 9962},
	}
	weight := random.Float64() * bands[len(bands)-1].cumulativeWeight
	for weight >= bands[0].cumulativeWeight {
		bands = bands[1:]
	}
	return int(math.Round(bands[0].minimum * math.Pow(bands[0].maximum/bands[0].minimum, random.Float64())))
}

// planGroups returns, for each group with a subscriber on this gateway, the indexes of those devices.
func planGroups() (groups [][]int) {
	random := rand.New(rand.NewPCG(1, 2))
	for subscriptionCount := 0; subscriptionCount < *deviceCount**benchmarkGroupCount; {
		var devices []int
		for range int(float64(drawGroupSize(random)) * onlineDevicesPerUser) {
			if random.IntN(*gatewayCount) == 0 {
				devices = append(devices, random.IntN(*deviceCount))
			}
		}
		slices.Sort(devices)
		if len(devices) > 0 {
			devices = slices.Compact(devices)
			groups, subscriptionCount = append(groups, devices), subscriptionCount+len(devices)
		}
	}
	return groups
}

func listGroupsOfDevices(groups [][]int) [][]groupID {
	groupsOfDevice := make([][]groupID, *deviceCount)
	for index, devices := range groups {
		for _, device := range devices {
			groupsOfDevice[device] = append(groupsOfDevice[device], buildGroupID(index))
		}
	}
	return groupsOfDevice
}

func newPopulatedBackend(b *testing.B, groups [][]int) *backend {
	model := newBackend(b)
	model.omitsHistory = true
	for index, devices := range groups {
		var users []string
		for _, device := range devices {
			users = append(users, fmt.Sprint(device))
		}
		model.appendRecord(buildGroupID(index), nil, users, nil)
	}
	return model
}

// runBenchmarkClients prints one JSON value when all devices are subscribed, and the sorted delivery
// latencies when standard input ends.
func runBenchmarkClients(e endpoint) error {
	var mutex sync.Mutex
	var latencies []time.Duration
	var setup errgroup.Group
	setup.SetLimit(max(8, 64 / *devicesPerConnection))
	groupsOfDevice := listGroupsOfDevices(planGroups())
	for first := 0; first < *deviceCount; first += *devicesPerConnection {
		groupsOfUser := map[string][]groupID{}
		for device := first; device < min(first+*devicesPerConnection, *deviceCount); device++ {
			groupsOfUser[fmt.Sprint(device)] = groupsOfDevice[device]
		}
		setup.Go(func() error {
			client, err := e.dialServer(context.Background())
			if err == nil {
				err = client.openSessions(groupsOfUser)
				go client.receiveRecords(func(record *korvelv1.Record) {
					mutex.Lock()
					defer mutex.Unlock()
					latencies = append(latencies, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(record.Body)))))
				})
			}
			return err
		})
	}
	if err := setup.Wait(); err != nil {
		return err
	}
	runtime.GC()
	fmt.Println("[]")
	_, _ = io.Copy(io.Discard, os.Stdin)
	mutex.Lock()
	slices.Sort(latencies)
	return json.NewEncoder(os.Stdout).Encode(latencies)
}

func (c *networkClient) receiveRecords(handle func(*korvelv1.Record)) {
	for frame := new(korvelv1.ServerFrame); c.readFrame(frame) == nil; frame.Reset() {
		for _, update := range frame.GroupUpdates {
			for _, record := range slices.Repeat(update.Records, len(update.SessionIds)) {
				handle(record)
			}
		}
	}
}

// BenchmarkDelivery measures one gateway of a cluster at the traffic of workloads/peak.toml. The
// devices connect over TLS from another process. The figures include the Publisher and the
// model that generates the records, but neither replication nor storage. Run it with -benchtime 1x.
func BenchmarkDelivery(b *testing.B) {
	for _, transport := range transportNames {
		b.Run(transport, func(b *testing.B) { measureDelivery(b, transport) })
	}
}

func measureDelivery(b *testing.B, transport string) {
	groups := planGroups()
	model := newPopulatedBackend(b, groups)
	limits := Limits{MaxHandshakesPerSecond: 1_000_000} // The benchmark's clients do not repeat a refused dial.
	g := model.startGateway(b, Config{MaxPushDelay: *benchmarkDelay, CoreCount: runtime.GOMAXPROCS(0), Limits: limits})
	e, _ := json.Marshal(startServer(b, g, transport))
	idleBytes := measureLiveBytes()
	if !*isIndexCold {
		retainAllUsers(b, g)
		b.ReportMetric((measureLiveBytes()-idleBytes)/1e3/float64(*deviceCount), "KB/user")
		idleBytes = measureLiveBytes()
	}
	idleCPU, stopProfile := measureCPUSeconds(b), startProfile("connect")
	clients := exec.CommandContext(b.Context(), os.Args[0], os.Args[1:]...)
	clients.Env, clients.Stderr = append(os.Environ(), clientVariable+"="+string(e)), os.Stderr
	input, _ := clients.StdinPipe()
	output, _ := clients.StdoutPipe()
	reports := json.NewDecoder(output)
	var latencies []time.Duration
	if err := errors.Join(clients.Start(), reports.Decode(&latencies)); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric((measureCPUSeconds(b)-idleCPU)*1e6/float64(*deviceCount), "µs/connect")
	stopProfile()
	runtime.GC()
	// The streams send only headers until their next reads, and the model keeps no records to read.
	time.Sleep(2 * push.ReadTimeout)

	// The first call warms up connections and the push delay. The second replaces its figure.
	deliveryCount := generateTraffic(b, model, groups, 2*benchmarkDuration) + generateTraffic(b, model, groups, benchmarkDuration)
	time.Sleep(time.Second)
	cacheBytes := float64(readMetric(b, g, "record_cache_bytes"))
	b.ReportMetric((measureLiveBytes()-idleBytes-cacheBytes)/1e3/float64(*deviceCount), "KB/device")
	if err := errors.Join(input.Close(), reports.Decode(&latencies), clients.Wait()); err != nil || len(latencies) != deliveryCount {
		b.Fatalf("the devices received %d of %d records: %v", len(latencies), deliveryCount, err)
	}
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(0, "ns/op")
	runtime.KeepAlive(groups)
}

// retainAllUsers makes g a home of every user.
func retainAllUsers(b *testing.B, g *Gateway) {
	for device := range *deviceCount {
		g.hub.RetainUser(fmt.Sprint(device), time.Hour)
	}
	for readMetric(b, g, "memberships") < *deviceCount**benchmarkGroupCount {
		time.Sleep(100 * time.Millisecond)
	}
}

// startProfile does nothing without -delivery-profile.
func startProfile(phase string) (stop func()) {
	if *deliveryProfile == "" {
		return func() {}
	}
	var cpu, heap bytes.Buffer
	_ = pprof.StartCPUProfile(&cpu)
	return func() {
		pprof.StopCPUProfile()
		runtime.GC()
		_ = pprof.WriteHeapProfile(&heap)
		_ = os.WriteFile(*deliveryProfile+phase+".cpu", cpu.Bytes(), 0o600)
		_ = os.WriteFile(*deliveryProfile+phase+".heap", heap.Bytes(), 0o600)
	}
}

// generateTraffic appends records at a fixed rate of deliveries, and reports their CPU time.
func generateTraffic(b *testing.B, model *backend, groups [][]int, duration time.Duration) (deliveryCount int) {
	defer startProfile("delivery")()
	const zipfExponent = 0.7
	random, body := rand.New(rand.NewPCG(3, 4)), make([]byte, benchmarkRecordBytes)
	startCPU := measureCPUSeconds(b)
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Millisecond) {
		binary.BigEndian.PutUint64(body, uint64(time.Now().UnixNano()))
		for due := int(time.Since(start).Seconds() * *deliveryRate * float64(*deviceCount)); deliveryCount < due; {
			index := int(float64(len(groups)) * math.Pow(random.Float64(), 1/(1-zipfExponent)))
			model.appendRecord(buildGroupID(index), body, nil, nil)
			deliveryCount += len(groups[index])
		}
	}
	b.ReportMetric((measureCPUSeconds(b)-startCPU)*1e6/float64(deliveryCount), "µs/delivery")
	return deliveryCount
}

func measureCPUSeconds(b *testing.B) float64 {
	times, err := (&process.Process{Pid: int32(os.Getpid())}).Times()
	if err != nil {
		b.Fatal(err)
	}
	return times.User + times.System
}

// measureLiveBytes returns the size of the reachable heap and of all stacks.
func measureLiveBytes() float64 {
	runtime.GC()
	debug.FreeOSMemory()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}
