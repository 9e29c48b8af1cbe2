// Package localcluster runs a cluster of node processes and a development sign-in issuer on
// loopback, and injects faults into it. The node processes never outlive the calling process.
package localcluster

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/backup"
	"korvel.example/korvel/internal/operator/deployment"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const maxNodeCount = 1000

// Options configures a Cluster. The zero value is three nodes in a temporary directory.
type Options struct {
	// NodeCount is the number of data nodes. The default is 3.
	NodeCount int
	// GatewayCount is the number of gateway-only nodes, which follow the data nodes.
	GatewayCount int
	// ZoneCount is the number of zones, to which nodes are assigned in turn. The default is none.
	ZoneCount int
	// Directory is kept by Close, and a later Start reuses its ports, keys and data. The default is
	// a temporary directory.
	Directory string
	// Executable must call RunNodeIfRequested. The default is the current executable.
	Executable string
	// EnablePartitions passes the traffic of nodes and clients through a network emulator.
	EnablePartitions bool
	// FirstPort is the first of the nodes' consecutive client ports. Their peer, console and operations ports are
	// 100, 200 and 300 higher, and the issuer's is 400 higher. The default is free ports.
	FirstPort int
	// Environment holds additional NAME=VALUE variables for the node processes.
	Environment []string
	// UseDefaultQuotas replaces node.LoadTestQuotas by the quotas of a production cluster.
	UseDefaultQuotas bool
	// Configure edits the configuration of each node.
	Configure func(*node.Config)
	// PrepareNode is called for each of the first data nodes, before any node starts.
	PrepareNode func(*Node) error
	// Simulation, if set, runs the nodes in the calling process. It implies EnablePartitions.
	Simulation Simulation
}

// Cluster is a running local cluster. It is safe for concurrent use.
type Cluster struct {
	options     Options
	isTemporary bool
	issuer      *signin.DevelopmentIssuer
	tlsConfig   *tls.Config
	backupKey   []byte
	rootKey     ed25519.PublicKey
	emulator    *emulatorProcess // nil without Options.EnablePartitions
	// failure is cancelled when a node exits by itself.
	failure            context.Context
	recordFailure      context.CancelCauseFunc
	simulatedPortCount atomic.Int32
	reservedAddresses  sync.Map // a set of strings

	mutex sync.Mutex
	nodes []*Node
}

// Start creates or reopens a cluster and returns when all its nodes and shards are ready.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	options.NodeCount = cmp.Or(options.NodeCount, 3)
	if counts := []int{options.NodeCount, options.GatewayCount}; slices.Min(counts) < 0 || slices.Max(counts) > maxNodeCount {
		return nil, fmt.Errorf("the node and gateway counts are %v, expected 0 to %d", counts, maxNodeCount)
	}
	const maxFirstPort = 65535 - issuerPortOffset
	if port := options.FirstPort; port < 0 || port > maxFirstPort {
		return nil, fmt.Errorf("the first port is %d, expected 1 to %d", port, maxFirstPort)
	} else if count := options.NodeCount + options.GatewayCount; port != 0 && count > portBlockSize {
		return nil, fmt.Errorf("the cluster has %d nodes, expected at most %d with fixed ports", count, portBlockSize)
	}
	c := &Cluster{options: options}
	c.failure, c.recordFailure = context.WithCancelCause(context.Background())
	waitHealthy := func() error { return c.WaitHealthy(ctx) }
	for _, step := range []func() error{c.prepareDirectory, c.startIssuer, c.startEmulator, c.startNodes, waitHealthy} {
		if err := step(); err != nil {
			return nil, cmp.Or(c.Close(), err)
		}
	}
	return c, nil
}

func (c *Cluster) prepareDirectory() (err error) {
	if c.options.Executable == "" {
		if c.options.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.isTemporary = c.options.Directory == ""; c.isTemporary {
		c.options.Directory, err = os.MkdirTemp("", "korvel-cluster-")
	} else {
		c.options.Directory, err = filepath.Abs(c.options.Directory)
	}
	if err != nil {
		return err
	}
	if err := c.SecretsDirectory().Create(); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := c.SecretsDirectory().Upgrade(); err != nil {
		return err
	}
	keys, err := c.SecretsDirectory().LoadServiceKeys()
	if err != nil {
		return err
	}
	c.rootKey, c.backupKey = keys.List.RootKey, keys.DeriveStorageKey(backup.KeyLabel)
	if err := c.createArchive(); err != nil {
		return err
	}
	c.tlsConfig, err = profile.Profile{CAFile: c.CACertificatePath()}.LoadTLSConfig()
	return err
}

func (c *Cluster) startIssuer() error {
	previous, err := profile.Load(c.ProfilePath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// Reusing the port also stops a second cluster from starting in the same directory.
	address := cmp.Or(strings.TrimPrefix(previous.IssuerURL, "http://"), c.selectAddress(issuerPortOffset, ""))
	c.issuer, err = signin.StartDevelopmentIssuerOn(c.getNetwork().Listen, address)
	return err
}

func (c *Cluster) startNodes() error {
	for index := range c.options.NodeCount + c.options.GatewayCount {
		if _, err := c.appendNode(index >= c.options.NodeCount); err != nil {
			return err
		}
	}
	for _, n := range c.Nodes() {
		err := n.writeConfig()
		if err == nil && c.options.PrepareNode != nil && !n.gatewayOnly {
			err = c.options.PrepareNode(n)
		}
		if err != nil {
			return err
		}
	}
	for _, n := range c.Nodes() {
		if err := n.Restart(); err != nil {
			return err
		}
	}
	return c.Profile().Save(c.ProfilePath())
}

// AddNode starts a node that joins the cluster, and waits until it is ready. Earlier nodes dial it
// directly, so partitions affect only the connections that it opens.
func (c *Cluster) AddNode(ctx context.Context, gatewayOnly bool) (*Node, error) {
	n, err := c.appendNode(gatewayOnly)
	if err != nil {
		return nil, err
	}
	if err := n.writeConfig(); err != nil {
		return nil, err
	}
	if err := n.Restart(); err != nil {
		return nil, err
	}
	return n, n.WaitReady(ctx)
}

// Close kills the nodes, stops the issuer and deletes a temporary directory. Its error includes the
// log of the first node that exited by itself.
func (c *Cluster) Close() error {
	var problems []error
	for _, n := range c.Nodes() {
		problems = append(problems, n.close())
	}
	problems = append(problems, c.emulator.close())
	if c.issuer != nil {
		problems = append(problems, c.issuer.Close())
	}
	// A directory that remains can be started again with the same addresses.
	if c.isTemporary {
		c.releaseAddresses()
		problems = append(problems, os.RemoveAll(c.options.Directory))
	}
	return errors.Join(append(problems, context.Cause(c.failure))...)
}

// Failed returns a channel that is closed when a node exits by itself.
func (c *Cluster) Failed() <-chan struct{} { return c.failure.Done() }

// Nodes returns all nodes. The node at index i has ID i+1.
func (c *Cluster) Nodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// ClientAddresses returns the client address of every node.
func (c *Cluster) ClientAddresses() (addresses []string) {
	for _, n := range c.Nodes() {
		addresses = append(addresses, n.ClientAddress)
	}
	return addresses
}

// ClientTLSConfig returns a new configuration that trusts the nodes.
func (c *Cluster) ClientTLSConfig() *tls.Config { return c.tlsConfig.Clone() }

// Directory returns the directory that holds all files of the cluster.
func (c *Cluster) Directory() string { return c.options.Directory }

// GetArchiveDirectory returns the archive that the data nodes share.
func (c *Cluster) GetArchiveDirectory() string {
	return deployment.Directory(c.Directory()).GetArchivePath()
}

// GetSegmentDirectory returns the directory of the archive that has the segments.
func (c *Cluster) GetSegmentDirectory() string {
	return filepath.Join(node.ArchiveConfig{Directory: c.GetArchiveDirectory()}.GetObjectDirectory(), "segments")
}

// CountSegments returns the number of segments in the archive.
func (c *Cluster) CountSegments() int {
	paths, _ := filepath.Glob(filepath.Join(c.GetSegmentDirectory(), "*", "*", "*", "*-0000")) // The pattern is valid.
	return len(paths)
}

func (c *Cluster) createArchive() error {
	return os.MkdirAll(node.ArchiveConfig{Directory: c.GetArchiveDirectory()}.GetObjectDirectory(), 0o700)
}

// SecretsDirectory returns the directory of the cluster's authority and service keys.
func (c *Cluster) SecretsDirectory() pki.Directory {
	return deployment.Directory(c.Directory()).GetSecrets()
}

// CACertificatePath returns the file of the authorities that sign the nodes' certificates.
func (c *Cluster) CACertificatePath() string {
	return filepath.Join(string(c.SecretsDirectory()), pki.TrustFile)
}

// IssuerURL returns the URL of the development issuer.
func (c *Cluster) IssuerURL() string { return c.issuer.URL() }

// Profile returns what a client in another process needs.
func (c *Cluster) Profile() profile.Profile {
	return profile.Profile{
		Addresses: c.ClientAddresses(), CAFile: c.CACertificatePath(), RootKey: c.rootKey,
		IssuerURL: c.IssuerURL(), ClientID: signin.DevelopmentClientID, IsDevelopment: true,
	}
}

// ProfilePath returns the file that holds Profile as of Start.
func (c *Cluster) ProfilePath() string { return deployment.Directory(c.Directory()).GetProfilePath() }

// SignIn returns a function that issues ID tokens of user without a network call.
func (c *Cluster) SignIn(user string) func(ctx context.Context, nonce string) (string, error) {
	return c.BuildSignIn("", user)
}

// BuildSignIn is SignIn for a user who enrols in organization.
func (c *Cluster) BuildSignIn(organization, user string) func(ctx context.Context, nonce string) (string, error) {
	return func(_ context.Context, nonce string) (string, error) {
		return c.issuer.IssueOrganizationToken(organization, user, nonce)
	}
}

// BuildNamedSignIn is SignIn for a user whose signin.DevelopmentNameClaim differs from the subject.
func (c *Cluster) BuildNamedSignIn(subject, name string) func(ctx context.Context, nonce string) (string, error) {
	return func(_ context.Context, nonce string) (string, error) {
		return c.issuer.IssueTokenWithClaims(subject, nonce, map[string]any{signin.DevelopmentNameClaim: name})
	}
}

// IssueAgedToken returns an unexpired ID token of user, who has signed in age ago.
func (c *Cluster) IssueAgedToken(user string, age time.Duration) (string, error) {
	return c.issuer.IssueTokenWithClaims(user, korvelv1.DirectNoncePrefix, map[string]any{"auth_time": time.Now().Add(-age).Unix()})
}

// StopIssuer makes the sign-in provider unreachable.
func (c *Cluster) StopIssuer() error { return c.issuer.Close() }

// GetBackupKey returns the key that encrypts the cluster's backups.
func (c *Cluster) GetBackupKey() []byte { return c.backupKey }
