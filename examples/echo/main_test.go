package main

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
)

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	os.Exit(m.Run())
}

func TestEchoAnswersMessage(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	f, err := fixture.Start(ctx, localcluster.Options{NodeCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	result, stateDirectory := make(chan error), t.TempDir()
	go func() { result <- runDevice(ctx, f.Cluster.ProfilePath(), stateDirectory) }()
	err = exchangeMessage(ctx, f)
	cancel()
	if runErr := <-result; err != nil {
		t.Fatal(errors.Join(err, runErr))
	}
}

func exchangeMessage(ctx context.Context, f *fixture.Fixture) error {
	ama, err := f.StartDevice(ctx, engine.Enrol, f.BuildConfig("ama", "phone"))
	if err != nil {
		return err
	}
	// The invitation fails until the application has enrolled.
	group, err := ama.CreateGroupWith(ctx, user)
	for ; err != nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		_, err = ama.AddMembers(ctx, group, user)
	}
	probe, err := fixture.SendProbe(ctx, []engine.GroupID{group}, ama)
	if err != nil {
		return err
	}
	return ama.ReceiveProbe(ctx, probe)
}
