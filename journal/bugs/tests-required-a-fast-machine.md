# Some tests required a fast machine

**Found by** CI under the race detector, on a machine that other work had overloaded.

| Test | Cause | Fix |
|---|---|---|
| `TestProcessRestartNeedsOnlyAQuorum`, `TestFollowerRetainsTheLogForAnAbsentVoter` | They fill the log with 1,000 appends in each shard, and had one timeout for all. Under the race detector, Pebble records a stack for each table that a read opens, which took a quarter of the CPU time | The timeout applies to every 10 appends. The appends and assertions are unchanged |
| `TestRebuiltReplicaVotesBeforeItHasItsSegments` | Its setup writes a segment of 1.2 MB in one call, which exceeded the router's 5 s | Those writes wait as long as the tests' other conditions. Reads and removals keep 5 s |
| `TestRevocationAfterTheAccountLogWasFilled` | The thief's 2,000 sequential commits shared the test's timeout. The test took 77 of its 120 s at a load average of 160 | Each of those commits restarts the timeout |
| `TestEditSucceedsIfAResyncSkipsItsCarryingCommit` | It repeats its setup until one member carries the other's edit. Their measured round trips decided that, and both had to arrive within a lease of 250 ms | The proxies report fixed round trips. The first setup sufficed in 24 of 24 runs |

Larger appends would fill the log sooner, but then race with its truncation, which both tests depend on.

`TestGroupShardsOfAnUnavailableLeaderSpreadEvenly` timed out once under the race detector at a load average of about 160. It passed 6 of 6 runs with a sixth of a core, and 1 of 8 with
a sixteenth. A tick of 100 ms did not help (2 of 8), so it is unchanged.

**Shards without a leader in `TestRandomFaults`.** With eight clusters on two cores under the race detector, five of eight runs timed out. Status requests went unanswered, and shards of
three voters were leaderless too, so that is starvation at a tick of 40 ms. A [real cause](verification-waited-for-a-removed-voter.md) can give the same symptom
after reboots. We cannot tell which one an earlier run with four voters had.

**Cost.** None: only tests changed.
