# Creating each commit just before it is sent

**Partly deleted in 0.3.0.** The window remains, for the groups in which nobody commits a Replacement ([replacement.md](replacement.md)). The order by activity and size is gone.

## Problem

`phones.toml` took 26.5 s against a roofline of 17.1 s, and the last few groups of a fast refresh took a tenth of its time.

## What a trace of the requests showed

The workload was `phones.toml` with few online background devices (roofline 18.65 s). Its hot groups stay blank, so their pushes take
half of the downlink, and the old code did much worse than on the real file.

- The window held 768 commits, and freed a slot after 3 s so that an unavailable shard could not block it. At 8 Mbit/s, 768 commits
  take 4 s, so every slot timed out and the window bounded nothing. The median commit was answered after 28 s, and 237 lost their epoch.
- The device downloaded 50 MB to upload 21 MB: its own commits, the records in conflicts, and backlog.
- On a fast link, the last groups were not the hot ones, which had been the guess. They were groups that added the user while the
  revocation was recorded. Each needs three round trips (Welcome, tree, commit), and its commit joined the end of the queue.

## Design

One dispatcher walks the groups in order and keeps at most 64 refreshes unsent, which the transport reports. This adapts to any
link without estimating its rate. A window in bytes was not built, because a commit's size is not known before it is computed. Groups
that are not joined yet come first, then the busiest and the largest. A group that appears later restarts the order.

A frame of commits is compressed with Snappy. That saves 9% of the bytes, since the credential and framing repeat. Having the service
rebuild those fields would save little more, and was not built. The rest is keys, ciphertexts and signatures.

| One run each, 6 shared cores | Before | After |
|---|---|---|
| 3,000 groups | 51.0 s | 19.0 s |
| Lost epoch races there | 237 | 3 |
| Uploaded, downloaded | 21, 50 MB | 18, 13 MB |
| Two users of 150 groups | 5.3, 7.9 s | 3.7, 4.2 s |

The uplink is now busy from the first commit, at 0.85 s, to the last. `shared-refresh.md` has each change's own gain.

## Where the CPU time goes

In a profile of two siblings on a fast link: creating the commit 57%, garbage collection 13%, loading state from SQLite 12%, following
logs 4%. A sibling spends about 1.7 s of CPU on its half.
