# A refresh exceeds the link or the processor

**Open.** Found by the model that measured [floods](../quotas.md#larger-groups), by `full_links`, and by an independent model tester of the clients.

**Symptom.** A revocation takes over 60 s (P3). Its groups read as pending meanwhile.

**Cause.** With no other member online, only a sibling can commit: the service has no group secret, and an eviction needs a commit too. In a blank tree RFC 9420 makes each commit
encrypt to every leaf, which takes 82 bytes and one HPKE operation.

| Case | Least time |
|---|---|
| 3,000 groups of 190 at 8 Mbit/s | 570,000 leaves are 47 MB, or 47 s. P3 fails beyond 730,000 leaves, or below 6.2 Mbit/s |
| The test's 100 groups of 150 at 0.15 Mbit/s | 1.2 MB, or 66 s. 14 runs took 76 to 120 s, because the model delivers 64 KB at a time, and 3.5 s of silence end a connection |
| The same through nodes of 0.6 Mbit/s | Each node sends about 6 MB in a run without that limit, or 80 s |
| A browser in 3,000 groups of 31 | 90,000 encryptions on one thread. The measured 70 to 77 s are 0.8 ms for each |

**A thief's flood** is no longer a cause by itself. It added 48 s in 0.2.0, and [at most 4.4 s](../quotas.md#larger-groups) since the quotas and the limit on replays.
Two further runs of the worst flood, on 14 shared cores without priority, took 57 s at a load average of 74 to 113, and 70 s at 140 beside other tests on those cores.

**Nodes that are slower than the phone** do worse than their links demand. At 1 Mbit/s and below, the phone's 8 Mbit/s filled a node's incoming link, it repeated over 1,300 commits, and in half of 14 runs no seal was
reported until the limit ended. At 2 and 4 Mbit/s the seal took 0.3 s, and the refresh 28 and 8 s.

**Cost.** None: there is no fix.

**Tests.** `TestFaultCommitsExceedThePhonesUplink`, which also requires the seal within 3 s and no other violation, `TestFaultCommitsExceedTheNodesLinks` and `TestFaultLoneBrowserRefreshesTooSlowly`.
