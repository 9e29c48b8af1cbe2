//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/peer/peertest"
	"korvel.example/korvel/internal/cluster/shard"
)

var profilePath = flag.String("cpuprofile", "", "file for the CPU profile of the last node")

const keyBytes = 16

// appendService stores each command under (key, sequence) and updates the
// key's head, as a group's log does.
type appendService struct {
	replica shard.Replica
	heads   map[[keyBytes]byte]uint64
	rowKey  []byte
}

func newAppendService(replica shard.Replica, _ shard.Router) shard.Service {
	return &appendService{replica: replica, heads: map[[keyBytes]byte]uint64{}}
}

func (s *appendService) Apply(store shard.Store, command []byte) any {
	key := command[:keyBytes]
	head, isCached := s.heads[[keyBytes]byte(key)]
	if !isCached {
		if stored, found := store.Get(key); found {
			head = binary.BigEndian.Uint64(stored)
		}
	}
	s.heads[[keyBytes]byte(key)] = head + 1
	s.rowKey = binary.BigEndian.AppendUint64(append(s.rowKey[:0], key...), head+1)
	store.Set(key, s.rowKey[keyBytes:])
	store.Set(s.rowKey, command)
	return nil
}

func (s *appendService) ResetCaches() { clear(s.heads) }

func (s *appendService) ObserveApplied([]any) {}

func (s *appendService) RunLeader(context.Context) {}

func (s *appendService) HandleRequest(request shard.Request) {
	s.replica.ProposeAsync(request.Context, request.Payload, func(_ any, err error) { request.Reply(nil, err) })
}

func runWorker() error {
	input, output := bufio.NewReader(os.Stdin), json.NewEncoder(os.Stdout)
	var config workerConfig
	if line, err := input.ReadBytes('\n'); errors.Join(err, json.Unmarshal(line, &config)) != nil {
		return fmt.Errorf("invalid worker configuration of %d bytes", len(line))
	}
	socket := os.NewFile(3, "listener")
	node, err := startNode(config, socket)
	if err != nil {
		return err
	}
	if err := errors.Join(node.WaitReady(context.Background()), output.Encode(result{})); err != nil {
		return err
	}
	if _, err := input.ReadBytes('\n'); err != nil {
		return err
	}
	if *profilePath != "" && *workerID == *nodeCount {
		file, err := os.Create(*profilePath)
		if err = errors.Join(err, pprof.StartCPUProfile(file)); err != nil {
			return err
		}
	}
	var measured result
	if *fault != "erase" || *workerID != 1 {
		measured = measureLoad(node)
	} else if err := measureRebuild(node, config, socket); err != nil {
		return err
	}
	pprof.StopCPUProfile()
	if err := output.Encode(measured); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, input)
	return err
}

// measureRebuild restarts the node with an empty disk, and prints the time
// until the cluster is healthy. This node sends no writes.
func measureRebuild(node *cluster.Node, config workerConfig, socket *os.File) error {
	time.Sleep(*duration / 3)
	if err := errors.Join(node.Close(), os.RemoveAll(config.getDataDirectory())); err != nil {
		return err
	}
	start := time.Now()
	node, err := startNode(config, socket)
	for err == nil && !node.GetStatus(context.Background()).Healthy {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Fprintf(os.Stderr, "rebuild=%v peak_rss=%dMiB\n", time.Since(start).Round(time.Millisecond), readUsage().Maxrss>>10)
	return err
}

func (c workerConfig) getDataDirectory() string {
	return filepath.Join(c.Directory, fmt.Sprint(*workerID))
}

func startNode(config workerConfig, socket *os.File) (*cluster.Node, error) {
	listener, err := net.FileListener(socket)
	if err != nil {
		return nil, err
	}
	store, err := objectstore.New(objectstore.NewDirectory(vfs.Default, config.Directory), make([]byte, 32))
	if err != nil {
		return nil, err
	}
	return cluster.Start(cluster.Config{
		Archive: archive.New(store, 0),
		NodeID:  shard.NodeID(*workerID), Listener: listener, TLS: peertest.NewTLSConfig(config.Secret), InitialMembers: config.Members,
		DataDirectory: config.getDataDirectory(), RuntimeDirectory: filepath.Join(config.Directory, "run"),
		Layout:   shard.Layout{AccountShardCount: 1, GroupShardCount: *shardCount},
		Services: map[shard.Kind]shard.ServiceFactory{shard.KindAccount: newAppendService, shard.KindGroup: newAppendService},
		Logger:   slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
	})
}

func measureLoad(node *cluster.Node) result {
	before, usageBefore := readMetrics(node), readUsage()
	r := generateLoad(node.Router())
	after, usage := readMetrics(node), readUsage()
	getIncrease := func(name string) float64 { return after[name] - before[name] }
	r.CPUTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano() - usageBefore.Utime.Nano() - usageBefore.Stime.Nano())
	r.PeakRSSBytes, r.ConnectionCount = usage.Maxrss<<10, after["korvel_peer_connections"]
	r.ElectionCount = getIncrease("korvel_shard_leaderships_total")
	r.PeerWriteCount, r.SyncCount = getIncrease("korvel_peer_writes_total"), getIncrease("korvel_shard_log_syncs_total")
	return r
}

func readUsage() (usage syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return usage
}

func readMetrics(node *cluster.Node) map[string]float64 {
	registry, values := prometheus.NewRegistry(), map[string]float64{}
	registry.MustRegister(node.Collector())
	families, _ := registry.Gather() // constant metrics cannot fail
	for _, family := range families {
		values[family.GetName()] = family.Metric[0].GetCounter().GetValue() + family.Metric[0].GetGauge().GetValue()
	}
	return values
}

// generateLoad counts latency from the scheduled time if the rate is fixed.
func generateLoad(router shard.Router) (r result) {
	const zipfExponent = 0.8
	rankScale := math.Pow(float64(*keyCount), 1-zipfExponent) - 1
	var mutex sync.Mutex
	window, start := make(chan struct{}, *windowSize), time.Now()
	for index := 0; *totalRate != 0 && time.Since(start) < *duration; index++ {
		scheduled := time.Since(start)
		if *totalRate > 0 {
			scheduled = time.Duration(index**nodeCount) * time.Second / time.Duration(*totalRate)
			time.Sleep(scheduled - time.Since(start))
		}
		window <- struct{}{}
		payload := make([]byte, max(*payloadBytes, keyBytes))
		binary.LittleEndian.PutUint64(payload, uint64(math.Pow(1+rankScale*rand.Float64(), 1/(1-zipfExponent))))
		router.CallAsync(context.Background(), router.Layout().LocateKey(shard.KindGroup, payload[:keyBytes]), 0, payload, func(_ []byte, err error) {
			mutex.Lock()
			if err == nil {
				r.Latencies = append(r.Latencies, (time.Since(start) - scheduled).Round(10*time.Microsecond))
			} else {
				r.FailureCount++
			}
			mutex.Unlock()
			<-window
		})
	}
	time.Sleep(*duration - time.Since(start))
	for range *windowSize {
		window <- struct{}{}
	}
	return r
}
