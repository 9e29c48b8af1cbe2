# Three times the capacity

**Problem.** Under three times the capacity of links or cores, the goals are 90% of that capacity served and revocations within twice their idle time.
Links served 60 to 70%, and saturated cores half of what 169307f served ([overload.md](overload.md)). The set-ups are those of [controllers.md](controllers.md).
A figure is one run, unless several are listed.

The first runs measured almost no revocation under overload. The simulator delayed a report until all three control probes, which are ordinary messages, were
acknowledged. It now waits for one, which is what the check needs. Reports are still late, so the *Links* set-up used a temporary build that waits for none, and is not checked.

## Repeated uploads stopped the cluster

`full-links.toml` on separate machines lost all its leaders after 64 s, before any restart, and for over a minute. One revocation took 108 s, which breaks P3.
Messages expired in the gateways, and each session repeated four a second. Those 8,000 uploads a second filled the nodes' *incoming* links, where no class has priority.
Each reconnection then sent the whole backlog again. The emulator on one machine had never shown this.

| Change | Highest incoming rate, of 135 Mbit/s | Slowest revocation |
|---|---|---|
| None | 135 | 108 s |
| Retries have a rate in bytes, and uploads need a token after a lost connection too | 97 to 116 | 1.3 to 2.3 s |
| `OVERLOADED` discards a session's saved tokens | 88 to 92 | 1.0 to 1.3 s |

The protection is in the SDK. A node cannot defend its incoming link against clients that lack it.
Reading such a connection more slowly was considered and not built: the client can open another, and an SDK whose first uploads are refused would take the node for silent.
In `TestFaultRepeatedUploadsDelayARevocation`, 320 such connections to each node of 8 Mbit/s make a revocation take 9.6 to 12.9 s instead of 0.04 s (eight runs in virtual time).

## Links

Sends paused while pushes lagged. Each pause ended with all windows starting their minimum at once, which was about 15 s of the small links' capacity (calculated).
A gateway now has one rate, which a proportional-integral loop sets from the lag. On the small links the pushed bytes rose from 77 to 87% of capacity, and the slowest lockout fell from 3.6 to 1.5 s.

| `full-links.toml`, capped from second 24 to 142, all nodes restarted in turn | Result | Goal |
|---|---|---|
| Violations, also in an earlier run | 0 | 0 |
| Bytes to devices in the first 60 s | 9.8 MB/s, 88% of capacity | 90% |
| 300 groups done before the restarts, 4 users | 0.68 to 0.89 s | 0.60 s |
| Slowest of 25 revocations: lockout; done | 1.7; 2.1 s | |
| Latency normal | 10 s after the cap ended, and within 4 s of the backlog's end | 5 s after the backlog |

Capped from the start, with a revocation every 6 s, it served 83%. In the earlier run, a revocation at the moment of the cap took 5.5 s.
On one busy machine with emulated links, the workload had no violation, but its slowest revocation took 16.8 s. We have not established why.

The roofline is the uncapped rate times the cap's part of the uncapped traffic, 11.2 MB/s. The links were 93 to 95% used, and we infer that messages which lost their epoch while they waited take the rest.
A revocation's 0.6 MB need 0.1 s on such a link, so its floor is about 0.4 s. Its first steps cross queues that preemption has not emptied yet, at 36 ms for a round trip between nodes.
Targets of 20 ms for the link and 0.8 s for the lag served 2% more, and took the median lockout from 0.31 to 0.50 s. They were not kept.

## Cores

The halved throughput was the link's window, which took the probes' waits for processors for a full link. They are now subtracted. With three nodes together on one core and the traffic of `overload.toml`:

| Build | Messages a second | Commits a second |
|---|---|---|
| 169307f, on another machine | 1,156 | 744 |
| Before | 1,673 | 455 |
| Without the link's window | 2,236 | 590 |
| Waits subtracted | 2,041 | 981 |
| That, and a target of 19 ms while processors are saturated | 662 | 681 |

I had expected the last row to be the solution, and it passed the model, in which a message has a fixed cost. But a real message is cheap only in a large batch.
A load that the nodes could carry became an overload that sustained itself. So queues are short only while a revocation runs.

The *Cores* set-up serves 42,500 messages a second without request windows (41,800 to 43,700 in four runs), which we take for its capacity:

| Target for messages | Part of capacity | Median revocation; 0.19 s when idle | Slowest |
|---|---|---|---|
| No window, and 8,192 in flight | 100% | 0.83 to 1.02 s | 2.3 s |
| 150 ms, kept | 93%; 85% while the host took half a core | 0.64, 0.63 s | 2.2 s |
| 75 ms (89f4ba9) | 83, 77, 78%; 60% while the host took half a core | 0.35, 0.42, 0.39, 0.44 s | 1.5 s |

Neither meets both goals. A revocation's first request waits for the queue that large batches need, so its floor is the idle time plus the target. We kept the throughput.
After an overload of 10 s, the median latency was normal within 2 s. With three nodes on one core the minimum windows alone hold about 1 s of work, and revocations took 2 to 6 s.

Preemption is deleted ([controllers.md](controllers.md)). It was wrong twice. With up to half of the time, it turned the short backlogs of the fault test into thousands of failed calls. And in `headline.toml` it delayed messages by up to 0.4 s
behind a backlog that the revocation itself had caused. It then took a tenth of the time, and only from a backlog that has lasted 1 s.

An administrator's revocation travelled in the class of messages, and so waited for full links. Reading the code found that, and no run.
