# Isolating organizations

**Problem.** All queues were fair to sessions, groups or connections, and an organization has any number of those.
`TestFaultSurgeOfOneOrganizationDelaysTheOthers` runs a tenth of `workloads/surge.toml` in virtual time: ten organizations at about 70% of the links or of the
processors, and from second 5 one of them offers ten times its share. Each figure is one run with seed 37, and covers all 25 s.

| p99 of the others' acknowledgements; deliveries, ms | Links: messages | Links: commits | Processors: messages | Processors: commits |
|---|---|---|---|---|
| Control | 152; 193 | 152; 193 | 90; 88 | 90; 88 |
| Before | 11,010; 11,010 | 5,636; 5,898 | 590; 606 | 344; 303 |
| Fair queues, and a limit for each kind of request on any organization at twice the others' rate | 4,456; 4,850 | 7,471; 6,816 | 201; 184 | 401; 418 |
| At four times their rate | 303; 500 | 393; 1,475 | 184; 180 | 184; 180 |
| One limit for both kinds, and the delay of probes as a signal | 209; 311 | 184; 225 | 184; 176 | 188; 180 |
| A target of 5 ms instead of 10 | 213; 287 | 152; 193 | 119; 131 | 111; 111 |

[The last section](#the-final-figures) has the final figures. Fair queues were not measured alone.

## Why fair queues are not enough

A window keeps 150 ms of work in the processors behind it, and its minimum of 32 requests for each gateway and shard holds more. Those queues are FIFO.
[A lower target for everybody costs throughput](triple-load.md#cores). So only the organization in excess is held to short queues, by a rate. It replaces the loop on the rate of handshakes.

| Option | Verdict |
|---|---|
| A fixed window for each organization, in proportion to its users | Rejected on paper. Its constant is a workload's requests for each user |
| A limit that follows the others' latency | Rejected on paper. Batching makes latency several times its idle value on nodes that are 40% busy |
| Leaders decide who is in excess | Not needed. [Homes](home-gateways.md) give each gateway a mix of organizations, and only the signal of saturation must come from the peers |
| Equal shares | Kept for a leader's workers, which do not know the users. On a gateway, a tiny organization could take half from a huge one |
| A limit on refreshes | Not built. A refresh that waits loses its epoch, and P3 must hold for the organization that has the incident |

## Wrong guesses

- **Twice the others' rate is no abuse.** The organization with the busiest group had that, and the control's p99 rose from 152 to 819 ms.
- **A floor of "the capacity minus twice the others' traffic"** was meant to bound the harm of a delay that the load does not cause. For commits the others' traffic is tiny, so the floor disabled the limit.
  And when traffic began on a host that was already starved, the capacity was that of the first instant: a model served 32 of 500 messages a second. A wait for processors now counts only if the node keeps half of them busy.
- **A limit that lasts until its backlog is served** kept an innocent organization waiting for 30 s after a restart. It now grows quickly once the organization is not in excess.

## Not solved

- Refreshes are not limited. At ten times the peak's rate of refreshes, the others' p99 rose 1.1 to 2.2 times. At 110 times, which alone exceeds the capacity, it was 10 to 19 s and their revocations took up to 9.5 s.
- With seed 38 the control leaves the links idler, at 82; 92 ms. The surge of commits then gave 156; 233 ms, which misses the goal. A full link costs at least its target of 13 ms on each hop.
- With the data nodes' links limited too, the control had 233; 270 ms, and the surges 336; 426 and 287; 311.
- One pair ran on real processes, at a quarter of the workload and with all links limited. The machine starved the simulator, whose own deliveries took 13 s in the control and 31 s with the surge.
  The separate probe's p99 rose from 442; 541 to 557; 770 ms. No surge has saturated real processors.

## Repeated uploads

[A node cannot order incoming packets](triple-load.md#repeated-uploads-stopped-the-cluster), but it decides when a client hears the refusal that makes it upload again.

| Build | `TestFaultRepeatedUploadsDelayARevocation` |
|---|---|
| Before | 12.4 s |
| Refusals are paced by the delay of the probes that are sent anyway, four a second | 7.9 and 6.7 s. The link filled between two probes |
| The pacer sends its own probes | 0.6 s |

A fixed rate of refusals for each client was rejected: it would have to delay an honest client's first error for minutes. The first upload of each connection still arrives unpaced, and in that test
cuts the nodes off from each other for 19 s. Conflicts of commits and accepted duplicates are not paced.

## The restart of all nodes

In `TestFaultRestartOfBusyGatewaysStopsPushes` no push had stopped. Devices were not connected: they skipped a gateway that was silent for 0.4 s, after it had paid for the key exchange, and left the times that it had reserved unused.
The test's limit on handshakes alone needs until 16 s after the kill.

| Build | Slowest delivery, s |
|---|---|
| Before | 30.5 |
| No loop on the rate of handshakes. It gave the processors to messages, and [had never shown a gain](controllers.md#each-remaining-loop-switched-off) | 31.3, 30.8 |
| A client skips no node after a refusal | 23.7 |
| Nor after all nodes have failed, and its timeout counts from the last byte. **Kept** | 22.2, 22.6, 23.5 |
| Also: the index is loaded at the authentication | 21.4, 21.9, 21.9 |
| That, and fewer pings after a slow handshake | 21.4, 21.6, 22.0 |
| That, and a larger burst of handshakes | 26.1, 29.1 |
| That, and instead the rate of new records follows the processors | 20.4 to 22.0 |
| That, and instead pushes wait 0.9 s on saturated processors | 20.2, 20.9 |
| The index at the authentication, and both of those | 20.1, 20.5 |

None met the test's 20 s, so only the changes that remove waste were kept. The gateways' processors are saturated from the first handshake to the last, half of the time by handshakes.
The last device is admitted 17 to 18 s after the kill, and then needs about ten round trips through queues of 0.25 s.

### A second attempt

A trace of each segment showed that the gateways' work, not a round trip, sets the end: 6.3 s of handshakes, 5 s of calls between nodes and 3.7 s for the devices' 33 segments each.
The limit on handshakes admits the last device after 14.7 s, and each of its 16 hops then waits about 0.2 s. The figures are the slowest delivery, before: 22.2 to 22.4 s.

| Change | Alone, one run | Kept |
|---|---|---|
| The index is loaded at the authentication | 21.1 | Yes |
| A client that a busy node has admitted pings and suspects it later. In one run without this, suspicion made 468 handshakes of 330, and the result was 26.3 | 21.6 | Yes |
| The router probes for a new leader later while that node answers for other shards. The probes fell from 350 to 10 a second. They had grown with gateways times shards, whenever a reply took 0.2 s | About 0.5 s less, with the others | Yes |
| No report of an upload's progress for the first frame | Not visible | Yes |
| Pushes wait for up to eight times the processors' queue, or 0.8 s | 21.9 with twice | No. With the others it gave 18.5 to 21.9, and the wait alone keeps a saturated gateway's p99 near 1 s |
| The same only while clients wait for a handshake | | No. 18.9 to 21.0 |
| Streams are read less often on saturated processors | 23.6 | No |
| The summary is sent with the authentication, and served before the account is followed | 22.1 | No. Reading the user's groups takes as long |
| One probe of the link at a time; a larger burst of handshakes | No gain with the others | No |

The kept changes give 20.3 to 21.8 s in eight runs, so **the test still fails**. Untried: returning the user's groups with the device's state, which saves one call of three.
A lost zone is normal after 9 to 11 s as before, of which the limit on handshakes needs 5.5 and the detection 2.5. In four of eleven runs the p99 exceeds 1 s again, 4 s after the zone's return.
The first devices then move back while the returned nodes still catch up. No fix was tried.

## The final figures

`TestFaultSurgeOfOneOrganizationDelaysTheOthers`, in virtual time, one run each. Ten organizations use about 70% of a resource, and one then offers ten times its share.
The cells have the p99 of the others' acknowledgements and deliveries in ms, including the onset. The goal is twice the control. Their revocations of 20 groups took under 0.4 s.

| Saturated resource | Control | Surge of messages | Surge of commits |
|---|---|---|---|
| The gateways' links | 160; 188 | 225; 287 | 172; 209 |
| Processors | 86; 82 | 135; 147 | 119; 125 |

Another seed reached **2.5 times** its control, and refreshes are [not limited](#not-solved).
