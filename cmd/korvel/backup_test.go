package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestBackupCommands(t *testing.T) {
	local, err := localcluster.Start(t.Context(), localcluster.Options{Configure: func(config *node.Config) {
		config.Cluster.AccountShards, config.Cluster.GroupShards = 1, 1
	}})
	requireNoError := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	requireNoError(err)
	defer local.Close()
	nodes, directory := local.Nodes(), filepath.Join(t.TempDir(), "first")
	runBackup := func(member *localcluster.Node, action, expected string) {
		t.Helper()
		command, output := newRootCommand(), &strings.Builder{}
		command.SetOut(output)
		name := map[bool]string{true: "recover", false: "backup"}[action == "--backup"]
		command.SetArgs([]string{name, action, directory, "--config", member.ConfigPath})
		fmt.Fprint(output, command.ExecuteContext(t.Context()))
		if !strings.Contains(output.String(), expected) {
			t.Fatalf("%s printed %q, expected %q", action, output, expected)
		}
	}
	runBackup(nodes[0], "--backup", "is not a backup or is incomplete")
	runBackup(nodes[0], "create", "(2 of 2 shards")
	runBackup(nodes[0], "create", "already holds a backup")
	runBackup(nodes[0], "verify", "is intact.\n<nil>")
	runBackup(nodes[0], "--backup", "another process may hold")
	for _, member := range nodes {
		requireNoError(member.Kill())
	}
	path := filepath.Join(directory, "group-0.rows")
	requireNoError(os.Rename(path, path+".moved"))
	runBackup(nodes[0], "--backup", "verify the backup: open "+path)
	requireNoError(os.Rename(path+".moved", path))
	for _, member := range nodes {
		runBackup(member, "--backup", "The previous data is in "+filepath.Join(member.DataDirectory, "replaced-"))
		requireNoError(member.Restart())
	}
	directory = t.TempDir()
	runBackup(nodes[0], "create", "is complete.\n<nil>")
}
