# Chunks in an archive, beside the ledgers

**Problem.** Ledgers, commit marks and epochs are on the nodes whose disks they must judge. Volumes that were copied back together served a revoked device until some device showed a receipt,
and a mistaken start on old volumes fenced the right ones.

**Decision.** Each shard has a chain of immutable chunks in an object store. [The manual](../docs/archive.md) has the rules. The ledgers still replicate, and an acknowledgement waits for both.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does a log contain the head? | Compare terms and indexes, as an election does. A start number in the term's high bits makes that sound, and the model checks it in this form | A hash in each log entry: it changes the log's format, and a compacted log cannot answer |
| Disks older than the head | No leader and no write, until `resume` accepts the loss | Verify, and let the leader fence, as with commit marks. That is less code, but marks the ledgers, so the right volumes are fenced afterwards |
| Is the archive itself old? | Replicas store the highest archived term, which travels with the epochs and changes once for each election | The highest chunk number: one more log record each second, and numbers start again in an emptied bucket |
| Finding the head | Keys in descending order, and a listing of one or two | A GET of the next number is cheaper at most stores, but cannot see an emptied bucket, and a new leader has no number to start from |
| A write with an unknown outcome | Read the head again. Every chunk that a leader builds is valid, so it does not matter which one has won | Keep and repeat the same bytes: more state, for the same result |
| A damaged head | An error that names the object | Skip it: it may be the start chunk that deposes this leader |
| Prefix | The cluster's ID, so a trial restore adds nothing to production's ledger | One chain for the deployment needs a command that tells a trial from a recovery |
| `resume` reads the archive | Through the data nodes, and only if no ledger has its last entry | Directly: operators would need the store's credentials |

**What the model found.** With membership changes added, it refuted two rules.

- I had relaxed "every other voter is intact" to "the intact voters meet every quorum", so that half of an even number would do. After a removal from three voters, the last entries can be on the removed replica and one other. One old disk
  then lost an archived entry, with no use of the archive. The intact voters must be a majority. The default search missed this, and the one that omits four steps of each prefix found it.
- A witness must be found [in each pending membership](witness.md).

Using the newest membership among the answers has no counterexample in the model, because its logs are never compacted.

**Order of reads.** The head is read before the poll that is compared with it, because a running leader would otherwise be ahead of the answers. The archived term is from a poll before that read, for the opposite reason.

**A bucket that is emptied between two writes** accepts the next chunk, and then looks complete. So each listing covers the chunks since the previous one.

**Cost of the model.** The unrestricted searches took 42 s of CPU without membership changes. Scenarios now start after a fixed prefix of steps, and the test takes 7 s of CPU.

**Found by an independent model tester** in the first version:

- A fenced leader that found a damaged chunk wrote a head with an empty ledger, so `resume` replayed nothing and reported success. Only a serving shard that contains the head now starts the ledger again, and an unreadable chunk counts as lost entries.
- The bare mount point of an absent volume looked like an emptied archive, and got acknowledged entries. Objects are now in a subdirectory that no node creates.
- A node that could read but not write kept its leaderships. The writer's lag now decides, not a read.
- My claim that old volumes write nothing holds for each shard only. One that has been idle since the snapshot matches the archive, and its start chunk then fences the right volumes.
- Volumes from before a `backup restore` matched their own cluster's chains, which nothing had ended, and served a revoked device. A resume now names its cluster in the chains that it has replayed. An operator can forget
  `--trial`, but a production that is alive can answer: its leaders remove the name. I first let a restarted replica serve despite such a name, to spare a production that is
  stopped during an undeclared trial. Replaced machines then served a revoked device and erased the name, so now only a replica that was already running removes it. The same names lead a restore through the archives of earlier restores.
- I had given the placement shard no committed entry, so that its rollback needs no operator. Every copy then matched the archive, and two sets of machines superseded each other 46 times in 25 s.
- After a resume from the archive, a device's receipt fenced the cluster again, because the resume vouched only for the positions of the old ledgers. It now includes the archive's, and receipts name only archived positions.
