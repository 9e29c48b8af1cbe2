package deployment

import (
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/service/node"
)

func addNode(t *testing.T, directory Directory, name string, isGateway bool) shard.NodeID {
	t.Helper()
	id, err := directory.AddNode(Host{name, DefaultPort, "1"}, isGateway)
	if err != nil {
		t.Fatal(err)
	}
	return id
}

func listMemberIDs(members []node.Member) (ids []shard.NodeID) {
	for _, member := range members {
		ids = append(ids, member.ID)
	}
	return ids
}

func TestNodeAddedAfterARestoreHasTheNewFounders(t *testing.T) {
	directory := createDirectory(t)
	founders := []shard.NodeID{2, addNode(t, directory, "c.example.com", false)}
	gateway, newest := addNode(t, directory, "g.example.com", true), addNode(t, directory, "h.example.com", true)
	for _, ids := range [][]shard.NodeID{{2, 2}, {2, 9}, {gateway}} {
		if directory.SetInitialMembers(ids) == nil {
			t.Errorf("the initial members %v were accepted", ids)
		}
	}
	if err := errors.Join(directory.RemoveNode(1), directory.RemoveNode(newest), directory.SetInitialMembers(founders)); err != nil {
		t.Fatal(err)
	}
	id := addNode(t, directory, "d.example.com", false)
	config, configError := node.ReadConfig(directory.GetConfigPath(id))
	client, profileError := profile.Read(directory.GetProfilePath())
	if err := errors.Join(configError, profileError); err != nil {
		t.Fatal(err)
	}
	if id != newest+1 || !slices.Equal(listMemberIDs(config.Cluster.InitialMembers), founders) ||
		!slices.Equal(listMemberIDs(config.Cluster.SeedMembers), founders) {
		t.Errorf("node %d has %+v, expected ID %d and the members %v", id, config.Cluster, newest+1, founders)
	}
	if expected := []string{"[::1]:8000", "c.example.com:7400", "g.example.com:7400", "d.example.com:7400"}; !slices.Equal(client.Addresses, expected) || client.CAFile != "ca.pem" {
		t.Errorf("the profile is %+v, expected the addresses %v and a relative ca_file", client, expected)
	}
}

func TestMovedNodeHasItsNewNameEverywhere(t *testing.T) {
	directory := createDirectory(t)
	if directory.SetAddress(1, Host{"new.example.com", 9000, "2"}) == nil {
		t.Error("another zone was accepted")
	}
	if err := errors.Join(directory.SetAddress(1, Host{"new.example.com", 9000, ""}), directory.RenewSecrets(nil)); err != nil {
		t.Fatal(err)
	}
	config, configError := node.ReadConfig(directory.GetConfigPath(1))
	operator, operatorError := node.LoadOperatorConfig(directory.GetOperatorConfigPath())
	client, profileError := profile.Read(directory.GetProfilePath())
	hostError := loadNodeSecrets(t, directory, 1).identity.Certificate.Leaf.VerifyHostname("new.example.com")
	if err := errors.Join(configError, operatorError, profileError, hostError); err != nil {
		t.Fatal(err)
	}
	if config.Listen.Peer != ":9001" || config.Zone != "1" || config.Cluster.InitialMembers[0].Address != "a.example.com:7401" ||
		operator.Cluster.SeedMembers[0].Address != "new.example.com:9001" {
		t.Errorf("the node has %+v and the operator %+v, expected the new address except in the initial members", config, operator.Cluster)
	}
	if expected := []string{"new.example.com:9000", "[::1]:8000"}; !slices.Equal(client.Addresses, expected) {
		t.Errorf("the profile lists %v, expected %v", client.Addresses, expected)
	}
}

func TestAddedDataNodeNeedsAZoneAndStaysOutOfAProfileOfGateways(t *testing.T) {
	directory := createDirectory(t)
	if _, err := directory.AddNode(Host{Name: "c.example.com", Port: DefaultPort}, false); err == nil {
		t.Error("a data node without a zone was added to a cluster with zones")
	}
	addNode(t, directory, "g.example.com", true)
	expected := []string{"g.example.com:7400"}
	if err := directory.editProfile(func(client *profile.Profile) { client.Addresses = expected }); err != nil {
		t.Fatal(err)
	}
	addNode(t, directory, "d.example.com", false)
	if client, err := profile.Read(directory.GetProfilePath()); err != nil || !slices.Equal(client.Addresses, expected) {
		t.Errorf("the profile lists %v with error %v, expected %v", client.Addresses, err, expected)
	}
}
