# A sibling's input displaced what another device needed

**Found by** an independent model tester.

**Symptom.** One transfer of 64 random signing seeds made every sibling refuse all credentials for good. Separately, a tablet that returned after 210,000 commits in 3,000 groups got 150 of 3,000 messages.

**Cause.** Bounded lists deleted their oldest entries, whoever had supplied the new ones. This is every bound of the account and the keyring, by reading:

| List | Finding | Now |
|---|---|---|
| 64 retired signing seeds | A transfer, or the deletion of a thief's epochs, displaced the escrow key | Keys that a verified credential names do not count, and a sibling's count as oldest. A device also accepts the escrow key of its current credential, which heals a damaged store |
| 196,608 skipped generations | The highest were deleted, although unread commits needed them | Above the limit a ratchet keeps one checkpoint for 512 generations. A transfer is truncated instead of the keyring |
| 64 endorsements of a Replacement | 64 inner commits displaced the keys of the actual leaves | Those come first |
| The account's log; 1 MiB of a revoked device's bodies; 1,024 skipped uploads | Any device expired commits and uploads | [Sealed epochs and uploads](../catch-up-keys.md) are kept by age |
| KeyPackage references | A thief's upload or transfer could claim those of another | An upload waits for the missed ones of its epoch. A Welcome tries the claims of 32 epochs, in the order of their credentials |
| 9 replaced leaves, 128 KiB of epoch chain, 4 deferred transfers, 128 missed epoch IDs | A thief can displace each | Unchanged. They serve only where no sealed epoch exists |
| 8 MiB of a transfer | A thief's uploads made it too large, and its repetitions delayed a revocation to 63 s (`TestFaultOversizedTransferDelaysARevocation`) | It then omits KeyPackages. It holds no lock, and a revocation cancels it |
| 256 pushed updates | The rest is synced | Unchanged |
| 16,384 KeyPackages, one Replacement, generation counters, recovery approvals, 32 devices | Voided by the revocation, separate for each device, or in need of a sign-in | Unchanged |

| Option for the generations | Decision |
|---|---|
| Read a backlog in the order of derivation epochs | Rejected: one epoch of four devices exceeds the limit, and every group's reader would wait for the others |
| Checkpoints only | Rejected, as [before](distant-generations-exhausted-siblings.md): one derives the consumed generations after it |
| Checkpoints above the limit | Built. One advances as its lowest generations are consumed, and enters no transfer |

**Cost.** Above the limit, up to 512 hashes for a secret, and up to 511 consumed secrets stay derivable for each checkpoint.

**What the reading missed.** A model tester then cost an offline sibling messages from before the theft in three ways: by a transfer that claims a Welcome's reference, by an upload that
repeats the generation of a group's creation, and by a commit that repeats a sibling's generation in another group. For the last two, a device keeps its siblings' consumed secrets until
it has read every group.
A device that is never current at first deleted them after 30 maintenance runs, which cost a slow reader that gap. It now lists the secrets with each group's head, and deletes that list when the
groups have reached those heads. A group that stays unread therefore keeps the list, at most until its derivation epochs are deleted.

| Where those secrets stay | Decision |
|---|---|
| In memory only | Built first. A woken app that exits after the account's log lost the messages (`TestFaultRestartAfterARepeatedGenerationCostsEarlierMessages`) |
| In the store, as unconsumed | Rejected: after a crash nothing would delete them before their epoch |
| In the store, only while a backlog is known | Rejected: the account's log is stored before the groups' heads are known |
| In the store, in a list of their own | Built, at 43 bytes each. Maintenance, `Sync` and a disconnection delete the list if every group is read |

The list costs forward secrecy only for secrets consumed since the last deletion. After an interrupted backlog the store has no more of them than it had while the device was offline.
After a crash online it has those of up to a minute, where it had those of 5 s. A lost message cannot be replaced, so that was accepted.
At first a disconnection deleted the list only after a `Sync` or a maintenance run, and `TestStoreDoesNotGrowWithTraffic` failed. A connection then tracked whether it knew every head.

**Pushed heads were not enough.** We took a device that had resumed to know every head. But a gateway [holds](../lazy-commits.md) a colleague's commit, which can carry a sibling's Update, and any push can be late.
With one commit withheld, a maintenance run or a disconnection deleted its secret, and the next message was a gap. The device now lists the secrets, and then reads the account and the heads linearizably.
That replaced the connection's tracking. It costs two requests for each deletion, and none without a consumed secret.

| Option | Decision |
|---|---|
| Hold no commit that carries a user's Update | Rejected: a stalled stream or a full link has the same effect |
| Delete after a fixed delay | Rejected: on a full link a hold has no bound |
| Delete nothing at a disconnection | Rejected: a closed store would keep secrets that it can lose. `Disconnect` waits up to 3 s instead, and not at all without a node or with a known backlog |

By reading, a group that the account does not list yet is still not covered. Its report normally takes one round trip between shards.

**Tests.** `TestFaultTransferredSeedsDisplaceTheEscrowKey`, `TestFaultReturningSiblingDeletesUnreadGenerations`, `false_claim_test.go`, `sibling_generation_test.go`, `displacement_test.go`, `consumed_secrets_test.go`, `retention_limit_test.go`.
