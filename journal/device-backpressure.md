# A device that is slower than its pushes

## Problem
Nothing bounded what a device held. Each group queued 256 pushed records of any size, pushed records were applied however far the
store was behind, and without a store the inbox grew in memory. With the processor, the store or the application blocked, a device
held all 31 MB of a test's flood.

Each group that lacked records also fetched them by itself. The window for that counted a record as 2 KB, and forgot a request after
3 s. After a thief had sent 1,000 messages of 256 KB, a phone on 1 MB/s had asked for tens of megabytes at once. Responses are ordered,
so its `Send` timed out after 40 s, and so did an Add and a link.

## Options
| Option | Assessment |
|---|---|
| Stop reading the socket, or withhold the window's acknowledgements | Not built. Responses use the same socket and window |
| End the session's pushes and resume later | Not built. That also ends the account's updates, which announce a revocation |
| Discard pushes above a budget, and ask for them later | Chosen. The node sends a discarded record twice, but the second time at the device's pace |

## Design
- The queues hold 8 MiB. Records after a missing one get only the first MiB, or they could leave no space for the missing one.
- One task asks for missed records, with one subscription request of 2 MiB in flight. They come as pushes, from the gateway's cache, and
  responses pass them. This replaced the per-group fetches and the counter that suspended them. A group fetches only if
  the node pushes nothing, if it lacks over 256 records, or if an abridged commit does not apply.
- Joins, maintenance and those fetches share a window of the bytes that arrived in the last second. A limit driven by latency was
  considered and not built: a busy process inflates latency, and would have joined 3,000 groups one at a time.
- When that window stalls, an empty subscription request shows whether the link or a shard is the cause. A ping cannot, because its response
  passes the others.

## Results
Single runs.

| | Before | After |
|---|---|---|
| Held with a blocked store | 31 MB, the whole flood | 17 MB |
| Bytes that arrive during a `Send` in a quiet group, at 4 Mbit/s | 10.1 MB | under the test's limit of 4.2 MB |
| Three sends in a flooded group, at 1 MB/s | Timeout after 40 s | 3.7 s, of which 2.4 for that group's 1.6 MB |

The first version took 13 and 19 s for those sends. Eight self-updates, admitted as 32 KB each, caught up with fetches of 1 MiB. Cutting
those to 64 KiB gave 33 s: the window learned a task's size only at its end, so small tasks let 35 large ones in. It now learns from each call,
and maintenance waits until the group's records have been downloaded.

A `Send` still reads its own group's backlog first, because that may hold a commit. The window cannot foresee large replies after many
small ones, so up to 128 joins may each fetch one large record of an evicted period at once.

## A stale sibling filled its own queues

The revocations of `siblings.toml` ran once under the full traffic of `peak.toml`. A stale sibling finished 3,000 groups in 5.2 s, and its next `Sync`
never returned. A goroutine dump showed all downloads waiting for queue space, and nothing else at work. Its accepted resyncs had been queued without a limit,
each behind a backlog that was still to be downloaded. Every record that follows a missing one now has the limit of a push. The run could not be checked.

One machine reproduces the hang with one organization of `peak.toml`, that stale sibling and almost no other device online. The same run passes with the fix.

The 5.2 s are not explained. The sibling sent its first commit 0.65 s after the report, and under a tenth of its commits in the next 2.6 s. One
commit took 2.5 s, and the status did not change meanwhile. The remaining groups took 2 s.
