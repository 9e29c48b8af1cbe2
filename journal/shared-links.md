# Devices behind one full link

**Problem.** After a zone was cut off in the [third peak run](where-the-time-goes.md#ranked-causes), the devices of the large workers kept losing their connections, and the others did not.
That run recorded no causes. An office behind one uplink has the same shape as such a worker.

## Reproduction

The client now reports why each connection ended, and the simulator counts that for each second.

Real processes ran in network namespaces around a router: 3 data nodes, 3 or 6 gateways, and a worker with an organization of its own for each variant. A worker had about 490 connections and received about 12.5 Mbit/s.
A token bucket on the router limited it, with a queue of 100 ms and 128 KB that drops packets. The MTU was 60,000, and TCP used BBR. A zone was cut off for 20 s, and the link had a tenth of its rate for the first 4 s of that.
That stall stands for the peak run's large workers, which received under half of their usual bytes during the cut. The machine's load average was 125 to 650.

In the first such run, with 670 connections on 27 Mbit/s, the limited worker had 5,517 requests with an unknown outcome and the unlimited one 103. Forty seconds after the zone's return, 6% of its connections still ended each second, against about 3% in the peak run.

1. The full link drops a quarter of its packets. TCP doubles its timeout with each loss of a segment, so a healthy connection is often silent for 1.4 or 3 s.
2. The client pings, and dials another node 0.7 s later. That handshake often succeeds first, which the client took as proof that its own link was not the cause.
3. It drops what was in flight, authenticates, resumes and repeats its calls. Within 3 s it does most of that again, to return to its preferred node.
4. Those bytes take the capacity with which the backlog would drain.

The read timeout did grow by half with each failure, but reached a connection only after the next one, and started again after 30 s without a failure.
We infer that this was the peak run's cause. Its signature matches, but it has no counters of TCP, and we do not know why those workers' capacity fell.

## Options

Each figure is one worker on 14.5 Mbit/s, about 87% used, in one of two runs. Organizations differ in their traffic by some percent, which matters at that load. Timeouts and latencies cover the 34 s from 10 s after the zone's return.

| Option | Unknown outcomes | Connections that timed out | Acknowledgement p50, ms |
|---|---|---|---|
| Unchanged | 6,915; 7,412; 11,034 | 1,260; 1,376; 1,264 | 1,229; 1,147; 1,638 |
| As a bound: always the longest timeouts, and no return after late answers | 1,363; 1,514; 4,273 | 375; 419; 664 | 442; 418; 557 |
| The longest timeouts and postponed returns after two timeouts in 30 s | 3,120; 3,252; 3,540 | 910; 886; 849 | 639; 721; 557 |
| That, and timeouts that grow with each answer over 100 ms late | 340; 1,840; 1,864 | 5; 462; 319 | 221; 426; 385 |
| The same state after two pings in 30 s that wait 300 ms | 466; 1,409 | 34; 402 | 223; 369 |
| **After two that wait 0.7 s** | 2,497; 4,932 | 509; 857 | 377; 504 |

We chose the last. The two before it gain more, but would also slow the failover of every client on a long route or a busy machine. A ping that waits 0.7 s already made the client dial.
The longer timeouts and the postponed return were not separated in a valid run.

Two more runs gave each of six organizations both builds, with the same plan and link. The link's limit ends with the traffic, so a p99 of 19 s means that those deliveries waited until then.

| Before, after | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Unknown outcomes | 11,006; 5,290 | 8,742; 1,038 | 10,488; 4,698 | 7,506; 1,303 | 7,178; 2,378 | 14,224; 5,684 |
| Connections that timed out | 1,079; 820 | 907; 119 | 1,221; 839 | 800; 145 | 937; 327 | 1,114; 926 |
| Acknowledgement p50 in the median second, ms | 647; 336 | 352; 172 | 983; 344 | 344; 168 | 352; 178 | 1,704; 352 |
| Delivery p99 in the median second, s | 20; 19 | 19; 2.2 | 20; 19 | 19; 2.2 | 19; 10 | 19; 19 |

A seventh organization had the same limit and no stall, and a p99 under 0.5 s with both builds. So the lost zone alone did not start the loop. At 16 Mbit/s, three workers of each build showed no clear difference.

**The cost.** After two late pings, a client leaves a dead node after 5 s instead of 0.7 s, for a minute, and returns to its preferred node up to a minute later. A revocation keeps the short timeouts.

## What went wrong

- The first attempt recovered by itself. It had a bridge, a queue of 2 s, a use of 70% and no stall.
- Virtual time drops no packet. With a deep queue at 85%, dials timed out for 30 s, but open connections survived, unlike in the peak run.
- We first let the timeout decay with a half-life of 10 s, and took only answered pings as evidence. An idle device pings so rarely that its connection failed before it had any. A slow handshake as evidence did not help either.
- Rates that were set from 12 s of each worker's traffic ranged from 12 to 17 Mbit/s, and decided the comparison. One early run made the first option look like a cure.
- Two runs were invalid, because the processes got too little CPU time.

## Open

**This is a mitigation.** At 87% half of the workers had not recovered by the end, nor had those with the bound: some connections are silent for over 5 s. The link needs fewer losses, and so less data in flight.
Each connection's window starts at 24 KB, or 3 s of its share of such a link, and the gateway does not know which connections share one.
