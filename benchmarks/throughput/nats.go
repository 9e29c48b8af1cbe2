package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"korvel.example/korvel/benchmarks/internal/client"
)

const (
	natsConfigVariable = "THROUGHPUT_NATS_CONFIG"
	defaultStreamCount = 6 // The fastest; see journal/message-storage.md.
	natsSampleCount    = 2000
	natsConfigFormat   = `server_name: node%d
listen: %q
jetstream { store_dir: %q, sync_interval: always }
cluster { name: benchmark, listen: %q, routes: ["nats://%s"] }
`
)

func runNATSServerIfRequested() {
	path := os.Getenv(natsConfigVariable)
	if path == "" {
		return
	}
	config, err := server.ProcessConfigFile(path)
	if err != nil {
		log.Fatal(err)
	}
	instance, err := server.NewServer(config)
	if err != nil {
		log.Fatal(err)
	}
	instance.Start()
	instance.WaitForShutdown()
	os.Exit(0)
}

// natsSystem has one subject for each group, and no TLS or authentication.
type natsSystem struct {
	*options
	directory   string
	processes   []*exec.Cmd
	connections []*nats.Conn
	streams     []jetstream.Stream
}

func startNATS(ctx context.Context, o *options, load *generator) (system, error) {
	s := &natsSystem{options: o}
	addresses, err := findFreeAddresses(2 * defaultNodeCount)
	if err == nil {
		s.directory, err = os.MkdirTemp("", "nats-")
	}
	for index := 0; index < defaultNodeCount && err == nil; index++ {
		err = s.startServer(index, addresses[index], addresses[defaultNodeCount:])
	}
	for index := 0; index < o.connectionCount && err == nil; index++ {
		err = retryUntilReady(ctx, func(context.Context) error { return s.openConnection(addresses[index%defaultNodeCount], load) })
	}
	for index := 0; index < cmp.Or(o.shardCount, defaultStreamCount) && err == nil; index++ {
		err = retryUntilReady(ctx, s.createStream)
	}
	return s, err
}

func findFreeAddresses(count int) (addresses []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

func retryUntilReady(ctx context.Context, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		attemptContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		err := attempt(attemptContext)
		if cancel(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (s *natsSystem) startServer(index int, clientAddress string, routeAddresses []string) error {
	directory := filepath.Join(s.directory, strconv.Itoa(index))
	config := fmt.Appendf(nil, natsConfigFormat, index, clientAddress, directory, routeAddresses[index], strings.Join(routeAddresses, `", "nats://`))
	if err := os.WriteFile(directory+".conf", config, 0o600); err != nil {
		return err
	}
	process := exec.Command("/proc/self/exe")
	process.Env = append(os.Environ(), natsConfigVariable+"="+directory+".conf", fmt.Sprint("GOMAXPROCS=", s.coresPerNode))
	process.Stderr, process.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		return err
	}
	s.processes = append(s.processes, process)
	return nil
}

func (s *natsSystem) openConnection(address string, load *generator) error {
	connection, err := nats.Connect(address)
	if err != nil {
		return err
	}
	inbox := fmt.Sprintf("ack.%d.", len(s.connections))
	s.connections = append(s.connections, connection)
	_, err = connection.Subscribe(inbox+"*", func(reply *nats.Msg) {
		var ack jetstream.PubAck
		id, err := strconv.ParseUint(reply.Subject[len(inbox):], 10, 64)
		if err != nil || json.Unmarshal(reply.Data, &ack) != nil || ack.Sequence == 0 {
			load.fail(fmt.Errorf("publish %s failed: %v %q", reply.Subject, reply.Header, reply.Data))
			return
		}
		load.recordAcknowledgement(id, ack.Sequence)
	})
	return err
}

// createStream fails until the next stream exists and its leader is on the next node in turn.
func (s *natsSystem) createStream(ctx context.Context) error {
	client, err := jetstream.New(s.connections[0])
	if err != nil {
		return err
	}
	name, leader := fmt.Sprint("s", len(s.streams)), fmt.Sprint("node", len(s.streams)%defaultNodeCount)
	stream, err := client.CreateStream(ctx, jetstream.StreamConfig{Name: name, Subjects: []string{name + ".*"}, Replicas: defaultNodeCount})
	if err != nil {
		return err
	}
	if actual := stream.CachedInfo().Cluster; actual == nil || actual.Leader != leader {
		_, err := s.connections[0].RequestWithContext(ctx, fmt.Sprintf(server.JSApiStreamLeaderStepDownT, name), fmt.Appendf(nil, `{"placement":{"preferred":%q}}`, leader))
		return errors.Join(fmt.Errorf("the leader of stream %s is not %s", name, leader), err)
	}
	s.streams = append(s.streams, stream)
	return nil
}

// locateStream is independent of the group's connection, as a Korvel shard is.
func (s *natsSystem) locateStream(m message) int {
	return (int(m.group) + int(m.group)/s.connectionCount) % len(s.streams)
}

func (s *natsSystem) sendMessages(connection int, batch []message) error {
	payload := make([]byte, s.messageBytes)
	for _, m := range batch {
		subject, reply := fmt.Sprintf("s%d.%d", s.locateStream(m), m.group), fmt.Sprintf("ack.%d.%d", connection, m.id)
		if err := s.connections[connection].PublishRequest(subject, reply, client.FillPayload(payload, uint64(m.id))); err != nil {
			return err
		}
	}
	return nil
}

// verifyMessages reads back a sample.
func (s *natsSystem) verifyMessages(ctx context.Context, acknowledged []message) error {
	for index := 0; index < len(acknowledged); index += 1 + len(acknowledged)/natsSampleCount {
		m := acknowledged[index]
		stored, err := s.streams[s.locateStream(m)].GetMsg(ctx, uint64(m.sequence))
		if err != nil || !bytes.Equal(stored.Data, client.FillPayload(make([]byte, s.messageBytes), uint64(m.id))) {
			return errors.Join(fmt.Errorf("message %d is not stored at sequence %d", m.id, m.sequence), err)
		}
	}
	return nil
}

func (s *natsSystem) listProcessIDs() (processIDs []int) {
	for _, process := range s.processes {
		processIDs = append(processIDs, process.Process.Pid)
	}
	return processIDs
}

func (s *natsSystem) Close() (err error) {
	for _, connection := range s.connections {
		connection.Close()
	}
	for _, process := range s.processes {
		err = errors.Join(err, process.Process.Kill())
		_ = process.Wait() // It reports the kill signal.
	}
	return errors.Join(err, os.RemoveAll(s.directory))
}
