package main

import (
	"fmt"
	"strings"
	"testing"

	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

// requireRecoverOutput checks the command's output, followed by its error.
func requireRecoverOutput(t *testing.T, member *localcluster.Node, expected string, arguments ...string) {
	t.Helper()
	command, output := newRootCommand(), &strings.Builder{}
	command.SetOut(output)
	command.SetArgs(append([]string{"recover", "--config", member.ConfigPath}, arguments...))
	fmt.Fprint(output, command.ExecuteContext(t.Context()))
	if !strings.Contains(output.String(), expected) {
		t.Fatalf("%v printed %q, expected %q", arguments, output, expected)
	}
}

func TestRecoveryWithoutTheArchiveNeedsTheOperatorsDecision(t *testing.T) {
	tier.SkipIfShort(t)
	local, err := localcluster.Start(t.Context(), localcluster.Options{NodeCount: 1, Configure: func(config *node.Config) {
		config.Cluster.AccountShards, config.Cluster.GroupShards = 1, 1
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	member, directory := local.Nodes()[0], t.TempDir()
	err = local.CreateBackup(t.Context(), directory)
	if err == nil {
		err = local.RestoreBackup(t.Context(), directory, (*localcluster.Node).EraseArchive)
	}
	if err != nil {
		t.Fatal(err)
	}
	requireRecoverOutput(t, member, "group-0: the ledger may be incomplete: the archive is empty, damaged, or older than the data\nNo shard was opened")
	requireRecoverOutput(t, member, "The archive has 0 of the 2 ledgers", "--dry-run")
	requireRecoverOutput(t, member, "open the ledgers in", "--ledger", t.TempDir())
	requireRecoverOutput(t, member, "were not loaded with --clone", "--clone", "--new-archive")
	requireRecoverOutput(t, member, "need --backup", "--own-shards-only")
	requireRecoverOutput(t, member, "All shards are serving\n<nil>", "--new-archive")
}
