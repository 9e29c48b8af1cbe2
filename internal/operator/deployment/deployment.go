// Package deployment maintains the operator's directory of a cluster: its secrets, a client profile,
// and one subdirectory for each node with everything to install on that node.
package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/service/node"
)

const (
	// DefaultPort is the client port. The peer, web and operations ports follow it.
	DefaultPort    = 7400
	maxPort        = 65535 - 3
	configFileName = "node.toml"
)

// Host is the location of one node.
type Host struct {
	Name string
	Port int
	Zone string
}

// ParseHost parses HOST[:PORT][@ZONE]. An IPv6 address is written in brackets.
func ParseHost(text string) (Host, error) {
	address, zone, _ := strings.Cut(text, "@")
	if strings.Count(address, ":") > 1 && !strings.HasPrefix(address, "[") {
		return Host{}, fmt.Errorf("node %q is not HOST[:PORT][@ZONE]: write an IPv6 address in brackets, as in [fd00::1]:7400", text)
	} else if strings.Contains(text, ",") {
		return Host{}, fmt.Errorf("node %q is not HOST[:PORT][@ZONE]: separate nodes by spaces, without commas", text)
	}
	parsed, err := url.Parse("//" + address)
	if err != nil || parsed.Host != address || !isHostName(parsed.Hostname()) || strings.Contains(zone, "@") {
		return Host{}, fmt.Errorf("node %q is not HOST[:PORT][@ZONE]", text)
	}
	port, _ := strconv.Atoi(cmp.Or(parsed.Port(), strconv.Itoa(DefaultPort)))
	if port < 1 || port > maxPort {
		return Host{}, fmt.Errorf("the port of node %q is not in the range 1 to %d", text, maxPort)
	}
	return Host{parsed.Hostname(), port, zone}, nil
}

var hostNamePattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)

func isHostName(name string) bool {
	return net.ParseIP(name) != nil || hostNamePattern.MatchString(name)
}

func (h Host) formatAddress(name string, portOffset int) string {
	return net.JoinHostPort(name, strconv.Itoa(h.Port+portOffset))
}

func (h Host) isLoopback() bool { return h.Name == "localhost" || net.ParseIP(h.Name).IsLoopback() }

func (h Host) buildListenConfig() node.ListenConfig {
	bindHost := ""
	if h.isLoopback() {
		bindHost = h.Name
	}
	return node.ListenConfig{
		Client: h.formatAddress(bindHost, 0), Peer: h.formatAddress(bindHost, 1),
		Web: h.formatAddress(bindHost, 2), Operations: h.formatAddress("127.0.0.1", 3),
	}
}

// Directory is the path of a cluster's directory.
type Directory string

func (d Directory) joinPath(names ...string) string {
	return filepath.Join(string(d), filepath.Join(names...))
}

// GetSecrets returns the directory of the authority and the service keys.
func (d Directory) GetSecrets() pki.Directory { return pki.Directory(d.joinPath("secrets")) }

// GetProfilePath returns the path of the client profile.
func (d Directory) GetProfilePath() string { return d.joinPath(profile.FileName) }

// GetConfigPath returns the path of a node's configuration. Its directory holds the node's secrets.
func (d Directory) GetConfigPath(id shard.NodeID) string {
	return d.joinPath(fmt.Sprintf("node-%d", id), configFileName)
}

// Create writes a new cluster whose nodes share the settings of template. d must not exist.
func (d Directory) Create(hosts []Host, template node.Config) (err error) {
	if err := os.Mkdir(string(d), 0o700); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(string(d)))
		}
	}()
	signIn := template.SignIn
	client := profile.Profile{
		CAFile: pki.TrustFile, IssuerURL: signIn.IssuerURL, ClientID: signIn.ClientID,
		RequiredACR: listRequestedLevels(signIn.RequiredACR), ACRClaim: signIn.ACRClaim, IsDevelopment: signIn.AllowDevelopmentIssuer,
	}
	for index, host := range hosts {
		address := host.formatAddress(host.Name, 0)
		if slices.Contains(client.Addresses, address) {
			return fmt.Errorf("node %s is listed twice", address)
		}
		client.Addresses = append(client.Addresses, address)
		member := node.Member{ID: shard.NodeID(index + 1), Address: host.formatAddress(host.Name, 1), Zone: host.Zone}
		template.Cluster.InitialMembers = append(template.Cluster.InitialMembers, member)
	}
	if err := d.createDefaultArchive(hosts, &template.Archive); err != nil {
		return err
	}
	if err := d.GetSecrets().Create(); err != nil {
		return err
	}
	for index, host := range hosts {
		if err := d.writeNode(shard.NodeID(index+1), host, template); err != nil {
			return err
		}
	}
	return errors.Join(d.GetSecrets().ExportTrust(string(d)), d.saveProfile(client), d.writeOperator())
}

func (d Directory) writeNode(id shard.NodeID, host Host, config node.Config) error {
	config.NodeID, config.Zone, config.Listen = id, host.Zone, host.buildListenConfig()
	if config.GatewayOnly {
		config.Archive = node.ArchiveConfig{}
	}
	config.SecretsDirectory, config.Cluster.AdvertiseAddress = "", host.formatAddress(host.Name, 1)
	if err := d.GetSecrets().ExportNodeSecrets(filepath.Dir(d.GetConfigPath(id)), config.GetPrincipal(), []string{host.Name}); err != nil {
		return err
	}
	return config.Save(d.GetConfigPath(id))
}

// loadConfigs returns the configurations of all nodes, in order of ID.
func (d Directory) loadConfigs() ([]*node.Config, error) { return d.readConfigs(node.ReadConfig) }

func (d Directory) readConfigs(readConfig func(path string) (*node.Config, error)) (configs []*node.Config, err error) {
	paths, _ := fs.Glob(os.DirFS(string(d)), "node-*/"+configFileName) // the pattern is valid
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s is not a cluster directory: it has no node-*/%s", d, configFileName)
	}
	for _, path := range paths {
		config, err := readConfig(d.joinPath(path))
		if err != nil {
			return nil, err
		}
		configs = append(configs, config)
	}
	slices.SortFunc(configs, func(a, b *node.Config) int { return cmp.Compare(a.NodeID, b.NodeID) })
	return configs, nil
}

// AddNode writes a node with the next ID and the settings of the newest node.
func (d Directory) AddNode(host Host, gatewayOnly bool) (shard.NodeID, error) {
	configs, err := d.loadConfigs()
	if err != nil {
		return 0, err
	}
	if err := d.checkRootKey(); err != nil {
		return 0, err
	}
	// Placement would count a node without a zone as a zone of its own, and could put two replicas in its real one.
	hasNoZone := func(config *node.Config) bool { return !config.GatewayOnly && config.Zone == "" }
	if !gatewayOnly && host.Zone == "" && !slices.ContainsFunc(configs, hasNoZone) {
		return 0, fmt.Errorf("node %s has no zone, but the other data nodes do: expected %[1]s@ZONE", host.Name)
	}
	template := *configs[len(configs)-1]
	template.GatewayOnly, template.Cluster.SeedMembers, template.Cluster.ClientAddress = gatewayOnly, nil, ""
	for _, config := range configs {
		template.Archive = cmp.Or(config.Archive, template.Archive)
		if !config.GatewayOnly && config.Cluster.AdvertiseAddress != "" {
			template.Cluster.SeedMembers = append(template.Cluster.SeedMembers,
				node.Member{ID: config.NodeID, Address: config.Cluster.AdvertiseAddress})
		}
	}
	id, err := d.allocateNodeID(template.NodeID)
	if err == nil {
		err = d.addToProfile(configs, host.formatAddress(host.Name, 0), gatewayOnly)
	}
	if err != nil {
		return 0, err
	}
	if err := d.writeNode(id, host, template); err != nil {
		return 0, err
	}
	return id, d.writeOperatorConfig()
}

// RenewSecrets calls rotate, if it is not nil, and then gives every node's subdirectory the current
// secrets and a new certificate. It does not rotate while an earlier rotation is unfinished.
func (d Directory) RenewSecrets(rotate func(pki.Directory) error) error {
	configs, err := d.loadConfigs()
	if err != nil {
		return err
	}
	if err := d.checkRootKey(); err != nil {
		return err
	}
	var nodeDirectories []string
	for _, config := range configs {
		nodeDirectories = append(nodeDirectories, filepath.Dir(d.GetConfigPath(config.NodeID)))
	}
	if rotate == nil {
		return d.exportSecrets(configs)
	} else if slices.ContainsFunc(append(nodeDirectories, string(d)), d.GetSecrets().HasOutdatedExport) {
		return fmt.Errorf("an earlier rotation of %s is unfinished: run \"korvel cluster renew-certificates\", and install its files", d)
	}
	err = d.exportSecrets(configs) // A missing or read-only file fails before the rotation.
	if err == nil {
		err = rotate(d.GetSecrets())
	}
	if err != nil {
		return err
	}
	return d.exportSecrets(configs)
}

func (d Directory) exportSecrets(configs []*node.Config) error {
	for _, config := range configs {
		if err := d.GetSecrets().ExportNodeSecrets(filepath.Dir(d.GetConfigPath(config.NodeID)), config.GetPrincipal(), nil); err != nil {
			return err
		}
	}
	return errors.Join(d.GetSecrets().ExportTrust(string(d)), d.writeOperator())
}
