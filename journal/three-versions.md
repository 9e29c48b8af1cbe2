# Three versions on one machine

The only comparison of 0.4.0 with 0.3.0 was shortened and unchecked, and there was none with the [baseline](baseline.md).
So 79fed18, 1e6e5133 (0.3.0) and 70f9e968 (0.4.0) ran the whole `headline.toml` in that order, three times, with default settings, the checker and the fresh seeds 58201 to 58203.
The machine had 32 cores of an AMD EPYC without AVX-512 IFMA, and ran nothing else. Each version ran its own simulator, so a difference includes the simulator's.
79fed18 cannot derive a population, and built it through the API. Later commits of 0.4.0 were not timed.

Every run exited with 0, had no violation, verified every group and saturated the load generator. The exit code of 79fed18 ignores failed calls.

| Three runs | 79fed18 | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Done, 3,000 groups, first run, ms | 8541, 3122, 2668, 6826, 3018 | 1133, 1272, 831, 1070, 1049 | 988, 967, 1277, 1026, 1183 |
| Second run | 2711, 2474, 2377, 2734, 10658 | 1065, 1263, 1351, 982, 1450 | 1101, 1037, 1203, 1070, 1126 |
| Third run | 3203, 2347, 4038, 2896, 5828 | 1292, 1269, 1012, 874, 1191 | 1288, 1261, 1217, 854, 1052 |
| Acknowledged, 3,000 groups, median/maximum, ms | 433/5856; 175/8793; 756/3710 | 98/117; 129/235; 97/134 | 129/138; 131/146; 133/231 |
| Usable, the same | | 2590/4174; 2646/2969; 2416/2439 | 2500/3016; 2541/2840; 2899/3413 |
| Done, 150 groups, the same | 524/1074; 508/1007; 510/824 | 584/1030; 618/1006; 543/1011 | 309/468; 297/404; 290/488 |
| Acknowledged, the same | 225/673; 247/574; 240/538 | 271/464; 259/413; 220/413 | 116/203; 115/162; 113/225 |
| Failed calls | 13,430; 6,232; 7,227 | 0 | 0 |
| Messages a second | 3078; 3557; 3537 | 4027; 4014; 4030 | 4028; 4016; 4032 |
| Commits a second | 71; 128; 117 | 275; 274; 276 | 275; 274; 277 |
| Deliveries a second, thousands | 59; 85; 86 | 117; 119; 130 | 94; 101; 102 |
| Background acknowledgement p50/p99, ms | 17826/59769; 7078/40894; 8258/44040 | 50/434; 54/508; 46/500 | 30/819; 27/901; 33/786 |
| Background delivery p50/p99, s | 29.9/75; 14.4/55; 16.5/61 | 0.44/3.7; 0.54/3.6; 0.47/3.1 | 5.5/29; 4.6/23; 7.1/39 |
| The probe's acknowledgement p50/p99, ms | | 21/111; 27/115; 17/111 | 10/43; 10/38; 10/36 |
| The probe's delivery p50/p99, ms | | 28/119; 31/121; 24/117 | 12/70; 12/66; 12/58 |
| Server cores | 4.17; 4.18; 4.12 | 5.20; 4.99; 5.03 | 5.85; 5.72; 5.78 |
| Sent, MB/s | | 99.5; 97.1; 101.2 | 112.1; 110.0; 114.5 |
| The nodes' memory, GB | 4.31; 4.18; 4.07 | 6.50; 6.46; 6.49 | 7.04; 7.02; 7.02 |
| The load generator's cores | 11.5; 13.6; 13.6 | 12.3; 12.1; 12.5 | 11.9; 12.0; 11.9 |
| Set-up, s | 251; 208; 206 | 21; 22; 21 | 22; 22; 22 |

The host withheld 554, 21 and 7 s of CPU time from the two old versions together, and 4 to 5 s from each run of 0.4.0.

For 3,000 groups, 0.4.0 and 0.3.0 overlap. For 150 groups, 0.4.0 takes half the time. The shortened runs had shown equal medians there, and maxima of 338 to 387 ms, which met the goal; the whole workload misses it.

**Delivery to background devices is ten times slower than in 0.3.0**, while the probe's is twice as fast. The cause was not measured. Those devices share one saturated process and its connections.
They also decrypted about a fifth fewer messages during the measured phase, so some of the gain for 150 groups may be CPU time that they left to the committers.

## The browser

`BenchmarkRevocation` ran alternately on such a machine, with Chromium 156. The ranges of the two builds overlap, and neither meets a goal in every run.

| Three runs, s | 17c1af84 | 7a2d0fa6 |
|---|---|---|
| Done, colleague online | 0.72; 1.18; 0.64 | 1.40; 1.20; 0.61 |
| Done, colleague offline | 19.0; 15.7; 18.8 | 18.1; 17.8; 17.0 |
| Link, six samples | 9.6 to 11.4 | 9.6 to 10.4 |
| Longest task of the main thread, in ms | 88 | 87 |

## The push delay does not explain the slow deliveries
We guessed that it did. One checked run each on a busy machine (seed 771, 92 to 96% busy) gave the background devices a median delivery of 5.8 s with a `max_push_delay` of 150 ms, and 1.4 s with 20 ms.
The runs had different shares of the processors, so they show only that the old delay is no cure.
