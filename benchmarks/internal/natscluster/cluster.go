// Package natscluster runs NATS JetStream servers as local processes. A stream has three replicas, which
// sync each write to disk.
package natscluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log"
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

	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/platform/freeport"
)

const (
	replicaCount   = 3
	configVariable = "BENCHMARK_NATS_CONFIG"
	configFormat   = `server_name: node%d
jetstream { store_dir: %q, sync_interval: always }
cluster { name: benchmark, listen: %q, routes: ["nats://%s"], %s }
%s
`
)

// RunServerIfRequested runs a server and exits if a Cluster started this process. Call it first in main.
func RunServerIfRequested() {
	path := os.Getenv(configVariable)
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

// Options configures a Cluster.
type Options struct {
	NodeCount, CoresPerNode int
	// UsesTLS selects WebSocket over TLS for clients, and mutual TLS between the servers.
	UsesTLS bool
}

// Cluster is a running cluster without authentication.
type Cluster struct {
	options                         Options
	directory                       string
	clientAddresses, routeAddresses []string
	tlsConfig                       *tls.Config
	processes                       []*exec.Cmd
}

// Start starts the servers. CreateStreams waits until they are ready.
func Start(options Options) (*Cluster, error) {
	c := &Cluster{options: options}
	for range options.NodeCount {
		c.clientAddresses = append(c.clientAddresses, freeport.ReserveAddress())
		c.routeAddresses = append(c.routeAddresses, freeport.ReserveAddress())
	}
	var err error
	if c.directory, err = os.MkdirTemp("", "nats-"); err == nil && options.UsesTLS {
		err = c.createCertificates()
	}
	for index := 0; index < options.NodeCount && err == nil; index++ {
		err = c.startServer(index)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) createCertificates() error {
	secrets := pki.Directory(filepath.Join(c.directory, "secrets"))
	if err := secrets.Create(); err != nil {
		return err
	}
	if err := secrets.ExportNodeSecrets(c.directory, pki.Principal{Role: pki.RoleDataNode}, []string{"127.0.0.1"}); err != nil {
		return err
	}
	authorities, err := pki.LoadTrust(filepath.Join(c.directory, pki.TrustFile))
	c.tlsConfig = &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS13}
	return err
}

func (c *Cluster) startServer(index int) error {
	tlsBlock, listener := "", fmt.Sprintf("listen: %q", c.clientAddresses[index])
	if c.options.UsesTLS {
		tlsBlock = fmt.Sprintf("tls { cert_file: %[1]q, key_file: %[1]q, ca_file: %[2]q, timeout: 30 }",
			filepath.Join(c.directory, pki.NodeFile), filepath.Join(c.directory, pki.TrustFile))
		listener = fmt.Sprintf("listen: \"127.0.0.1:-1\"\nwebsocket { %s, %s }", listener, tlsBlock)
	}
	directory := filepath.Join(c.directory, strconv.Itoa(index))
	routes := strings.Join(c.routeAddresses, `", "nats://`)
	config := fmt.Appendf(nil, configFormat, index, directory, c.routeAddresses[index], routes, tlsBlock, listener)
	if err := os.WriteFile(directory+".conf", config, 0o600); err != nil {
		return err
	}
	process := exec.Command("/proc/self/exe")
	process.Env = append(os.Environ(), configVariable+"="+directory+".conf", fmt.Sprint("GOMAXPROCS=", c.options.CoresPerNode))
	process.Stderr, process.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := freeport.StartProcess(process.Start); err != nil {
		return err
	}
	c.processes = append(c.processes, process)
	return nil
}

// Connect opens a connection that ends with its server.
func (c *Cluster) Connect(nodeIndex int) (*nats.Conn, error) {
	if c.options.UsesTLS {
		return nats.Connect("wss://"+c.clientAddresses[nodeIndex], nats.NoReconnect(), nats.Secure(c.tlsConfig), nats.Timeout(time.Minute))
	}
	return nats.Connect(c.clientAddresses[nodeIndex], nats.NoReconnect())
}

// FormatSubject returns the subject of group in the stream at streamIndex.
func FormatSubject(streamIndex, group int) string { return fmt.Sprintf("s%d.%d", streamIndex, group) }

// CreateStreams creates count streams whose leaders are on the nodes in turn.
func (c *Cluster) CreateStreams(ctx context.Context, count int, configure func(*jetstream.StreamConfig)) ([]jetstream.Stream, error) {
	var connection *nats.Conn
	err := retryUntilReady(ctx, func(context.Context) (err error) {
		connection, err = c.Connect(0)
		return err
	})
	streams := make([]jetstream.Stream, count)
	for index := 0; index < count && err == nil; index++ {
		name := fmt.Sprint("s", index)
		config := jetstream.StreamConfig{Name: name, Subjects: []string{name + ".*"}, Replicas: replicaCount}
		configure(&config)
		err = retryUntilReady(ctx, func(ctx context.Context) (err error) {
			streams[index], err = createStream(ctx, connection, config, fmt.Sprint("node", index%c.options.NodeCount))
			return err
		})
	}
	return streams, err
}

// createStream fails until the stream exists and has the expected leader.
func createStream(ctx context.Context, connection *nats.Conn, config jetstream.StreamConfig, leader string) (jetstream.Stream, error) {
	client, err := jetstream.New(connection)
	if err != nil {
		return nil, err
	}
	stream, err := client.CreateStream(ctx, config)
	if err != nil {
		return nil, err
	}
	if actual := stream.CachedInfo().Cluster; actual == nil || actual.Leader != leader {
		subject := fmt.Sprintf(server.JSApiStreamLeaderStepDownT, config.Name)
		_, err := connection.RequestWithContext(ctx, subject, fmt.Appendf(nil, `{"placement":{"preferred":%q}}`, leader))
		return nil, errors.Join(fmt.Errorf("the leader of stream %s is not %s", config.Name, leader), err)
	}
	return stream, nil
}

func retryUntilReady(ctx context.Context, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		attemptContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		err := attempt(attemptContext)
		cancel()
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// ListProcessIDs returns the process ID of each server.
func (c *Cluster) ListProcessIDs() (processIDs []int) {
	for _, process := range c.processes {
		processIDs = append(processIDs, process.Process.Pid)
	}
	return processIDs
}

// Close kills the servers and deletes their data.
func (c *Cluster) Close() (err error) {
	for _, process := range c.processes {
		err = errors.Join(err, process.Process.Kill())
		_ = process.Wait() // It reports the kill signal.
	}
	return errors.Join(err, os.RemoveAll(c.directory))
}

// ParseAcknowledgement returns the stream sequence in the reply to a publication.
func ParseAcknowledgement(reply *nats.Msg) (uint64, error) {
	var ack jetstream.PubAck
	if json.Unmarshal(reply.Data, &ack) != nil || ack.Sequence == 0 {
		return 0, fmt.Errorf("publication %s failed: %v %q", reply.Subject, reply.Header, reply.Data)
	}
	return ack.Sequence, nil
}
