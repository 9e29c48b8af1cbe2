package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/pelletier/go-toml/v2"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/operator/pki"
)

const operatorConnectTimeout = 10 * time.Second

// SaveOperatorConfig writes the file that RunAsOperator needs beside an operator's certificate.
func SaveOperatorConfig(path string, initialMembers, seedMembers []Member) error {
	text, err := toml.Marshal(map[string]ClusterConfig{"cluster": {InitialMembers: initialMembers, SeedMembers: seedMembers}})
	if err != nil {
		return err
	}
	return pki.WriteSecretFile(path, text)
}

// LoadOperatorConfig reads the configuration of a node or the file of SaveOperatorConfig. It resolves only SecretsDirectory.
func LoadOperatorConfig(path string) (*Config, error) {
	config, err := ParseConfig(path)
	if err != nil {
		return nil, err
	}
	if len(config.Cluster.InitialMembers) == 0 {
		return nil, fmt.Errorf("%s: cluster.initial_members is required", path)
	}
	if !filepath.IsAbs(config.SecretsDirectory) {
		config.SecretsDirectory = filepath.Join(filepath.Dir(path), config.SecretsDirectory)
	}
	return config, nil
}

// RunAsOperator calls run with a connection to the cluster. It authenticates with the certificate that belongs to
// the configuration at configPath, which is the operator's or a data node's.
func RunAsOperator(ctx context.Context, configPath string, run func(*cluster.Node) error) error {
	config, err := LoadOperatorConfig(configPath)
	if err == nil && config.GatewayOnly { // The nodes would refuse the calls, but some commands retry for minutes.
		return fmt.Errorf("%s belongs to a gateway, whose certificate does not permit this command: use operator/operator.toml "+
			"of the cluster's directory, or the configuration of a data node", configPath)
	}
	return RunWithAnyRole(ctx, configPath, run)
}

// RunWithAnyRole is RunAsOperator for a call that a gateway may make too.
func RunWithAnyRole(ctx context.Context, configPath string, run func(*cluster.Node) error) error {
	config, err := LoadOperatorConfig(configPath)
	if err != nil {
		return err
	}
	tlsConfig, seeds, err := config.prepareClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, operatorConnectTimeout)
	defer cancel()
	client, err := cluster.Connect(ctx, tlsConfig, convertMembers(config.Cluster.InitialMembers), seeds...)
	if err != nil {
		return err
	}
	return errors.Join(run(client), client.Close())
}

// prepareClient takes a result of LoadOperatorConfig.
func (c *Config) prepareClient() (_ *tls.Config, seeds []cluster.Member, _ error) {
	identity, err := pki.LoadIdentity(c.SecretsDirectory)
	if err != nil {
		return nil, nil, err
	}
	if seeds = convertMembers(c.Cluster.SeedMembers); len(seeds) == 0 { // A restored cluster must contain a seed, and need not contain this node.
		seeds = convertMembers(c.Cluster.InitialMembers)
	}
	// The node's own address is current even if all nodes have moved since the cluster was created.
	if c.NodeID != 0 {
		seeds = append(seeds, cluster.Member{ID: c.NodeID, Address: cmp.Or(c.Cluster.AdvertiseAddress, c.Listen.Peer)})
	}
	return pki.NewPeerTLSConfig(func() *pki.Identity { return identity }), seeds, nil
}
