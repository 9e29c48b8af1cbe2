package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestCommandsRefuseTheFilesOfAnotherDeployment(t *testing.T) {
	startNode := func() *localcluster.Node {
		local, err := localcluster.Start(t.Context(), localcluster.Options{NodeCount: 1, Configure: func(config *node.Config) {
			config.Cluster.AccountShards, config.Cluster.GroupShards = 1, 1
		}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = local.Close() })
		return local.Nodes()[0]
	}
	expectResult := func(expected string, member *localcluster.Node, arguments ...string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		command := newRootCommand()
		command.SetOut(io.Discard)
		command.SetArgs(append(arguments, "--config", member.ConfigPath))
		if err := command.ExecuteContext(ctx); !strings.Contains(fmt.Sprint(err), expected) {
			t.Fatalf("%v returned %v, expected %q", arguments, err, expected)
		}
	}
	const success, refusal = "<nil>", "another deployment"
	staging, production, directory := startNode(), startNode(), t.TempDir()
	expectResult(success, staging, "backup", "create", directory)
	expectResult(success, staging, "backup", "resume") // Each shard then has a ledger.
	expectResult(success, staging, "backup", "ledger", directory)

	expectResult(refusal, production, "backup", "ledger", directory)
	expectResult(refusal, production, "backup", "ledger", directory, "--follow")
	expectResult(refusal, production, "backup", "resume", "--ledger", directory)
	if err := errors.Join(staging.Kill(), production.Kill(), production.EraseLedger(),
		os.Rename(staging.DataDirectory+"-ledger", production.DataDirectory+"-ledger")); err != nil {
		t.Fatal(err)
	}
	expectResult(refusal, production, "backup", "restore", directory)
	expectResult(refusal, production, "node")
}
