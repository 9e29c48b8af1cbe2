package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/deployment"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/localcluster/network"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const runtimeDirectoryName = "run"

// Node is one node of a Cluster, whether or not its process is running. It is safe for concurrent use.
type Node struct {
	ID                                                        shard.NodeID
	ClientAddress, PeerAddress, OperationsAddress, WebAddress string
	// Zone is empty without Options.ZoneCount.
	Zone string
	// Directory holds the node's secrets and the three paths that follow.
	Directory                          string
	ConfigPath, LogPath, DataDirectory string

	cluster     *Cluster
	gatewayOnly bool
	machine     Machine // nil without Options.Simulation
	// listen differs from the exported addresses where clients dial the network emulator.
	listen node.ListenConfig

	mutex    sync.Mutex
	process  *childProcess // nil while stopped
	isPaused bool
	isClosed bool
}

// IsGatewayOnly reports whether the node holds no shard.
func (n *Node) IsGatewayOnly() bool { return n.gatewayOnly }

// appendNode assigns the next ID, its paths, and its earlier or new addresses.
func (c *Cluster) appendNode(gatewayOnly bool) (*Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := len(c.nodes) + 1
	configPath := deployment.Directory(c.Directory()).GetConfigPath(shard.NodeID(id))
	directory := filepath.Dir(configPath)
	n := &Node{
		ID: shard.NodeID(id), Directory: directory, cluster: c, gatewayOnly: gatewayOnly,
		ConfigPath: configPath, LogPath: filepath.Join(directory, "node.log"), DataDirectory: filepath.Join(directory, "data"),
	}
	if c.options.Simulation != nil {
		n.machine = c.options.Simulation.AddMachine(n.ID, gatewayOnly)
	}
	var listen node.ListenConfig
	switch previous, err := node.LoadConfig(n.ConfigPath); {
	case errors.Is(err, fs.ErrNotExist):
		listen.Peer = c.selectAddress(peerPortOffset+id-1, "")
	case err != nil:
		return nil, err
	case len(previous.Cluster.InitialMembers) != c.options.NodeCount:
		return nil, fmt.Errorf("%s holds a cluster of %d data nodes, not %d", c.Directory(),
			len(previous.Cluster.InitialMembers), c.options.NodeCount)
	default:
		listen = previous.Listen
	}
	// The peer address of an existing node stays, because the topology holds it.
	listen.Client, listen.Web = c.selectAddress(id-1, listen.Client), c.selectAddress(webPortOffset+id-1, listen.Web)
	listen.Operations = c.selectAddress(operationsPortOffset+id-1, listen.Operations)
	if c.options.ZoneCount > 0 {
		n.Zone = fmt.Sprint("zone-", (id-1)%c.options.ZoneCount+1)
	}
	n.listen, n.PeerAddress, n.OperationsAddress, n.WebAddress = listen, listen.Peer, listen.Operations, listen.Web
	c.nodes = append(c.nodes, n)
	var err error
	n.ClientAddress, err = c.routeAddress(network.Link{From: network.Clients, To: n.getEndpoint()}, listen.Client)
	return n, err
}

func (n *Node) writeConfig() error {
	config, err := n.buildConfig()
	if err != nil {
		return err
	}
	return errors.Join(n.exportSecrets(), config.Save(n.ConfigPath))
}

func (n *Node) exportSecrets() error {
	holder := pki.NewNodePrincipal(uint32(n.ID), n.gatewayOnly)
	return n.cluster.SecretsDirectory().ExportNodeSecrets(n.Directory, holder, []string{"127.0.0.1", "localhost"})
}

func (n *Node) buildConfig() (*node.Config, error) {
	c := n.cluster
	config := &node.Config{
		NodeID: n.ID, GatewayOnly: n.gatewayOnly, DataDirectory: n.DataDirectory, RuntimeDirectory: runtimeDirectoryName,
		Zone: n.Zone, Listen: n.listen, Cluster: node.ClusterConfig{ClientAddress: n.ClientAddress},
		SignIn: node.SignInConfig{
			IssuerURL: c.IssuerURL(), ClientID: signin.DevelopmentClientID,
			OrganizationClaim: signin.DevelopmentOrganizationClaim, Organization: korvelv1.DefaultOrganization,
			AdministratorValue: signin.DevelopmentAdministratorGroup, AllowDevelopmentIssuer: true,
		},
	}
	if !n.gatewayOnly {
		config.Archive.Directory = c.GetArchiveDirectory()
	}
	for index, other := range c.Nodes() {
		if index < c.options.NodeCount {
			member := node.Member{ID: other.ID, Address: other.PeerAddress, Zone: other.Zone}
			config.Cluster.InitialMembers = append(config.Cluster.InitialMembers, member)
		}
		if c.options.EnablePartitions && other != n {
			address, err := c.routeAddress(network.Link{From: n.getEndpoint(), To: other.getEndpoint()}, other.PeerAddress)
			if err != nil {
				return nil, err
			}
			config.Cluster.AddressOverrides = append(config.Cluster.AddressOverrides, node.Member{ID: other.ID, Address: address})
		}
	}
	if !c.options.UseDefaultQuotas {
		config.Quotas = node.LoadTestQuotas
	}
	if c.options.Configure != nil {
		c.options.Configure(config)
	}
	return config, nil
}

// The distances of the other ports from Options.FirstPort.
const (
	portBlockSize        = 100
	peerPortOffset       = portBlockSize
	webPortOffset        = 2 * portBlockSize
	operationsPortOffset = 3 * portBlockSize
	issuerPortOffset     = 4 * portBlockSize
)

// selectAddress returns the address at portOffset from Options.FirstPort, or else previous, or else a free one.
func (c *Cluster) selectAddress(portOffset int, previous string) string {
	if c.options.FirstPort != 0 {
		return fmt.Sprintf("127.0.0.1:%d", c.options.FirstPort+portOffset)
	} else if previous != "" {
		return previous
	}
	return c.allocateAddress()
}
