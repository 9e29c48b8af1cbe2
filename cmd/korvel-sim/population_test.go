package main

import (
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

func TestSavedPopulationIsReusable(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "population")
	if err := runCommand(t.Context(), "run", tinyWorkload, "--save-population", directory); err != nil {
		t.Fatal(err)
	}
	for expected, flags := range map[string][]string{
		"other parameters": {"--load-population", directory, "--seed=12345"},
		"already holds":    {"--save-population", directory},
	} {
		if err := runCommand(t.Context(), append([]string{"run", tinyWorkload}, flags...)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v: error = %v, expected it to contain %q", flags, err, expected)
		}
	}
	for range 2 {
		runForReport(t, "run", tinyWorkload, "--load-population", directory)
	}
}

func TestDerivedPopulationRunsOnALocalCluster(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	runForReport(t, "run", tinyWorkload, "--derive-population")
}

func TestWorkersDeriveThePopulationOfAnExternalCluster(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	populateNode := func(node *localcluster.Node) error {
		return runCommand(t.Context(), "populate", tinyWorkload, "--config", node.ConfigPath)
	}
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{NodeCount: 4, GatewayCount: 1, PrepareNode: populateNode})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	gatewayProfile := cluster.Profile()
	gatewayProfile.Addresses = gatewayProfile.Addresses[4:]
	if err := gatewayProfile.Save(cluster.ProfilePath()); err != nil {
		t.Fatal(err)
	}
	if err := populateNode(cluster.Nodes()[0]); err == nil || !strings.Contains(err.Error(), "is not empty") {
		t.Errorf("populating a used node: error = %v, expected a refusal", err)
	}
	flags := []string{"--derive-population", "--secrets", string(cluster.SecretsDirectory())}
	otherSeed := []string{"run", tinyWorkload, "--profile", cluster.ProfilePath(), "--skip-faults", "--seed=2"}
	if err := runCommand(t.Context(), append(otherSeed, flags...)...); err == nil || !strings.Contains(err.Error(), "does not hold") {
		t.Errorf("another seed: error = %v, expected it to name the population", err)
	}

	directory := t.TempDir()
	runWorkers(t, cluster, tinyWorkload, directory, func(path string) []string { return append([]string{"--history", path + ".history"}, flags...) })
	historyPaths, _ := filepath.Glob(filepath.Join(directory, "*.history"))
	r := runForReport(t, append([]string{"check"}, historyPaths...)...)
	checkServerRoles(t, r.Server, 4, 1)
}

// An offline owner connects to send probes, and then learns of its removals from other groups.
func TestDerivedOfflineOwnerFollowsAllItsGroups(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	path := writeTinyVariant(t, "online_fraction = 0.6", "online_fraction = 0.15", "groups_per_user = 3", "groups_per_user = 8",
		"groups = 5", "groups = 25", "commits_per_second = 4", "commits_per_second = 10", "remove = 1", "remove = 20")
	runForReport(t, "run", path, "--derive-population", "--seed=4")
}

// Only a derived group has other members than its creator in epoch 0.
func TestMalformedCommitInEpochZeroIsRepairedByOneMember(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	r := readReport(t, "run", "testdata/first-commit-malformed.toml", "--derive-population")
	// Each resync reads a GroupInfo, and about 25 members are online.
	if count := r.Traffic.RequestCounts["GetGroupInfo"]; count >= 20 {
		t.Errorf("the devices read %d GroupInfos, expected fewer than 20", count)
	}
}
