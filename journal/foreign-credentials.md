# Credentials from a lost history or a clone

## The problem
An independent model tester found, on real processes, that a revocation could read as done and sealed while the thief still decrypted new messages.
A leaf is stale if its credential's revocation count is below the account's (I2), and only joins compared a credential with the account. A thief could therefore install any credential that the issuer key had signed:

| Source | Effect |
|---|---|
| A revocation that a recovery has lost, since the archive lacked it | The next revocation had the same count, so the leaf looked refreshed |
| A revocation in a clone | The same, with no fault at all |
| Any inner commit in a clone | Its credential epoch was above production's, so I3 refused every refresh |

The reused count also hid the loss from a sibling, which compared only counts. We had moved every other counter into the new incarnation, and had left this one because raising it at the restore makes every leaf stale.

## Options
| Option | Verdict |
|---|---|
| The group asks the account about each new credential | A call to another shard in each of 3,000 refreshes, and a commit would need that shard |
| The account revokes all devices when a group reports a count above its own | A commit just before the revocation is reported after it, with an equal count. It also lets a thief revoke the siblings |
| Raise every count at the restore | Every group of every user needs a refresh |
| **Raise the count at the first revocation after the restore** | Chosen. It costs nothing: that revocation makes every leaf stale anyway |
| A separate issuer key for a clone | The copied stores that test the clone would not trust it |
| A clone sets one bit of the credential epoch, which production refuses | Built first, since it needs no state. It missed a trial on a copy of the archive, which needs no `--clone` |
| **A node refuses a credential of a later incarnation than the cluster's** | Chosen. A group shard that a recovery has skipped does not know the incarnation, so its node answers `UNAVAILABLE` once and asks the account's shard. After production's own next restore such a credential is accepted, but is then below every new count and epoch |

The ledger entry records the minimum that was in force, because a replay runs in a later incarnation and must give the same count.
A device stores its 32 latest revocations and lists the devices once after a restore. We first meant to compare its count with that of the restore's record,
but a device would then stop although the help desk had repeated the revocation, and a thief can push that record out of the log.

## Our first version's regressions
A second tester found four within 15 minutes. Issuance read the ledger's `clone_id` and verification the topology, so production that was restored from a clone's backup refused its own credentials.
The npm package and the console compared counts as doubles, and the simulator took a theft's index for its count. A repeated revocation had a higher count, so a sibling reported the device as linked and revoked again.

## What remains
The count is raised only by a restore at cluster version 4. A credential of a revocation that an earlier restore has lost can still do this harm, until the next restore.
By reading, a device with the SDK of 0.3.0 misses a lost revocation if another one precedes its next connection.

## Tests
`TestFaultCredentialOfALostRevocationSurvivesTheNextOne`, `TestFaultCredentialOfACloneSurvivesARevocation`, `TestFaultCredentialOfACloneBlocksTheRefresh`,
`TestFaultCredentialOfATrialOnACopiedArchiveSurvivesARevocation`, `TestFaultNextRevocationHidesALostOneFromASibling` and `TestFaultRestartHidesALostReport` failed before the change, with passing controls. `TestLedgerReplaysARevocationFromAfterAnEarlierRestore` covers the replay.
