package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestRecoverRefusesTheBackupOfAnotherDeployment(t *testing.T) {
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
	if err := production.Kill(); err != nil {
		t.Fatal(err)
	}
	expectResult(refusal, production, "recover", "--backup", directory)
}
