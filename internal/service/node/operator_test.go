package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/peer/peertest"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

func TestOperatorReachesClusterWhoseInitialAddressesAreOutdated(t *testing.T) {
	ctx, f := startFixture(t, localcluster.Options{})
	config, err := node.LoadConfig(f.Cluster.Nodes()[0].ConfigPath)
	requireNoError(t, err)
	formerAddress := peertest.NewProxy(t, func() string { return "" }).Address
	for index := range config.Cluster.InitialMembers {
		config.Cluster.InitialMembers[index].Address = formerAddress
	}
	encoded, err := toml.Marshal(config)
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "node.toml")
	requireNoError(t, os.WriteFile(path, encoded, 0o600))
	requireNoError(t, node.RunAsOperator(ctx, path, func(client *cluster.Node) error {
		if status := client.GetStatus(ctx); len(status.Nodes) != len(f.Cluster.Nodes()) {
			t.Errorf("the status lists the nodes %v", status.Nodes)
		}
		return nil
	}))
}

func TestOperatorLearnsThatItsCertificateIsRefused(t *testing.T) {
	tier.SkipIfShort(t)
	ctx, f := startFixture(t, localcluster.Options{})
	config, err := node.LoadConfig(f.Cluster.Nodes()[0].ConfigPath)
	requireNoError(t, err)
	foreignSecrets, directory := pki.Directory(filepath.Join(t.TempDir(), "secrets")), t.TempDir()
	requireNoError(t, foreignSecrets.Create())
	requireNoError(t, foreignSecrets.ExportNodeSecrets(directory, pki.Principal{Role: pki.RoleOperator}, nil))
	path := filepath.Join(directory, "operator.toml")
	requireNoError(t, node.SaveOperatorConfig(path, config.Cluster.InitialMembers, nil))
	err = node.RunAsOperator(ctx, path, func(*cluster.Node) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "certificate") || strings.Contains(err.Error(), "korvel recover") {
		t.Errorf("the error is %v, expected it to name the certificate and not to suggest a recovery", err)
	}
}
