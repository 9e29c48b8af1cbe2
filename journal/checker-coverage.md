# What the checker missed

## Problem
Defects that were planted in the service passed the simulator and the unit tests. Each was planted again with
`go build -overlay` after the changes below. Single runs.

| Planted defect | Why it passed | Change | Result with the defect |
|---|---|---|---|
| A gateway never releases held commits | The wait for pushes covered only messages, and followed the probes, which release those commits | The wait covers commits, and also precedes the probes | 279 violations of P7 in `smoke.toml` |
| A second theft leaves a deposited epoch open | The reports were always 3 s apart, before any eviction | `stolen_device_interval`, and `testdata/second-theft.toml` | 44 violations of P8 |
| A report is 4 s late and follows its restore | Nothing compared the planned order with the real one | The restore waits for the report. The checker fails a history with the other order | With the wait the run passes in the planned order; without it, a violation of P9 |
| A seal holds only for exactly one stale leaf | No test sent while two were stale | `TestEachStaleLeafSealsTheGroup` | It fails |
| A seal refuses only the current epoch | No test sent in an earlier one | `TestSealClosesEveryEarlierEpochForGood` | It fails |
| A summary ignores one bucket | Tests changed one group | `TestSummaryRevealsAChangeInEveryBucket` | It fails |

The key search now also gets the deposits that the service refused or replaced. Only a unit test of the deposit log shows that.

The first workload for the second theft had 8 s between the reports and missed the defect. The second stolen device is connected, so it
counts as a sibling, and the eviction takes 10 s instead of 5.

The earlier wait for pushes lasts as long as a gateway holds a commit. It added 28 s to a run of 4,000 users whose revocations ended just before it.

## Reconnects
A reconnect used to wait until its device had no call in flight, and failed after 60 s without having sent a request. That counted failures of
the simulator, and never tested a reconnect under a call. It also counted as a success before the new session was authenticated.

| Option | Verdict |
|---|---|
| `transport.Client.Reconnect` | It also drops the other devices of a shared connection, and moves to another node |
| `Disconnect` and `Connect` on time, and repeat aborted calls within their original timeout | Chosen. An application does this, and P7 judges the repeated messages |

The idempotency keys cost a worker about 1% of its heap.

## A removal of an evicted user
A restore on a loaded machine gave three violations of P7 that were the checker's. The rebuild had evicted two ordinary users, and the traffic then removed them.
That changes no leaf, so the checker expected every later message for them.

| Option | Verdict |
|---|---|
| Count the eviction as the removal | A second reader refused it: the messages in between would need no gap |
| End the membership at the commit that announces the removal, and accept a gap before it | Chosen. A message that is accepted between the removal and that commit is still a false violation |

## Rules and tests that changed since 0.2.0
A model that wrote none of these changes compared them with their predecessors. No existing workload changed. All are at least as strict, except:

| Change | What it gives up |
|---|---|
| The cause `before_seal`, for the new action `selective_commit` | An offline member loses this SDK's messages from such a commit until the seal. It first excused every user, and now excuses one |
| A group that the thief has emptied is not pending | Its status. It must instead accept no message while the stolen leaf remains |
| The test of saturated processors, after preemption was deleted | A revocation could take twice its idle time. It may now be delayed by 1.5 times the target delay of messages |
| A control probe from before the traffic | It replaces the three late ones in an overload, so it shows only that the earlier copy of the state decrypts |

## Can the tests of the fixes fail?
Forty-six fixes and rules of 0.3.0 were disabled one at a time with `go test -overlay`. One test still passed: that of changed node addresses stopped its nodes
before they had stored each other's addresses. It now waits for that, and fails without the fix.
