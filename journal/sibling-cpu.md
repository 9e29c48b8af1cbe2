# Where a revocation's time goes

Delegation, which this entry mentions, was deleted in 0.3.0 ([replacement.md](replacement.md)).

## Problem

A user in 3,000 groups took up to 1.7 s in `headline.toml` on separate machines, no less than with 169307f. We assumed that the uplinks or the
service were the limit. A temporary log of every scheduler event showed that it was the siblings' CPU time.

## Timeline and roofline

Two siblings, each with 4 cores, 50 ms and 50 Mbit/s. Milliseconds from the report. The measured columns are one run of 8d804d9, for its fastest and its
slowest user. Each user's two siblings shared a machine with 8 virtual processors.

| Stage | Roofline | Fastest | Slowest |
|---|---|---|---|
| The report is sent, with the inner commit | 0 | under 10 | under 10 |
| Its response has the credential and generations: a round trip, a log write and a ledger write | 60 | 88 | 99 |
| The helper's first response, after it has reserved generations | 175 | 216 | 243 |
| The last request is sent: 6.9 MB of commits over two uplinks | 640 | 752 | 1,283 |
| Done is heard: a round trip and two log writes | 700 | 774 | 1,369 |
| CPU time of both siblings | 1,600 for the commits alone | 4,000 | 5,500 |

The last requests can be duplicates of the other sibling's, and CPU time includes following the logs. The slowest user's processes each got only 2 cores, on a host
that was slow in all five runs. A commit's response took 82 to 137 ms at the median, of which 50 are the round trip and up to 20 the link's queue.

## What limited the CPU

An execution trace of one sibling, for 0.82 s on 4 cores (3.3 s in all):

| | Time |
|---|---|
| Computing refreshes, of which reading the store is a quarter and assisting the garbage collector up to a sixth | 1.43 s |
| Background garbage collection, in 22 cycles | 0.44 s |
| Slots blocked on the weak pointers that cached tree chunks | 0.26 s |
| Slots blocked on locks and reads | 0.27 s |
| Collector's pauses, times 4 | 0.17 s |

| Change | Effect by itself |
|---|---|
| A state that was loaded for its refresh is freed at once. The device applies its commit later, like a sibling's | CPU time until done fell from 4.0-5.2 to 3.6-4.4 s, and done from 0.91-1.63 to 0.89-1.23 s (four users each). The later work is larger |
| Chunks are decrypted into reused buffers, without weak pointers | Loading 3,000 groups allocates 193 MB instead of 290, in 38 collections instead of 63 |
| Refreshes get half as many CPU slots again | Not measured by itself. Twice the slots and `GOGC=400` together gave 0.87-1.05 s, at 166-221 MB |
| An account of up to 256 groups loads its trees while the report is on its way | Not measured by itself. Loading is a quarter of a commit |
| The gateway pushes held commits when the report arrives | Of 150 refreshes, 0 to 5 lose their epoch, instead of up to 46 |

## Memory

The peak followed the refresh, when the state cache held 256 trees with the indexes that their commits had loaded: 14 MB of a live heap of 28. Now only the last 16 keep those.
Peak RSS fell from 109-132 to 88-101 MB. Applying own commits later costs some of that again, because they wait in memory. The store's page caches went from 2 MB to
256 KB for each of five connections, which also made reads 6% cheaper.

## Results

Three nodes of 8 cores, derived populations, and the event log still on. Each figure is one run. In the first two rows a host took up to 2.4 of a node's cores.

| Workload | 3,000 groups, median and maximum | 150 groups, maximum |
|---|---|---|
| `headline.toml`, siblings on 8 machines of their own; no violation | 1.10, 1.41 s; 1.23, 1.37 s | 381; 343 ms |
| The same, siblings beside the background devices on 12 machines | 1.21, 1.69 s; 1.28, 1.51 s; 1.04, 1.51 s | 335; 306; 290 ms |
| The same on 5 machines, which were saturated | 1.35, 1.73 s | 355 ms |
| Cut to four and six users, on 2 of those 5 machines by themselves | 0.95, 1.04 s | 283 ms |
| That, with `tree_fill = 0` | 1.17, 1.27 s | 450 ms |
| `phones.toml`; roofline 2.3 s, of which the cold start is 0.5 | 2.62 s | 1.10 s |
| `testdata/refresh.toml` with no traffic and two devices online, alternating, three runs of three users | 0.76, 0.88 s | |
| The same with 169307f | 0.84, 0.90 s | |

So the goal of 1 s is met only where the host is fast, and the second row is no better than 169307f was on other hosts (`refresh-scheduler.md`).
A sibling's peak RSS was 90 to 112 MB in the first row, up to 140 with blank trees and 83 on the phone. Each includes 40 MB of the simulator's executable.

With blank trees, 150 groups wait for their largest delegation. For 2,003 members: proposal sent at 141 ms, invitation at 206, the member's generation reserved at 283,
its 164 KB uploaded at 355, done at 416. The four round trips, the upload and the log writes make a roofline of 0.28 s.

## Tried or considered, and not kept

| Option | Result |
|---|---|
| Delegating more on laptops | No faster (`refresh-scheduler.md`) |
| SQLite with 16 KB pages, `mmap_size` or exclusive locks | 45 to 59 µs of CPU time for each read, against 46 to 53 |
| One ephemeral key for all ciphertexts of a commit | By calculation 39% of their bytes would compress away. Not built: HPKE requires fresh randomness for each encapsulation |
| The snapshot's header in the state's record | About a tenth of the reads, so 2% of the CPU time, for a new stored field. Not built |
| Answering the report before the ledger's write | 7 to 40 ms, but a restore could then undo a revocation that the user saw succeed |
| A generation reserved for the invited member by its gateway | By calculation 50 ms of each first delegation, which would not bring blank trees below 0.3 s. Not built |
