# Catch-up keys

**Problem.** A device that cannot follow one inner commit misses every later derivation epoch until its resync. A sibling's transfer then lacks the operation secrets that
the sibling has used, so each group is a gap, also after a revocation is done. A model tester found four triggers, and a fifth was a known issue:

| Trigger while a tablet is offline | Loss |
|---|---|
| One inner commit with a wrong confirmation tag | The message after done, in 10 of 10 groups |
| 4,200 inner messages, which expire the account's log | The same, and messages from before the theft |
| 30,000 KeyPackages from a device that is then revoked | The messages of the last group that the user has joined |
| 900 links and revocations, with no thief | All 5 messages |
| A restored store, with no sibling online | Everything since its own next inner commit |

| Option | Decision |
|---|---|
| At a resync, siblings keep the new epochs for each other's leaves | Rejected: it needs a sibling online within 5 s of the return. A commit that is malformed only for the tablet causes no resync. Two current stores would yield used secrets |
| Bound the log by device, and refuse a device's excess | Rejected: a thief can make its siblings commit and upload until they are refused. A returning reporter would read the whole flood before its Remove |
| The service stores each commit's seed for the committer, 133 bytes | Rejected: it serves only restored stores, so the other four triggers would need a second mechanism |
| Encrypt each epoch to every inner leaf | Rejected: a leaf changes only at its device's own commit, so a later theft and the service's data would yield months of used secrets |
| Encrypt each epoch to a key that its device deletes once it has followed the commit | Built |

**Design.** Each device announces a signed *catch-up key*, a position in a hash ratchet. An inner commit has its unused epoch encrypted to each member's key, 281 bytes and 31 µs
for each. The service stores these *sealed epochs* beside the log for 90 days. The log keeps its limits, so no flood delays a revocation, and an upload that leaves it stays for 90 days too.
A device that has missed a record resyncs as before, and then fetches its sealed epochs. It fetches missed uploads only when a group needs an unknown secret.

| Danger | Rule |
|---|---|
| A later theft opens earlier epochs | After an inner commit, a device announces its next key in its periodic maintenance. It deletes the earlier ones once it has read the whole log and missed nothing |
| A leaked backup derives all later keys | That is what serves a restored store. The service releases only the epochs before that device's latest resync, which a copy could always make to get a transfer, and deletes them at its revocation. The ledger omits them |
| The service names a key of its own | The device key signs it, and only the leaves of the new epoch are recipients |
| A thief seals a false epoch | It can only do so for its own commit. The credential and the epoch number come from the service |
| A thief floods commits | The service keeps the sealed epochs of 4,096 commits of each device between two revocations |
| A transfer arrives first, and the keyring keeps an epoch's first version | The device holds each sibling's latest transfer until it has opened its sealed epochs |
| A commit is sealed to a key that its device has deleted | The service refuses it like one that has lost its epoch |
| Fetching a flood of uploads delays a refresh | Once the device has fetched for 2 s, every refresh resyncs, and the groups read their backlogs later |

**Wrong guesses.** A model tester found the last two.

- Sealed epochs seemed to close the gap after done. But a thief can omit the sealed epoch of its own commit, and use that epoch in a group. [Joining at the refresh](refresh-join.md) closes that.
- A commit that is sealed to a deleted key seemed harmless, because it continues an epoch that the key's device has. But the log can expire before that device reads it (`TestFaultReportSealsToADeletedCatchUpKey`).
  A reporter who has not synced since a sibling's announcement now needs another round trip for its Remove.
- The 2 s were at first counted for each group, after a page. With 150 MB of uploads at 8 Mbit/s, 79 of 100 groups were pending after 100 s. One run now took 5.0 s (`TestFaultMissedUploadsDelayARevocation`).

**The epoch chain stays.** Backups and devices of 0.3.0 have no catch-up key, their commits have no sealed epochs, and a restore of the service loses the sealed epochs since its backup.
Only the list of skipped uploads is no longer filled.

**Cost.** One write by each device after an inner commit, and about 140 bytes for each device in an account update that has records.

**Tests.** `catch_up_test.go` in `internal/deviceengine` and `internal/account`, `TestFaultMalformedInnerCommit…`, `TestFaultFullAccountLog…`, `TestFaultOmittedUploads…` and
`TestFaultRestoredStoreWithOfflineSibling`. The case of 900 links passed once, in 133 s. It is not in the suite, because the full log has the same cause.
