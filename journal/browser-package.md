# The browser package

This binding was removed before 0.3.0, and returned in 0.4.0 on a [shared list of calls](shared-binding.md).

A page ran the SDK on its main thread with a store in memory. Each reload was a new device, and with 3,000 groups the page froze.

## Choices

- A dedicated worker holds a Web Lock, which the browser releases when the tab ends. A SharedWorker would let all tabs work at
  once, but the inbox has one reader. It was not built.
- Each store entry is one IndexedDB record, read on demand, so memory is bounded as on other devices. WebCrypto encrypts it,
  because Go cannot use a non-extractable key.
- The binding keeps the SDK's acknowledgements and idempotency keys, and adds an encrypted table for the application, so that
  history and an outbox need no plaintext storage.

## Measurements

`BenchmarkRevocation`: Chromium, 3,000 groups of two with the colleague online, one run each on 32 cores at a load average of
150 to 300. The last three rows ran at the same time.

| Variant | Link | Recorded | Done | Longest main-thread task |
|---|---|---|---|---|
| Default, by itself | 7.6 s | 0.06 s | 11.9 s | under 50 ms |
| Default | 11.4 s | 0.09 s | 17.0 s | under 50 ms |
| `GOGC=400` | 9.7 s | 0.09 s | 16.5 s | under 50 ms |
| `MaxLoadedGroups` 4,096 | 9.7 s | 0.07 s | 16.7 s | 53 ms |

Neither variant was kept. A profile of the worker, with the browser committing in every group, had no single cost. Of 20 s of work on
a loaded machine, creating the commits took 7.4 s, most of it curve arithmetic, for which WebAssembly has no 128-bit product. Loading
states took 1.8 s and writing frames 1.4 s.

| Tried, one run at the same time as the default | Before | After |
|---|---|---|
| One IndexedDB transaction for the reads of one synchronous run | 0.88 s in `transaction` | 0.72 s |
| Only the latest progress of each 50 ms goes to the page | 0.42 s in `postMessage` | 0.22 s |

The unchanged arithmetic was up to 10% faster in that run too, so together they gained about 1% of the whole. Neither was kept.

The goal was met by removing the work: the browser uploads one Replacement, and colleagues commit it. Three runs each, over
loopback at a load average of 12 to 36, with one native colleague on the same 32 cores:

| Variant | Link | Done | Longest main-thread task |
|---|---|---|---|
| Before the Replacement, colleague online | 4.4 to 4.7 s | 6.5, 7.1, 7.1 s | under 50 ms |
| Colleague online | 4.3 to 4.7 s | 0.18, 0.23, 0.40 s | under 50 ms |
| Colleague offline | 4.3 to 4.5 s | 7.1, 7.2, 7.3 s | under 50 ms |

WebCrypto's X25519 and Ed25519 might shorten the last row, and have not been tried.

## Failures

The reload test once waited forever for a message in Firefox. It did not check that its text had reached the input, which moved
as the list of messages grew. The list now has a fixed height, and the test checks the input before it submits.

## The final code of 0.3.0

Three runs on another host linked in 7.3 to 9.2 s, and revoked in 0.36 to 0.41 s with a colleague and 13.5 to 14.4 s without. An earlier build had taken 4.3 to 4.7, 0.18 to 0.40
and 7.1 to 7.3 s. On the new host, one run each without a colleague took 14.9 s at 13d31ed, 14.0 s at d868e4e and 12.7 s on the final code. So no change since 13d31ed
caused the difference. Whether the host or an earlier change did is unknown.

## X25519 from WebCrypto

Microseconds for one operation in a batch of 64, the best of 6 to 8 repetitions, on 32 cores at a load average of 105 to 115:

| Variant | Chromium: public key; secret | Firefox: public key; secret |
|---|---|---|
| WebAssembly | 189; 304 | 176; 332 |
| WebCrypto, each call through `syscall/js` | 148; 257 | 273; 246 |
| WebCrypto from JavaScript, in one worker | 65; 100 | 217; 176 |
| The same in 2 workers | 34; 57 | 213; 139 |
| The same in 8 workers | 44; 55 | 209; 168 |

The first guess was that calling WebCrypto from Go would suffice. The calls through `syscall/js` used up most of the gain, so Go now passes one buffer for each batch.
Ed25519 stays in Go: one signature took 222 µs instead of 154 in Chromium, and 777 instead of 180 in Firefox.

Two nested workers were built next. One run each of `TestFaultLoneBrowserRefreshesTooSlowly`, at the same time and at that load:

| WebAssembly, 1 slot | 2 workers, 1 slot | 2 workers, 8 slots | The same with `GOGC=400` |
|---|---|---|---|
| 4.6 s | 3.5 s | 2.3 s | 2.8 s |

With those workers, three Firefox tests that reload the page or reopen a session hung, and without them they pass. The cause was not found. A terminated
worker that keeps its Web Lock would explain it. The device's own worker now calls WebCrypto, with 8 slots, so that Go can work while a batch waits.

One run each of `BenchmarkRevocation`, one after another at a load average of about 80, took 48 s in WebAssembly alone and 40 s with WebCrypto and 8 slots,
with the colleague offline. At that load the difference may be noise. With the colleague online it took 1.1 s. [Later runs](three-versions.md#the-browser) on an idle machine took 17 to 18 s with the colleague offline.

## Size

The module has 21.4 MB: 4.85 with gzip, 3.91 with Brotli at quality 9 and 3.43 at quality 11, which takes 80 s. Of the gzip size, 1.9 MB is data, and
no package's code has more than 0.4 MB, so nothing was removed. The package ships the Brotli file.
