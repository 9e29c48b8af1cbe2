package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/deployment"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

func isRefusal(err error) bool { return err != nil && strings.Contains(err.Error(), "does not permit") }

func writeOperatorFiles(t *testing.T, local *localcluster.Cluster) (configPath string) {
	directory := deployment.Directory(local.Directory())
	requireNoError(t, directory.RenewSecrets(nil))
	return directory.GetOperatorConfigPath()
}

func TestCertificatePermitsOnlyTheCallsOfItsRole(t *testing.T) {
	ctx, f := startFixture(t, localcluster.Options{NodeCount: 1, GatewayCount: 1})
	enrolUser(ctx, t, f, "ama")
	accountShard, groupShard := shard.NewID(shard.KindAccount, 0), shard.NewID(shard.KindGroup, 0)
	callShard := func(id shard.ID, method shard.Method) func(*cluster.Node) error {
		return func(client *cluster.Node) error {
			_, err := client.Router().Call(ctx, id, method, nil)
			return err
		}
	}
	gateway, operator := f.Cluster.Nodes()[1].ConfigPath, writeOperatorFiles(t, f.Cluster)
	for name, test := range map[string]struct {
		// permittedPath is the configuration with which call succeeds, if there is one.
		permittedPath string
		call          func(*cluster.Node) error
	}{
		"read a ledger": {operator, func(client *cluster.Node) error {
			_, err := ledger.NodeSource{Router: client.Router(), NodeID: 1}.ReadLedger(ctx, &ledgerpb.ReadRequest{})
			return err
		}},
		"control a ledger": {operator, func(client *cluster.Node) error {
			_, err := ledger.Control.Call(ctx, client.Router(), accountShard, &ledgerpb.Command{})
			return err
		}},
		"take a restore step":   {operator, callShard(accountShard, servicepb.MethodRestore)},
		"change the membership": {operator, func(client *cluster.Node) error { return client.ResumeNode(ctx, 1) }},
		"set a quota":           {operator, callShard(accountShard, servicepb.SetQuota.Method)},
		"read heads":            {gateway, callShard(groupShard, servicepb.MethodGetHeads)},
		"seal groups":           {"", callShard(groupShard, servicepb.MethodSeal)},
		"evict a user":          {"", callShard(groupShard, servicepb.MethodEvict)},
		"save a provider's keys": {"", func(client *cluster.Node) error {
			return accountservice.ProviderStore{Router: client.Router()}.SaveProvider(ctx, "https://id.example.com", nil)
		}},
	} {
		for _, path := range []string{gateway, operator} {
			err := node.RunWithAnyRole(ctx, path, test.call)
			if isPermitted := path == test.permittedPath; isPermitted && err != nil || !isPermitted && !isRefusal(err) {
				t.Errorf("%s with %s returned %v, expected permission: %t", name, filepath.Base(path), err, isPermitted)
			}
		}
	}
	requireNoError(t, node.RunWithAnyRole(ctx, gateway, func(client *cluster.Node) error {
		if status := client.GetStatus(ctx); len(status.Nodes) != 2 || status.Shards[0].Leader != 1 {
			t.Errorf("a gateway's certificate reads the status %+v", status)
		}
		return nil
	}))
}

func TestOperatorCertificateBacksUpAndResumes(t *testing.T) {
	tier.SkipIfShort(t)
	ctx, f := startFixture(t, localcluster.Options{NodeCount: 1})
	enrolUser(ctx, t, f, "ama")
	requireNoError(t, node.RunAsOperator(ctx, writeOperatorFiles(t, f.Cluster), func(client *cluster.Node) error {
		requireNoError(t, client.CreateBackup(ctx, t.TempDir(), "deployment", f.Cluster.GetBackupKey(), func(shard.ID, int64) {}))
		ownKeys, ownErr := f.Cluster.SecretsDirectory().LoadServiceKeys()
		otherKeys, otherErr := pki.GenerateServiceKeys()
		requireNoError(t, errors.Join(ownErr, otherErr, node.CheckServiceKeys(ctx, client, ownKeys)))
		if node.CheckServiceKeys(ctx, client, otherKeys) == nil {
			t.Error("keys with another root key pass for the cluster's")
		}
		_, err := restore.FindDeployment(ctx, client)
		requireNoError(t, err)
		_, err = restore.Recover(ctx, client, restore.Options{IncludesAllShards: true, Progress: io.Discard})
		return err
	}))
}

// callAsNode sends message to node 1 with the certificate of holder, and claims claimedID.
func callAsNode(
	ctx context.Context, t *testing.T, local *localcluster.Cluster, holder pki.Principal, claimedID shard.NodeID, message peer.Message,
) error {
	directory := t.TempDir()
	requireNoError(t, local.SecretsDirectory().ExportNodeSecrets(directory, holder, []string{"127.0.0.1"}))
	identity, err := pki.LoadIdentity(directory)
	requireNoError(t, err)
	transport := peer.NewTransport(peer.Config{
		NodeID: claimedID, TLS: pki.NewPeerTLSConfig(func() *pki.Identity { return identity }), Logger: slog.New(slog.DiscardHandler),
		ListAddresses: func(peer.NodeID, string) []string { return []string{local.Nodes()[0].PeerAddress} },
	})
	defer transport.Close()
	_, err = rafthost.CallPeer(ctx, transport, 1, peer.LaneRequest, message)
	return err
}

func TestGatewayCannotActAsADataNode(t *testing.T) {
	ctx, f := startFixture(t, localcluster.Options{NodeCount: 1})
	const gatewayID, placementReport, methodInspect = 7, 1, 3
	gateway, placementShard := pki.NewNodePrincipal(gatewayID, true), uint64(shard.NewID(shard.KindPlacement, 0))
	for method := peer.Method(1); method < rafthost.FirstClusterMethod; method++ {
		err := callAsNode(ctx, t, f.Cluster, gateway, gatewayID, peer.Message{Method: method, Tag: placementShard, Payload: []byte("{}")})
		if !isRefusal(err) {
			t.Errorf("replication method %d returned %v, expected a refusal", method, err)
		}
	}
	inspection := peer.Message{Method: methodInspect, Tag: placementShard}
	requireNoError(t, callAsNode(ctx, t, f.Cluster, gateway, gatewayID, inspection))
	if callAsNode(ctx, t, f.Cluster, gateway, gatewayID+1, inspection) == nil {
		t.Error("a gateway's certificate is accepted with another node ID")
	}
	sendReport := func(id int, isGatewayOnly bool) error {
		payload, _ := json.Marshal(map[string]any{"id": id, "address": f.Cluster.Nodes()[0].PeerAddress, "gateway_only": isGatewayOnly})
		message := peer.Message{Method: rafthost.FirstClusterMethod, Tag: placementShard<<32 | placementReport, Payload: payload}
		return callAsNode(ctx, t, f.Cluster, gateway, gatewayID, message)
	}
	if asDataNode, asOther := sendReport(gatewayID, false), sendReport(1, true); !isRefusal(asDataNode) || !isRefusal(asOther) {
		t.Errorf("registering as a data node returned %v, and as node 1 %v; expected refusals", asDataNode, asOther)
	}
	requireNoError(t, sendReport(gatewayID, true))
}

func TestNodeRefusesTheKeysOfAnotherRole(t *testing.T) {
	ctx, f := startFixture(t, localcluster.Options{NodeCount: 1, GatewayCount: 1})
	dataNode, gateway := f.Cluster.Nodes()[0], f.Cluster.Nodes()[1]
	for _, test := range []struct{ sourceDirectory, name, configPath, expectedText string }{
		{dataNode.Directory, pki.ServiceKeysFile, gateway.ConfigPath, "must not hold"},
		{dataNode.Directory, pki.NodeFile, gateway.ConfigPath, "is the certificate of data node 1"},
		{string(f.Cluster.SecretsDirectory()), pki.ServiceKeysFile, dataNode.ConfigPath, "must not hold"},
	} {
		config, err := node.LoadConfig(test.configPath)
		requireNoError(t, err)
		config.SecretsDirectory = t.TempDir()
		requireNoError(t, f.Cluster.SecretsDirectory().ExportNodeSecrets(config.SecretsDirectory, config.GetPrincipal(), []string{"localhost"}))
		data, err := os.ReadFile(filepath.Join(test.sourceDirectory, test.name))
		requireNoError(t, err)
		requireNoError(t, pki.WriteSecretFile(filepath.Join(config.SecretsDirectory, test.name), data))
		if err := node.Run(ctx, config, env.System); err == nil || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("node %d with the %s of %s returned %v", config.NodeID, test.name, test.sourceDirectory, err)
		}
	}
}
