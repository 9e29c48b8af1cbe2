# What the fixes of 0.3.0 cost

5203d39 (0.2.0) and b6adc65 ran `headline.toml` alternately, three times each, with the fresh seed 31907 and the checker. The machine had 32 cores of an AMD EPYC without
AVX-512 IFMA, and ran nothing else. No run had a violation or a failed call.

**The load generator was saturated in every run, and the host withheld CPU time unevenly.** The latencies therefore show no difference between the versions.
Memory, disk and bytes vary little between runs. The table compares whole releases, so it does not attribute a cost to one fix.

| Runs 1; 2; 3 | 0.2.0 | 0.3.0 |
|---|---|---|
| CPU seconds that the host withheld | 370; 1,192; 633 | 51; 1,130; 66 |
| 3,000 groups, done: median of 5, s | 2.3; 3.7; 4.0 | 1.4; 6.3; 2.4 |
| The same: maximum | 2.9; 11.1; 5.6 | 2.4; 10.4; 2.5 |
| The same, acknowledged: maximum | 0.40; 0.83; 0.58 | 0.32; 1.65; 0.44 |
| 150 groups, done: median of 40, s | 0.58; 0.75; 0.65 | 0.57; 1.09; 0.88 |
| The same: maximum | 1.6; 3.5; 1.7 | 1.2; 3.2; 1.8 |
| The probe's delivery p50, ms | 52; 107; 74 | 38; 131; 55 |
| Delivery p99 of all devices, s | 6.6; 67; 40 | 18; 75; 36 |
| Server cores | 4.8; 5.4; 5.1 | 5.3; 5.8; 5.9 |
| Sent, MB/s | 93; 91; 93 | 103; 102; 104 |
| Peak memory of the nodes, GB | 8.5; 8.5; 8.6 | 7.4; 7.5; 7.6 |
| On disk, GB | 8.7; 8.8; 8.7 | 7.7; 7.7; 7.7 |
| CPU seconds of the whole run | 6,508; 6,733; 6,532 | 6,796; 7,574; 7,316 |

In the second run of 0.3.0, 6 of the 15,004 groups evicted the user instead of replacing the leaf.

The same comparison ran again with b9eed17, which has the synced commit mark, and the seed 41907. Again no run had a violation or a failed call, and the load generator was saturated.
In the quietest pair, the third, messages and small revocations took about two to three times as long as with 0.2.0. The later fixes, such as the wait for former groups, were not timed.

| Runs 1; 2; 3 | 0.2.0 | b9eed17 |
|---|---|---|
| CPU seconds that the host withheld | 838; 104; 3 | 30; 9; 8 |
| 3,000 groups, done: median of 5, s | 2.2; 1.7; 1.4 | 1.5; 2.4; 0.9 |
| The same: maximum | 3.3; 3.1; 1.5 | 2.7; 3.3; 1.0 |
| 150 groups, done: median of 40, s | 0.75; 0.56; 0.28 | 0.73; 0.71; 0.71 |
| The same: maximum | 1.3; 1.2; 0.7 | 1.3; 1.3; 1.4 |
| The probe's delivery p50, ms | 70; 46; 17 | 58; 57; 43 |
| Delivery p99 of all devices, s | 15.5; 2.0; 0.8 | 10.7; 3.5; 1.7 |
| Server cores | 4.9; 4.9; 4.9 | 5.5; 5.4; 5.3 |
| Sent, MB/s | 94; 95; 95 | 105; 104; 104 |
| Peak memory of the nodes, GB | 8.5; 8.4; 8.4 | 7.6; 7.4; 7.7 |
| CPU seconds of the whole run | 6,564; 5,931; 5,815 | 6,748; 6,526; 6,455 |

`zone-loss-small.toml` ran in the same way at 5203d39 and 47f2f36, before [the fixes for full gateways](bugs/full-gateway-starved-light-connections.md).
The probe's slowest delivery took 46 s, over 60 s and 26 s with 0.2.0, and 16, 54 and 28 s with 47f2f36. The slowest revocation of 300 groups took 0.9 to 1.2 s, against 1.8 to 2.6 s.
