# Running copies of one device store

**Problem.** Two copies of a store share one inner leaf. An inner commit replaces that leaf with fresh keys, so the
other copy cannot process it, and resyncs. That resync replaced the leaf again and displaced the first copy. With no
third sibling the two never agreed (P4): a test of a phone and its clone timed out twice at 40 s.

| Option | Converges | Cost | Decision |
|---|---|---|---|
| Resync lazily, or retry the resync | No | | Tried, failed |
| A third sibling sends the new derivation epoch under the previous inner epoch | Only while it is online | Two stored flags; no resync heals a compromise | Was built, now deleted |
| Encrypt every inner commit's seed to the committer's previous leaf | Yes, with no gap | A leaked backup and the log would yield every later epoch, with no visible action | Rejected |
| The displaced copy asks its twin for the state | Yes | A request, a timeout, and a resync anyway if the twin is offline or gone | Rejected |
| Encrypt a resync's seed to the leaf that it replaces, if another copy made that leaf | Yes | One HPKE operation; one resync by each other copy for each inner commit | Built |

**Why it converges.** Call the copies that hold the current leaf its holders. A copy that is not a holder resyncs, and
every holder can process that resync, now or when it returns. So a resync adds a holder and removes none. Only an
ordinary inner commit removes holders, and no resync causes one, except the single Remove of a revoked device. After at
most n-1 resyncs, n copies share a derivation epoch, take disjoint generations (I7), and follow each other's outer
commits like any siblings. An outer commit from the epoch in between may be unreadable, because its secret is already
deleted. That group resyncs once and reports a gap.

**What a thief gains: nothing.**

- A thief with another device's store has no private key of this leaf. The recipient is a leaf that this device's own
  key signed, so the thief cannot choose it.
- A thief with a copy of this store and a leaked log is still excluded by the device's next ordinary inner commit. It is
  now also excluded by a resync that replaces the device's own leaf, which carries no seed. The earlier design gave it
  that epoch.
- A thief who uses the copied device key to resync becomes a holder. It could already do that, and siblings sent it
  every epoch. It is now less conspicuous, because the resyncs end. Revoking the device removes all its copies.

**Forward secrecy** is unchanged. The seed is encrypted to a key that every holder deletes when it applies the commit,
exactly like a path secret.

**Evidence.** `TestCopiesConvergeWithNoOtherSibling` has seven cases, with up to four copies, and requires that no
resync follows agreement. It passed 30 consecutive runs.

**Found on the way.** The service omits the bodies of a revoked device's records after 1 MiB, and the device treated the
empty inner commit as an error to retry. A thief who made enough inner commits while the sibling was offline would have
stopped its account log for good. The device now resyncs (`TestRevocationAfterTheAccountLogWasFilled`).

## A backup from before a link

A store that was restored from before it approved a link could not process its own inner commit. A sibling sent it the
derivation epoch, but had already deleted the operation secret of the next outer commit. The 20 messages after that commit
were a gap, whichever device had made it.

| Option | Decision |
|---|---|
| Siblings keep used operation secrets for a while | Rejected: it costs every user forward secrecy, and any period is too short for some backup |
| A sibling sends the group's state | Rejected: it has deleted the keys of the messages that it has read |
| A commit that only adds a device has no path | Built, in one line |

The backup then processes the link like a sibling's. The cost is that approving a link no longer excludes a leaked copy of
the approver. A sibling's link never did. Removals and the periodic new epoch keep their paths.

A link without a path weakens no revocation. A Remove always has a path, and blanks every node whose key the removed device holds, as
`TestRemoveAfterLinksLeavesNoKeyOfTheRemovedDevice` checks in random histories. A link that also removes has a path.

## A backup from before the device's own Remove or new epoch

Such a store lost the messages between its start and its resync, and those since the backup: 20 to 25 records in a test with
three groups.

| Option | Decision |
|---|---|
| Encrypt the commit's seed to the committer's previous leaf | Rejected as above: a backup and the log would suffice, with no visible action |
| Resync all groups sooner, or take their state from a sibling | Rejected: it shortens the gap but cannot close it |
| Siblings encrypt each unused epoch to the device key | Rejected: a later thief of the device would get consumed secrets back |
| Siblings encrypt each unused epoch to the leaf that the commit replaced | Built |

The running device has deleted that leaf's key, so a user with no backup loses no forward secrecy. The ciphertexts leave a sibling only
under the inner epoch that follows a resync, so a copy that only reads the log gains nothing. A sibling holds at most 36 of them.

The first version added the unused epoch in place of the transferred one, which dropped the KeyPackage seeds of uploads that the device
had not seen. Only the operation tree is replaced now. The device also keeps the uploads that it could not process, because the sibling has
deleted the seed of each KeyPackage that a Welcome has used.
