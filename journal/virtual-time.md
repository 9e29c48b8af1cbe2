# A cluster in virtual time

**Problem.** The feedback loop after a lost zone showed only in runs of 50 to 200 core-hours, which could not be repeated.

## Choices

| Question | Choice | Reason |
|---|---|---|
| A second harness? | No: `localcluster` and the runner take a `Simulation` | Thefts, faults, verification and the checker stay written once |
| Where is processor time charged? | In the network, as a delay of each segment | A sleep inside a write would hold TLS's mutex, and the product needs no hook for each cost |
| Real limits, or scaled ones? | Cores, handshake rates, backlogs and traffic are all a fiftieth | 2,000 connections already take two minutes of a core |
| Syncs of the write-ahead log | Postponed until a crash | Pebble's memory file system copies the whole file in each sync |

A handshake costs the measured 1.1 ms, and a delivery of 3 KB the measured 29 µs. The other costs are estimates, not measurements.
Data nodes are 80 to 90% busy in the gateway scenarios, so a lost zone leaves less spare capacity than it should.

Four locks were held across I/O, and so would stop virtual time: those of a group's coordinator, of archiving, of lease removal and of topology updates.

## Results
Virtual seconds, one run of each seed: 1 to 3 for the lost zone, and otherwise 1. d04d03e still has the overload code of 0.2.0. "After" includes dd2da20 ([recovery.md](recovery.md)).
No run had a violation or a failed call.

| Scenario | Measure | d04d03e | After |
|---|---|---|---|
| Lost zone | Acknowledgement p99 | 14.9, 19.4, 18.9 | 1.7, 1.5, 1.5 |
| | Slowest lockout from a cold phone | 17.5, 22.1, 29.5 | 2.6, 3.2, 2.3 |
| | Normal after the cut | not before the return | 19, 13, 17 |
| | Normal after the return | 10, 12, 15 | 11, 3, 11 |
| | Attempts to connect that a full backlog dropped, in seed 1 | 18,428 | 0 |
| Restart | Acknowledgement p99 | 34.6 | 16.3 |
| | Slowest lockout, with the 2 s of the outage | 24.0 | 4.3 |
| | Normal after the start | 42 | 21 |

So the old code's full backlogs and slow lockouts are reproduced. Its failed calls and minutes without recovery are not. The model has no memory pressure
and no processors in devices, its users have 20 groups instead of 150, and its record caches are not scaled down.

Latency was normal 8 s after a gateway was killed, and 19 s after one became paused, noisy or slow. The slowest lockouts took 2.2, 2.2, 1.0 and 3.4 s.

`full_links`, at 9.1 Mbit/s, had no violation and 10,363 failed calls. One lockout
took 15.8 s while its account's leader was killed, and was not traced. 14 of its 25 thefts were reported only at second 142, after the cap had ended.
We infer that the runner waited for the stolen device's earlier requests.

## Release 0.3.0
Seeds 41 to 43 at full size, in virtual seconds. No run had a violation or a failed call. Normal is the report's threshold, which is stricter than the 1 s of [recovery.md](recovery.md).
Each fault but the restart lasts 20 s, so 19 or more means that latency was not normal while it lasted. [The thefts alone cause 16 to 19 s](recovery.md#one-gateway-in-virtual-time).

| Scenario | Normal after the fault's start | After its end | Slowest lockout |
|---|---|---|---|
| `killed_gateway` | 13, 16, 19 | 0 to 4 | 1.8 to 2.1 |
| `paused_gateway` | 19, 19, 19 | 3 to 5 | 1.8 to 2.2 |
| `noisy_gateway` | 19, 20, 20 | 0 to **6** | 1.0 to 1.3 |
| `slow_gateway` | 17, 19, 19 | 0 to 4 | 2.6 to **4.8** |
| `lost_zone` | 19, 19, 30 | 8 to 10 | 2.2 to 2.4 |
| `restart` | 18, 19, 19 | 16 to 17 | 4.2 |

Three of the 18 runs exceed the limits of `-seeds`: one of `noisy_gateway` and two of `slow_gateway`.

One seed of `audit` at 18d5517 passed, in 14 minutes on a busy machine, while the same code failed 884 calls on [separate machines](fault-test.md#release-030). With a tenth of the
traffic and a quarter of the revocations, no device has a backlog and hot groups stay open between seals. The scaled `restart` likewise needs 17 s where real machines need 50 or more.
So a pass here does not replace a run there. `audit_segments` has not been run.
