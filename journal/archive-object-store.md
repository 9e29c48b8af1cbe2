# The archive's object store

The archive needs one atomic operation, create-if-absent, to choose between two leaders or two recoveries. Everything else is GET and LIST.

## Server for tests

| Single node | 32 writers with `If-None-Match: *` | PUT of 4 KiB, median |
|---|---|---|
| MinIO | One winner in 668 of 668 races; 3% of the losers get a connection error instead of 412 | 3.3 ms |
| SeaweedFS 4.18 | One winner in 30 of 30, but a race takes 12 to over 60 s | 3.9 ms |
| Garage 2.2.0 | All 32 succeed | 2.8 ms |

So the tests use MinIO, `Probe` refuses a store that overwrites, and `Create` reads the object after every error.

## Decisions

- **Backends make one attempt; one `Store` has the timeouts, retries and encryption.** The AWS client's own retries are off: they would turn
  a lost reply into a 412, which looks like another writer's success.
- **`Create` compares plaintexts.** Comparing ciphertexts would identify the call that won, but a caller that repeats a call after a timeout
  would then be told that another writer had won. A writer that must be the first includes a nonce.
- **No `config.LoadDefaultConfig`.** It reads the environment, home directories and the metadata service. The client also ignores proxy
  variables and redirects. The cost: no instance roles.
- **HTTP/1.1.** The timeout of a request closes its connection, whereas HTTP/2 would reuse a silent one. A timeout also closes the idle
  connections, since four attempts would otherwise try only four of up to 256 silent ones.
- **A missing bucket or directory is an error, not an empty archive.** An empty archive permits a first start.
- **XChaCha20-Poly1305 with a random nonce, bound to the key.** A chunk a second from 320 shards is 10^10 objects a year, beyond the
  2^32 that AES-GCM allows for random nonces. The bucket's name and prefix are not bound, so an archive can be copied.
- **A directory links a synced temporary file to its name.** A rename would overwrite, and `O_EXCL` would expose half an object after a crash.

## Threads of the directory backend
It first allowed 64 calls at once. The leaders of 25 shards then blocked as many threads in syncs: a node had 36 threads instead of 13, and their stacks of 8 MiB raised its data segment from 730 to 930 MB with the same
resident memory. A node under a cap of 1 GiB crashed once, we infer from that. The limit is now 6, and 3 more for backups and segments.

That limit was then blamed for acknowledgements of 400-880 ms instead of 200. Goroutine dumps showed otherwise: on average 0.02 calls waited for a thread, and 1.3 were syncing a directory. Each write synced its file and all five
ancestors, in series. It now syncs the ancestors once. A listing also inspected up to 256 files to return one. We could reproduce the delay only with slow syncs. With 15 ms added to each `fsync` by `strace`, in `headline` reduced to 600 users:

| Median of 15 revocations of 150 groups, three alternating runs, ms | Six syncs | Two syncs, with the backup running |
|---|---|---|
| Report to `acknowledged` | 372, 419, 580 | 181, 182, 224 |
| `enforced` to `acknowledged` | 262, 263, 351 | 60, 65, 83 |

## A write during an unmount
A test that hides the archive saw a link succeed once under load, and never in 142 repetitions. By reading, a write that had passed the check of the root then created it again with its parents, which started an empty archive.
A test with an injected unmount confirms that race, although not that it caused the one failure. A write now creates directories only if its parent is missing, after a second check. That leaves the instant between those two calls.
