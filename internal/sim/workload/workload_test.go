package workload

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func readFaultsWorkload(t *testing.T) string {
	t.Helper()
	data, err := os.ReadFile("../../../workloads/faults.toml")
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestLoadAcceptsEveryShippedWorkload(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.toml")
	if len(paths) == 0 {
		t.Fatal("no workload files found")
	}
	for _, path := range paths {
		if w, err := Load(path); err != nil || w.Name+".toml" != filepath.Base(path) {
			t.Errorf("Load(%q) = %+v, %v", path, w, err)
		}
	}
}

func TestParseIgnoresByteOrderMarkAndCRLF(t *testing.T) {
	text := readFaultsWorkload(t)
	expected, _ := Parse([]byte(text))
	actual, err := Parse([]byte("\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n")))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("Parse = %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestParseNamesTheInvalidKey(t *testing.T) {
	text := readFaultsWorkload(t)
	for _, test := range []struct{ original, replacement, expected string }{
		{"tree_fill", "tree_fil", `unknown key "population.tree_fil"`},
		{"tree_fill = 0.2", "", "population.tree_fill is missing"},
		{"tree_fill = 0.2", "tree_fill = nan", "population.tree_fill is NaN"},
		{"nodes = 5", "Nodes = 5", `"cluster.Nodes" must be lowercase`},
		{`"150s"`, `"150"`, "missing unit"},
		{`"150s"`, `150`, "missing unit"},
		{`"150s"`, `"-1s"`, "negative"},
		{`"150s"`, `"100s"`, "revocations[1].at and interval"},
		{`kind = "pause"`, `kind = "stop"`, `faults[2].kind is "stop"`},
		{"kill\"\ntarget = \"hot", "old_disk\"\ntarget = \"hot", "on a quorum"},
		{`kind = "pause"`, `kind = "jitter"`, "faults[2].max_delay is 0s"},
		{`kind = "pause"`, "kind = \"pause\"\nmax_delay = \"1s\"", "faults[2].max_delay is 1s"},
		{`"account_leader"`, `"gateway"`, "needs cluster.gateways"},
		{"nodes = 5", "nodes = 5\ngateways = -1", "cluster.gateways is -1"},
		{`at = "25s"`, "", "faults[1].at and at_progress"},
		{`"online"`, `["online"]`, "has 1 values, expected 2"},
		{`"online"`, `"offline"`, "needs a first sibling that is not offline"},
		{"devices = 3", "devices = 3\nstolen_devices = 0", "stolen_devices is 0, expected 1 to 3"},
		{"devices = 3", "devices = 3\nstolen_devices = 3", "needs a first sibling"},
		{"devices = 3", "devices = 3\nsibling_cryptography = \"fast\"", `sibling_cryptography is "fast"`},
		{`"rejoin"`, `"join"`, `stolen_device_actions is "join"`},
		{"size = 300", "size = 2001", "hot_groups[0].size"},
		{"min = 3, max = 10", "min = 30, max = 10", "group_sizes[1].max is 10"},
		{"stale_key_package_adds = 20", "missed_commits = 5", "missed_commits needs"},
		{"# Delivery", strings.Repeat("#", MaxFileBytes), "exceeds"},
	} {
		_, err := Parse([]byte(strings.Replace(text, test.original, test.replacement, 1)))
		if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected it to contain %q", err, test.expected)
		}
	}
}
