package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

func TestMembershipCommands(t *testing.T) {
	tier.SkipIfShort(t)
	local, err := localcluster.Start(t.Context(), localcluster.Options{Configure: func(config *node.Config) {
		config.Cluster.AccountShards, config.Cluster.GroupShards = 1, 1
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	nodes := local.Nodes()
	// runUntil repeats a command until its output, followed by its error, contains expected.
	runUntil := func(expected string, arguments ...string) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			command, output := newMembershipCommand(), &strings.Builder{}
			command.SilenceUsage, command.SilenceErrors = true, true
			command.SetOut(output)
			command.SetArgs(append(arguments, "--config", nodes[0].ConfigPath))
			fmt.Fprint(output, command.ExecuteContext(t.Context()))
			if strings.Contains(output.String(), expected) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("%v printed %q, expected %q", arguments, output, expected)
			}
		}
	}
	runUntil("3 of 3 shards are healthy\n<nil>", "status")
	runUntil("add a node first", "drain", "1")
	runUntil("the cluster has no node 9", "remove", "9")
	runUntil("expected a positive integer", "resume", "one")
	requireRecoverOutput(t, nodes[0], "No shard is fenced\n<nil>")

	if err := errors.Join(nodes[1].Kill(), nodes[2].Kill(), nodes[1].EraseDisk(), nodes[2].EraseDisk(), nodes[1].Restart(), nodes[2].Restart()); err != nil {
		t.Fatal(err)
	}
	runUntil("waiting for a quorum", "status")
	requireRecoverOutput(t, nodes[0], "Nothing was changed\n<nil>", "--dry-run")
	runUntil("waiting for a quorum", "status")
	requireRecoverOutput(t, nodes[0], "All shards are serving\n<nil>")
	runUntil(`{"healthy":true`, "status", "--json")
}
