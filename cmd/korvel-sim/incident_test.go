package main

import (
	"path/filepath"
	"testing"

	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

func TestWorkersShareAnIncident(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	const path = "../../internal/sim/simcluster/testdata/incident.toml"
	populateNode := func(node *localcluster.Node) error {
		return runCommand(t.Context(), "populate", path, "--config", node.ConfigPath)
	}
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{PrepareNode: populateNode})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	directory := t.TempDir()
	runWorkers(t, cluster, path, directory, func(prefix string) []string {
		return []string{"--history", prefix + ".history", "--derive-population", "--secrets", string(cluster.SecretsDirectory())}
	})
	historyPaths, _ := filepath.Glob(filepath.Join(directory, "*.history"))
	r := readReport(t, append([]string{"check"}, historyPaths...)...)
	if i := r.Incident; i.DoneMs == nil || i.DoneEvictedUserCount == 0 || i.RecoveryMs.SampleCount != 2 {
		t.Errorf("incident = %+v, expected done, done users without a device, and 2 recoveries", i)
	}
	for _, revocation := range r.Revocations {
		if revocation.VerifiedGroupCount != 10 {
			t.Errorf("user %d has %d verified groups, expected 10", revocation.User, revocation.VerifiedGroupCount)
		}
	}
}
