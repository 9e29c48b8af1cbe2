//go:build linux

// Command benchmark measures replication and routing alone: it starts node
// processes on loopback, and each sends durable writes through its router.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/shard"
)

var (
	nodeCount    = flag.Int("nodes", 3, "number of node processes")
	coreCount    = flag.Int("cores", 4, "GOMAXPROCS of each node")
	shardCount   = flag.Int("shards", 18, "number of shards that receive writes")
	keyCount     = flag.Int("keys", 100_000, "number of logs that writes are spread over, by Zipf(0.8)")
	payloadBytes = flag.Int("bytes", 400, "size of a write")
	totalRate    = flag.Int("rate", -1, "writes per second over all nodes; 0 is idle, and -1 is as many as the window allows")
	windowSize   = flag.Int("window", 4096, "limit of each node's outstanding writes")
	duration     = flag.Duration("duration", 10*time.Second, "length of the measurement")
	fault        = flag.String("fault", "", "fault of the first node after a third of the duration: kill, pause or erase")
	workerID     = flag.Int("worker", 0, "run as this node (internal)")
)

// workerConfig is the first line of a worker's input. The second line starts
// the measurement, and the end of input stops the worker.
type workerConfig struct {
	Members   []cluster.Member
	Directory string
	Secret    string
}

type worker struct {
	command *exec.Cmd
	input   io.Writer
	output  *json.Decoder
}

func main() {
	flag.Parse()
	run := runCoordinator
	if *workerID != 0 {
		run = runWorker
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func runCoordinator() (err error) {
	signal, isKnown := map[string]syscall.Signal{"": 0, "erase": 0, "kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}[*fault]
	if !isKnown {
		return fmt.Errorf("fault is %q, expected kill, pause or erase", *fault)
	}
	directory, err := os.MkdirTemp("", "korvel-benchmark-")
	if err != nil {
		return err
	}
	workers, err := startWorkers(directory)
	defer func(all []worker) {
		for _, w := range all {
			_, _ = w.command.Process.Kill(), w.command.Wait()
		}
		err = errors.Join(err, os.RemoveAll(directory))
	}(workers)
	if err == nil {
		_, err = collectResults(workers) // the first result means ready
	}
	if err != nil {
		return err
	}
	time.Sleep(3 * time.Second) // lets leaders move to their preferred nodes
	for _, w := range workers {
		_, _ = fmt.Fprintln(w.input) // collectResults reports a dead worker
	}
	if signal != 0 {
		time.Sleep(*duration / 3)
		if err := workers[0].command.Process.Signal(signal); err != nil {
			return err
		}
		workers = workers[1:]
	}
	total, err := collectResults(workers)
	total.print()
	return err
}

func startWorkers(directory string) (workers []worker, err error) {
	config, sockets := workerConfig{Directory: directory, Secret: rand.Text()}, make([]*os.File, *nodeCount)
	for index := range sockets {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return nil, err
		}
		sockets[index], err = listener.File()
		if err = errors.Join(err, listener.Close()); err != nil {
			return nil, err
		}
		config.Members = append(config.Members,
			cluster.Member{ID: shard.NodeID(index + 1), Address: listener.Addr().String(), Zone: fmt.Sprint(index % 3)})
	}
	for index, socket := range sockets {
		command := exec.CommandContext(context.Background(), os.Args[0],
			append([]string{fmt.Sprint("-worker=", index+1)}, os.Args[1:]...)...)
		command.Env, command.Stderr, command.ExtraFiles = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *coreCount)), os.Stderr, []*os.File{socket}
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
			return workers, err
		}
		workers = append(workers, worker{command, input, json.NewDecoder(bufio.NewReader(output))})
		if err := errors.Join(socket.Close(), json.NewEncoder(input).Encode(config)); err != nil {
			return workers, err
		}
	}
	return workers, nil
}

// result holds the measurements of one node, or their sums.
type result struct {
	Latencies       []time.Duration
	FailureCount    int
	CPUTime         time.Duration
	PeakRSSBytes    int64
	ElectionCount   float64
	ConnectionCount float64
	PeerWriteCount  float64
	SyncCount       float64
}

func collectResults(workers []worker) (total result, err error) {
	for index, w := range workers {
		var r result
		if err := w.output.Decode(&r); err != nil {
			return total, fmt.Errorf("read the result of worker %d: %w", index, err)
		}
		total = result{
			append(total.Latencies, r.Latencies...), total.FailureCount + r.FailureCount, total.CPUTime + r.CPUTime,
			max(total.PeakRSSBytes, r.PeakRSSBytes),
			total.ElectionCount + r.ElectionCount, total.ConnectionCount + r.ConnectionCount,
			total.PeerWriteCount + r.PeerWriteCount, total.SyncCount + r.SyncCount,
		}
	}
	return total, nil
}

func (r result) print() {
	seconds, nodes := duration.Seconds(), float64(*nodeCount)
	if count := len(r.Latencies); count > 0 {
		slices.Sort(r.Latencies)
		fmt.Printf("writes/s=%.0f failures=%d p50=%v p99=%v max=%v cpu/write=%v ", float64(count)/seconds, r.FailureCount,
			r.Latencies[count/2], r.Latencies[count*99/100], r.Latencies[count-1], r.CPUTime/time.Duration(count))
	}
	fmt.Printf("elections=%.0f; per node: cores=%.3f peak_rss=%dMiB connections=%.0f peer_writes/s=%.0f syncs/s=%.0f\n", r.ElectionCount,
		r.CPUTime.Seconds()/seconds/nodes, r.PeakRSSBytes>>20,
		r.ConnectionCount/nodes, r.PeerWriteCount/seconds/nodes, r.SyncCount/seconds/nodes)
}
