package node_test

import (
	"fmt"
	"strings"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
)

// Node 1 signs with the key of the second rotation, while the other nodes and the devices have the list from before both.
func TestTwoQuickRotationsFailNoCall(t *testing.T) {
	ctx, f := startFixture(t, localcluster.Options{})
	exchangeMessagesDuring(ctx, t, f, func(sender *fixture.Device, group engine.GroupID) {
		requireNoError(t, f.Cluster.SecretsDirectory().RotateIssuer())
		requireNoError(t, f.Cluster.SecretsDirectory().RotateIssuer())
		for _, n := range f.Cluster.Nodes() {
			requireNoError(t, n.ReloadSecrets())
			waitForLogCount(ctx, t, n, "secrets reloaded", 1)
			for index := range 3 {
				_, err := sender.AddMembers(ctx, group, enrolUser(ctx, t, f, fmt.Sprint("user", n.ID, "-", index)).User())
				requireNoError(t, err)
			}
		}
	})
}

func TestNodeWithAnOldFileAdoptsTheNewerList(t *testing.T) {
	ctx, f := startFixture(t, localcluster.Options{NodeCount: 1, GatewayCount: 1})
	dataNode, gateway := f.Cluster.Nodes()[0], f.Cluster.Nodes()[1]
	requireNoError(t, gateway.Stop())
	requireNoError(t, f.Cluster.SecretsDirectory().RotateIssuer())
	requireNoError(t, dataNode.ReloadSecrets())
	waitForLogCount(ctx, t, dataNode, "secrets reloaded", 1)
	requireNoError(t, gateway.Restart())
	waitForLogCount(ctx, t, gateway, "adopted a newer issuer list", 1)
	if metrics, err := gateway.FetchEndpoint(ctx, "/metrics"); !strings.Contains(string(metrics), "korvel_issuer_key_rotations 1") {
		t.Errorf("the gateway's metrics do not show the rotation: %v", err)
	}
}
