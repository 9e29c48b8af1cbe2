package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/service/node"
)

// removedNodePattern names the subdirectory of a removed node, which keeps its ID from being used again.
const removedNodePattern = "removed-node-%d"

// allocateNodeID returns an ID above highestID and above those of all removed nodes.
func (d Directory) allocateNodeID(highestID shard.NodeID) (shard.NodeID, error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		var id shard.NodeID
		if _, err := fmt.Sscanf(entry.Name(), removedNodePattern, &id); err == nil {
			highestID = max(highestID, id)
		}
	}
	return highestID + 1, err
}

func (d Directory) findConfig(configs []*node.Config, id shard.NodeID) (*node.Config, error) {
	index := slices.IndexFunc(configs, func(config *node.Config) bool { return config.NodeID == id })
	if index < 0 {
		return nil, fmt.Errorf("%s has no node %d", d, id)
	}
	return configs[index], nil
}

// saveConfigs lists the data nodes of configs as the seed members of each, and writes them and the operator's file.
func (d Directory) saveConfigs(configs []*node.Config) error {
	var seeds []node.Member
	for _, config := range configs {
		if !config.GatewayOnly && config.Cluster.AdvertiseAddress != "" {
			seeds = append(seeds, node.Member{ID: config.NodeID, Address: config.Cluster.AdvertiseAddress})
		}
	}
	for _, config := range configs {
		config.Cluster.SeedMembers = seeds
		if err := config.Save(d.GetConfigPath(config.NodeID)); err != nil {
			return err
		}
	}
	return node.SaveOperatorConfig(d.GetOperatorConfigPath(), configs[len(configs)-1].Cluster.InitialMembers, seeds)
}

// RemoveNode deletes a node from the seed members and the profile, and renames its subdirectory.
// The initial members stay, because they identify the cluster.
func (d Directory) RemoveNode(id shard.NodeID) error {
	configs, err := d.loadConfigs()
	if err != nil {
		return err
	}
	removed, err := d.findConfig(configs, id)
	if err != nil {
		return err
	}
	configs = slices.DeleteFunc(configs, func(config *node.Config) bool { return config == removed })
	if !slices.ContainsFunc(configs, func(config *node.Config) bool { return !config.GatewayOnly }) {
		return fmt.Errorf("node %d is the last data node of %s", id, d)
	}
	err = d.editProfile(func(client *profile.Profile) {
		address := removed.GetClientAddress()
		if !slices.ContainsFunc(configs, func(config *node.Config) bool { return config.GetClientAddress() == address }) {
			client.Addresses = slices.DeleteFunc(client.Addresses, func(other string) bool { return other == address })
		}
		if len(client.Addresses) == 0 {
			client.Addresses = []string{configs[0].GetClientAddress()}
		}
	})
	if err = errors.Join(err, d.saveConfigs(configs)); err != nil {
		return err
	}
	// The rename is last, so that an interrupted call can be repeated.
	return os.Rename(filepath.Dir(d.GetConfigPath(id)), d.joinPath(fmt.Sprintf(removedNodePattern, id)))
}

// SetInitialMembers makes the data nodes ids the founders of a restored cluster, in the file of every node.
func (d Directory) SetInitialMembers(ids []shard.NodeID) error {
	configs, err := d.loadConfigs()
	if err != nil {
		return err
	}
	var members []node.Member
	for index, id := range ids {
		config, err := d.findConfig(configs, id)
		switch {
		case err != nil:
			return err
		case config.GatewayOnly:
			return fmt.Errorf("node %d is gateway-only, expected a data node", id)
		case slices.Contains(ids[:index], id):
			return fmt.Errorf("node %d is listed twice", id)
		case config.Cluster.AdvertiseAddress == "":
			return fmt.Errorf("%s has no cluster.advertise_address", d.GetConfigPath(id))
		}
		members = append(members, node.Member{ID: id, Address: config.Cluster.AdvertiseAddress, Zone: config.Zone})
	}
	for _, config := range configs {
		config.Cluster.InitialMembers = members
	}
	return d.saveConfigs(configs)
}

// SetAddress moves node id to host: in its configuration and certificate, the seed members and the profile.
// The initial members stay, because they identify the cluster.
func (d Directory) SetAddress(id shard.NodeID, host Host) error {
	configs, err := d.loadConfigs()
	if err != nil {
		return err
	}
	config, err := d.findConfig(configs, id)
	if err != nil {
		return err
	} else if host.Zone != "" && host.Zone != config.Zone {
		return fmt.Errorf("node %d is in zone %q, not %q: to change a zone, add a new node and remove this one", id, config.Zone, host.Zone)
	}
	previousAddress := config.GetClientAddress()
	listen := host.buildListenConfig()
	if listen.Peer != config.Listen.Peer { // With the same ports, the operator's edits of [listen] stay.
		config.Listen = listen
	}
	config.Cluster.AdvertiseAddress = host.formatAddress(host.Name, 1)
	if err := d.checkRootKey(); err != nil {
		return err
	}
	if err := d.GetSecrets().ExportNodeSecrets(filepath.Dir(d.GetConfigPath(id)), config.GetPrincipal(), []string{host.Name}); err != nil {
		return err
	}
	err = d.editProfile(func(client *profile.Profile) {
		if index := slices.Index(client.Addresses, previousAddress); index >= 0 {
			client.Addresses[index] = config.GetClientAddress()
		}
	})
	if err != nil {
		return err
	}
	return d.saveConfigs(configs) // This is last, so that an interrupted call can be repeated.
}

// addToProfile lists address, unless the profile has no node's own address and so names a load balancer.
// It lists a data node only beside another, since clients may be meant to dial only the gateways.
func (d Directory) addToProfile(configs []*node.Config, address string, isGateway bool) error {
	return d.editProfile(func(client *profile.Profile) {
		isListed := func(config *node.Config) bool {
			return (isGateway || !config.GatewayOnly) && slices.Contains(client.Addresses, config.GetClientAddress())
		}
		if slices.ContainsFunc(configs, isListed) && !slices.Contains(client.Addresses, address) {
			client.Addresses = append(client.Addresses, address)
		}
	})
}

// editProfile does nothing if the operator keeps the profile elsewhere.
func (d Directory) editProfile(edit func(*profile.Profile)) error {
	client, err := profile.Read(d.GetProfilePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	edit(&client)
	return client.Save(d.GetProfilePath())
}
