package main

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

func TestRecoverCommandRejoinsEvictingGroups(t *testing.T) {
	tier.SkipIfShort(t)
	running, err := fixture.Start(t.Context(), localcluster.Options{
		NodeCount: 1, Configure: func(config *node.Config) { config.Service.EvictionDelay = node.Duration{Duration: time.Second} },
	})
	h := adminHarness{t, running, t.Context()}
	h.requireNoError(err)
	defer func() { h.requireNoError(h.Close()) }()
	lost, err := h.StartDevice(h.ctx, engine.Enrol, h.BuildConfig("kofi", "laptop"))
	h.requireNoError(err)
	colleague, err := h.StartDevice(h.ctx, engine.Enrol, h.BuildConfig("ama", "desktop"))
	h.requireNoError(err)
	groups := make([]engine.GroupID, 60)
	for index := range groups {
		groups[index], err = colleague.CreateGroupWith(h.ctx, "kofi")
		h.requireNoError(err)
	}
	_, err = lost.Revoke(h.ctx, lost.ID())
	h.requireNoError(err)
	requireMemberCount := func(expected int, mayWait bool) {
		for index := 0; index < len(groups); {
			h.requireNoError(colleague.SyncGroup(h.ctx, groups[index]))
			state, err := colleague.GetGroup(groups[index])
			h.requireNoError(err)
			switch {
			case state.MemberCount == expected:
				index++
			case mayWait:
				time.Sleep(10 * time.Millisecond)
			default:
				t.Fatalf("group %d has %d members, expected %d", index, state.MemberCount, expected)
			}
		}
	}
	requireMemberCount(1, true)

	root, directory := newRootCommand(), t.TempDir()
	root.SetOut(io.Discard)
	root.SetArgs([]string{"device", "--profile", h.Cluster.ProfilePath(), "--timeout", "2m",
		"--key-file", filepath.Join(directory, "key"), "--store", filepath.Join(directory, "phone"), "recover", "kofi", "phone"})
	h.requireNoError(root.ExecuteContext(h.ctx))
	requireMemberCount(2, false)
}
