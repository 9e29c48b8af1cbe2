# Old log entries keep their meaning

## Problem

Pebble's own log is off, so after a restart each replica replays its Raft log from its own flush point. After an upgrade, the new code
therefore applies entries that another replica has applied with the old code. Any difference makes the replicas diverge, and a stricter check
refuses a write that was acknowledged. [The upgrade to 0.2.0 did that](bugs/upgrade-made-replicas-diverge.md).

## Decision

1. **An entry of 0.2.0 applies exactly as it did there.** New entries have a header, and `Store.IsLegacyCommand` is true without it.
   An account command of 0.2.0 that a resume replays from the ledger is legacy too, since a refusal there revokes the user's devices.
2. **The first leader after an upgrade makes the replicas equal** (`internal/shard/rafthost/state_comparison.go`). Before its service runs, it collects
   each voter's SHA-256 of all rows at one index, and overwrites the states that differ. Once a quorum is equal it logs the digest. A replica that was absent
   checks its own state at that entry, and is rebuilt like an old disk if it differs.
3. **The state that served last wins.** That is the one whose ledger has the last entry of the newest ledger copy. Devices saw it last, and it causes no fence. If every
   reachable state is behind the copies, the shard waits for its other nodes until they return or are replaced.

Nothing is served before the digest is committed, so a leader that fails during these steps leaves nothing to preserve, and its successor selects again.
An overwrite needs no change to the log, because both replicas have applied the same last entry.

## What was tried or rejected

| Option | Result |
|---|---|
| Append no ledger entry for a command of 0.1.0 | Right for a direct upgrade. A small cluster that ran 0.2.0 without flushing still has those commands in its log, and its ledger copies count them. All its replicas would be behind, and fence. Nothing in an entry tells the two cases apart |
| Flush at shutdown | Cannot be added to a released program, and a killed node does not flush |
| Send a snapshot to every follower, without digests | Transfers every state twice, although replicas that came from 0.2.0 alone are equal |
| Let the majority win | In the reproduction all three states differ, and the majority's may be behind the ledger |
| Let the highest ledger position win | Never fences, but after a resume under 0.2.0 the positions are equal while the accounts differ |
| Only remove and rebuild divergent replicas | The shard would serve meanwhile, and could elect one of them |

## Audit of this release

Reading the difference from 0.2.0 found these ungated changes. With the first still open, 826 of 3,101 recorded traces of 0.2.0 differed, and 199 with the last two.

- The format version in the shard's row and in each ledger entry.
- The fields and the search terms of the name index.
- The quota of replaced leaves, which every charge wrote.
- The pending row of a deactivated user who is evicted, and the audit entry of a repeated acknowledgement. No trace shows these two.
- `Span.eviction_end_sequence`, and the deleted `Group.last_rejoin_sequence`.

Afterwards all traces had equal verdicts and equal changed rows for each command. Commands of 0.1.0 get the rules of 0.2.0, so their rows differ
from that release's. Their verdicts do not: 122,772 commands of 1,598 traces of its tests were replayed, from the start and from the middle of each.

## Cost

At the first start after the upgrade, a shard serves only when a quorum has read its whole state, without segments. One core hashed 1,000,000 cached rows of
500 bytes in 1.2 to 1.4 s (3 runs, on a busy machine). A silent node adds up to 5 s. A divergent replica also costs a snapshot. Its state is not kept.

## Tests

| Test | Checks |
|---|---|
| `TestVersion2CommandsApplyAsTheyDid` in `internal/compatibility` | 5,286 stored commands of 0.2.0, row by row. It cannot catch a new check on inputs that no trace has |
| `TestUpgradeMakesReplicasEqualAndRevokesNobody`, there too | Three stored nodes of 0.1.0, and the same after 0.2.0, with late and killed nodes |
| `TestHeldUpgradeUnderLoad` in `faulttest/operator` | The real releases under load, with one node that flushes often, one rebuilt and one killed |
| `TestHeldUpgradeOfDivergentReplicas`, there too | Clusters that 0.2.0 has made diverge: the last leader starts late, a shard is already fenced, or a user has recovered after a resume |
