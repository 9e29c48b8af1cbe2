package wake_test

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/test/tier"
)

func TestWakeSurvivesACrashOfTheAccountsLeader(t *testing.T) {
	tier.SkipIfShort(t)
	h := startHookTest(t)
	laptop, _ := h.enrolWithSleepingPhone("kofi")
	laptop.Disconnect()
	colleague, _ := h.enrolWithSleepingPhone("ama")
	group := requireValue(colleague.CreateGroupWith(h.ctx, "kofi"))
	h.refusesAllPosts.Store(true)
	requireValue(colleague.Send(h.ctx, group, []byte("text")))
	for wasRefused := false; !wasRefused && shard.SleepContext(h.ctx, 10*time.Millisecond); {
		_, wasRefused = h.refused.Load("kofi" + "message")
	}
	err := requireValue(h.Cluster.FindAccountShard(h.ctx, "kofi")).Leader.Kill()
	if err != nil {
		t.Fatal(err)
	}
	h.refusesAllPosts.Store(false)
	h.waitForWake("kofi", "message")
}
