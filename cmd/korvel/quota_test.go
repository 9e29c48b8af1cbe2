package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestQuotaCommandChangesOneUsersQuota(t *testing.T) {
	f, err := fixture.Start(t.Context(), localcluster.Options{NodeCount: 1, UseDefaultQuotas: true})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	provisioner, err := f.StartDevice(t.Context(), engine.Enrol, f.BuildConfig("provisioner", "server"))
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		arguments, expectedOutput string
		expectedCreationError     error
	}{
		{"nobody --memberships-per-day 5", `user "nobody" has no account`, nil},
		{"provisioner", "bytes: 268435456 a day", nil},
		{"provisioner --memberships-per-day 25", "memberships: 25 a day, 25 available", nil},
		{"provisioner", "memberships: 25 a day, 5 available", engine.ErrQuotaExceeded},
		{"provisioner --memberships-per-day 0", "memberships: 10020 a day, 10020 available", nil},
	} {
		root, output := newRootCommand(), &strings.Builder{}
		root.SetOut(output)
		root.SetArgs(append([]string{"quota", "--config", f.Cluster.Nodes()[0].ConfigPath}, strings.Fields(step.arguments)...))
		fmt.Fprint(output, root.ExecuteContext(t.Context()))
		if !strings.Contains(output.String(), step.expectedOutput) {
			t.Fatalf("%s printed %q, expected %q", step.arguments, output, step.expectedOutput)
		}
		if _, err := provisioner.CreateGroup(t.Context()); !errors.Is(err, step.expectedCreationError) {
			t.Fatalf("after %s, CreateGroup returned %v, expected %v", step.arguments, err, step.expectedCreationError)
		}
	}
}
