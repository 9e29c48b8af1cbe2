package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/pki"
)

const operatorConnectTimeout = 10 * time.Second

// RunAsOperator calls run with a connection to the cluster of the node whose configuration is at configPath.
// It authenticates with that node's certificate.
func RunAsOperator(ctx context.Context, configPath string, run func(*cluster.Node) error) error {
	config, err := LoadConfig(configPath)
	if err != nil {
		return err
	}
	identity, err := pki.LoadIdentity(config.SecretsDirectory)
	if err != nil {
		return err
	}
	initialMembers, seeds := convertMembers(config.Cluster.InitialMembers), convertMembers(config.Cluster.SeedMembers)
	if len(seeds) == 0 { // A restored cluster must contain a seed, and need not contain this node.
		seeds = convertMembers(config.Cluster.InitialMembers)
	}
	// The node's own address is current even if all nodes have moved since the cluster was created.
	seeds = append(seeds, cluster.Member{ID: config.NodeID, Address: cmp.Or(config.Cluster.AdvertiseAddress, config.Listen.Peer)})
	ctx, cancel := context.WithTimeout(ctx, operatorConnectTimeout)
	defer cancel()
	client, err := cluster.Connect(ctx, pki.NewPeerTLSConfig(func() *pki.Identity { return identity }), initialMembers, seeds...)
	if err != nil {
		return err
	}
	return errors.Join(run(client), client.Close())
}
