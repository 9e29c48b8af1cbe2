# The mobile binding

This binding was removed before 0.3.0, and returned in 0.4.0 on a [shared list of calls](shared-binding.md).

`gobind` skipped most of package `device`, and `Disconnect` left the store locked against a notification extension.

The background state closes the device, the client and the store. Releasing only the lock would leave cached ratchets
that the extension outdates. An event therefore cannot be acknowledged after a reopen: its inbox index may be reused.

## Memory of an extension

Peak `RssAnon` in MiB of a Linux process that opens a store, then syncs and receives 60 messages of 200 KB. It was sampled
every millisecond with `GOMAXPROCS=6` on a loaded machine. Each cell is the range of 4 runs.

| Runtime limit | Write queue | One group | 60 new groups |
|---|---|---|---|
| None | 4 MiB | 28-36 | 31-41 |
| None | 1 MiB | 17-27 | 32-40 |
| 12 MiB | 4 MiB | 13-17 | 18-23 |
| 12 MiB | 1 MiB (8 runs) | 9-16 | 14-18 |

In a profile, the live heap peaked at 14 MB, of which 8 were events that waited for the store. A smaller queue alone was not
enough, and the limit alone left no slack. The queue now follows the limit, so other devices keep their large batches.
The run takes 0.35-0.77 s instead of 0.30-0.77 s. Concurrent fetches of many groups do not follow the limit.

A queue of 1 MiB was tried again in `TestFitInNotificationExtension`, with no runtime limit and one run of each. The photos took 19.3 MiB instead of 31.9,
but 3,000 short messages took 27.1 instead of 23.3. The same work fits in 14 with a limit, so the rest is garbage. A library should not set the
collector of its host process, so the test stays an expected failure.

An extension is written with package `mobile`, which owns the process's only Go runtime and so may set its limit. The test now builds its extension that way.
With the limit alone and `GOMAXPROCS=32`, 3,000 messages in 300 groups took 21.5 and 22.3 MiB, so an extension also gets only two threads. They then took 10.9 and 11.0 MiB, and the photos 12.2 and 15.2.
