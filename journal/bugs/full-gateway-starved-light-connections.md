# A gateway with a full link starved light connections, and gained clients

- **Found by** CI: 104 messages of the probe in `zone-loss-small.toml` took over 60 s, with the machine 28% busy.
- **Symptom.** After the zone had returned, one or two gateways stayed at their cap to the end while others had a third of theirs to spare.
  One run ended with 271 sessions on one gateway and 111 on the other of its zone. A write of catch-up waited 25 s there.
- **Cause.** Two faults, and no wasted bytes.
  1. A queue of the link served its connections in turn, each with up to 32 KiB, and catch-up has a seventh of the pushes' share.
     With 230 connections that is about 1.5 KB/s for each. A group that is behind stays in that queue, so even the probe's 2.4 KB/s never caught up.
     Any connection could get there, because live pushes waited in one FIFO queue until they were deferred.
  2. Clients move to their homes during the run. A client moved only with no call in flight, which is rare on an overloaded gateway, and
     that gateway still admitted moves. So clients moved only towards it. The rate of new records follows the median node, and did not fall.
- **Why only some runs.** After a slow set-up, some gateways are in the plan when the devices connect, and redirect theirs at once. The others do so over 100 s.
  Runs that began with even sessions passed. The [partial plans](partial-plan-moved-clients-between-zones.md) of that moment were a further fault.
- **Fix.** Each queue is divided among connections by start-time fair queueing. A gateway refuses moves while catch-up has waited 2 s for its link.
  A client postpones its move only for a revocation.
- **Wrong guesses.** Segments copied twice, and repeated reads: the bulk lane carried 58 of 1,700 MB, most of it the outage's log entries, and no segment is written within the run.
- **Cost.** The heaviest connections of a full gateway wait longer. A move can repeat a call in flight that is unanswered after 2 s, as a return from another node already could.
  A slow node keeps its clients while all others are that far behind.
- **Tests.** `TestLightConnectionKeepsUpOnOverloadedLink` (a mean delay of 0.2 to 0.4 s, and 3.7 to 17 s without the fix), `TestMoveIsRefusedWhileCatchUpWaitsForTheLink`,
  `TestClientMovesToItsHomeWithCallInFlight`.

## Runs of `zone-loss-small.toml`

Most ran two at a time, with 5 cores each, on a busy machine. The run fails at 60 s for a send or for a delivery of the probe. Times are maxima in seconds.

| Build | The probe's delivery | Send | Delivery to any device |
|---|---|---|---|
| 0.2.0; f5ac510 | 42; **60** | 16; 37 | 81; 90 |
| Before the fixes. The first had a cap of 22 instead of 31 Mbit/s, since its first 5 s lacked CPU | **60, 60**, 21 | **63**, 34, 35 | 102, 89, 55 |
| Fair queueing alone | 18 | 51 | 90 |
| And the rules for moves. The last two had a [stall of the disk](common-disk-stall-made-most-nodes-slow.md) | 20, 19, 38, 35, 58, 29 | 39, 33, 35, 57, 41, **60** | 89, 52, 70, 93, 89, 78 |
| And [complete plans](partial-plan-moved-clients-between-zones.md); nine runs | 15 to 23 | 28 to 44 | 37 to 72 |
| And [repeated sends that keep their position](repeated-send-lost-its-queue-position.md) | 14, 20, 14, 24, 20, 15, 18 | 21, 28, 26, 26, 29, 21, 18 | 47, 55, 39, 54, 46, 37, 38 |
| The same with a stall of the disk, and a cap of 30 Mbit/s | 21, 33 | 28, 40 | 42, 57 |

What remains is the backlog of sends from the outage and from the returning replicas' catch-up. The heaviest connections still get their records up to 57 s late.
