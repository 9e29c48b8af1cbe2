# A majority of the voters reads what a leader archives

**Problem.** The voters read only the first chunk of each term. When a running leader's mount switched to a copy of the archive, it acknowledged revocations there, and the cluster reported itself healthy.
After the loss of all nodes the device had access again. A segment had the same hole: the replicas deleted their rows for an object that only the copy had.

| Option | Result |
|---|---|
| A random identifier in the archive | A copy has the same one |
| The voters compare their heads each second | Reveals the switch, but after the acknowledgement |
| Confirm only chunks with ledger entries | Saves the reads of a busy shard, but a checkpoint, a receipt and a commit mark rely on the other chunks |
| Confirm a chunk while the next one is written | Saves a read's latency in a burst. A mount that switches back would leave a gap in the chain |
| **The voters read each chunk by number and hash, and list each segment's parts, before it counts** | Chosen. It replaces the check of the term, and its listing and read become one read |

**Cost.** One round trip and one read before an acknowledgement, and one read by each follower for each chunk. Enforcement waits for neither.
A leader whose followers cannot read the archive now acknowledges nothing, even if it can write. It could not have been elected into that state before either.

In virtual time, a revocation in 3,000 groups took 97 ms, and 85 ms with 50 ms added to each write (one run). With 48 groups it took 37 and 75 ms. Reads take no time there.

**Not confirmed:** the objects of the continuous backup. A busy shard writes a chunk each second, whose refusal pauses the backup, and the next leader continues the right one from its log.

**What remains.** If most of a shard's voters switch to the same copy, that copy is the shard's archive, and a recovery from the original is a rollback of the archive. With one replica nobody can confirm.
