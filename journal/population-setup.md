# Building a population

## Problem
`headline.toml` needs 920,000 memberships through the public API, with real MLS on 6,300 online devices. The goal
was about a minute. The cost is not the joins but `tree_fill`: every online member processes every filler's commit,
an estimated 10 million HPKE decryptions that devices may not share.

## Options
One run each, on a machine shared with other work (load average 50-120), so the times are rough.

| Version | Result |
|---|---|
| One bulk add, then the fillers commit | Groups created after 170 s; 173 of 20,826 filled after 360 s; stopped. Blank-tree commits exceed the push limit, so every member fetched its own copy: 55 GB unmarshalled |
| Each filler adds the members up to the next filler | The same tree shape, small commits, and each member processes half of them. The 383 largest groups took 175 s; stopped. Each batch downloaded its own tree: 20 GB resident |
| Also: the tree after an Add enters the shared cache, and siblings are linked after the groups exist | 240 s in all on 20 cores: 13 s enrolment, 175 s groups, 38 s siblings, 10 s sync. These changes were not measured apart |

Adding each user with one last-resort KeyPackage replaces 920,000 uploads and claims with 6,000 claims (0.3 s).
It exposed an SDK fault: that package was not renewed after a link, so a linked device had to commit before its
first message in each group.

## Many workers
Each worker took groups through a window of 8 a core and polled for its turn. Every worker has a member in every large
group, so the whole fleet built 64 groups at a time. A step now becomes ready when its user joins, and creations are
admitted by the number of joins outstanding. With that and 3 connections instead of 33, 163,000 memberships took 47 s
instead of 65 s on 6 cores (one run each).

On VMs that version nearly stopped: after 570 s some workers had 12% of their joins, with idle processors. We had removed
the only backpressure. Chains ran ahead of the queued commits, so joiners downloaded the whole tree of each epoch, and then
each fetched the later commits. A slow connection got notifications instead of records, which multiplied the fetches.
One run each, 100,000 memberships on 4 workers with links of 100 Mbit/s:

| | Received by a worker | Trees | Fetches | Time |
|---|---|---|---|---|
| Before | 272 MB | 151 MB | 55 MB | 59 s |
| Commits shared in the worker, validated by their first receiver at once, and made only at a short backlog | 81 MB | 14 MB | under 1 MB | 46 s |

The three were not measured apart. What is left is near the floor: each Add once for each worker that has a member, and
0.5 KB for each join. The VM run then built 3.75 million memberships in 250 s, with fixes in the gateway too.

## What remains
The minute was not reached: `headline.toml` takes 157 s on 32 cores. Its groups cost the worker 1.8 core-ms a membership.
In a smaller profile 61% was the processing of commits, over half of that X25519 and key derivation that devices may not share.
Linking background devices after the groups exist would save about a third, but each would then have to commit
before it sends, which changes the measured traffic.

A worker with 1/95 of an organization still has a member in groups that hold 46% of its leaves. With 160,000 memberships it
used 6 CPU-seconds, 65 MB of downloads and 109 MB of live heap. On 1,000 workers the nodes' network is therefore the limit.

Resyncs after a malformed commit take about 30 ms each, in sequence. On VMs one large group was still resyncing three
minutes after the measured phase. Devices slept through the turn that the leader had given them, and now retry at once. Locally
that changed little: 18.1, 16.6 and 16.1 s before against 17.2, 16.5 and 15.8 s after for a quiet group of 1,000, and 34 against 32 s
with traffic and 42 siblings. So it may not be the cause. Repairing such groups in bulk with `ReplaceMembers` has not been tried.
