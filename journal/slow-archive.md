# A slow archive delays acknowledgements, and does not stop them

**Problem.** With 2 s for each request to the bucket, a revocation after a failover was not acknowledged within 65 s. The guess was that the new leader hands over before it is current, and a longer timeout for the voters' reads had changed nothing.
Logs of each step of the writer showed four causes. Each was a timeout after which the work started again.

| Change, in this order | Cause | The test's revocation, in one run |
|---|---|---|
| The voters read one chunk, with the store's own timeout | They needed a listing and a read within 3 s | Not run alone |
| An attempt that times out continues beside the next one | The first attempt ended at 2 s, so a read took 4 s and a write 8 s | Still none in 65 s |
| A repeated checkpoint waits for the same position | A call to a shard ends after 5 s, and each repetition added a new tick, which needs at least 6 s. No later one could succeed | 41 s, with three handovers |
| A leader hands over only if its writer fails, or finishes no step in 10 s | Its lag exceeded 10 s during the first comparison, which takes 16 s, and each successor began that again | About 26 s; three runs of the whole test took 30 s each |

The checkpoint was the livelock, and needed no failover. The account's own wait had the same form, with 10 s and a busy shard, so it has no timeout any more.

| Rejected | Why |
|---|---|
| A first timeout of 5 s | Moves the threshold, and a lost reply would cost 5 s instead of 2 |
| Starting with the timeout that last succeeded | A control loop, for the same result as overlapping attempts |
| A longer deadline for the checkpoint | Moves the threshold of the livelock |

**Cost.** A stalled call holds up to four connections. A node whose archive alone takes 2 or 3 s a request now keeps its leaderships, and acknowledges slowly.

**Left as it is.** Reads of old records give up after 2 s, a restarted replica's look at the head after 3 s, and a verification after 15 s. For them so slow an archive is an outage, and longer timeouts would delay callers and elections in a real one.
