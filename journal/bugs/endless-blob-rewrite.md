# A node rewrote one blob file without end after installing a snapshot

**Found by** the cluster's tests with `GOMAXPROCS=1`, in which all clusters of the process became unreachable at once.
That looked like an overloaded machine, but a profile showed 75% of the CPU in Pebble's blob file rewrites.

**Symptom.** A node used a core and its disk's bandwidth, even when idle, until a compaction happened to replace the affected table.

**Cause.** Installing a snapshot excises a shard's range, which leaves virtual tables. Pebble scales their referenced value sizes
down, but a rewrite keeps every value of the backing table. The garbage ratio stayed above the target, so the next rewrite started at once.

**Fix.** After a rewrite that frees nothing, none starts until a flush or compaction has ended. `RewriteMinimumAge` was not used:
Pebble sets no timer for it, so an idle node with a low disk would not free its space.

**Cost.** One useless rewrite for each flush or compaction, while such a table exists.

**Test.** `TestBlobRewriteThatFreesNothingIsNotRepeated`.
