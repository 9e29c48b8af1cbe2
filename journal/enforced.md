# A revocation is enforced before it is acknowledged

## Problem

The reply to every commit, and the confirmation of leases, waited until the ledgers had the shard's last entry. A removal waited while it held its
group's lock. With the ledgers on the nodes' own volumes that cost a millisecond. An archive in another system can be down for minutes,
and one pending removal would then stop every refresh of its shard.

## Options

| Option | Result |
|---|---|
| Keep the waits | The main job depends on the archive. |
| Wait only for a call's own entry | The report, the inner Remove and the upload of the Replacement are entries themselves, so the refresh still stops. |
| Skip those waits only while a revocation is pending | An earlier upload or inner commit would still hold the reporter's account lock. |
| **Never wait in a report, an upload, or an inner commit that adds no device; add a stage** | Chosen. Siblings already got these records by push before the ledger had them, so the waits protected no state. |

`enforced` is the former `acknowledged` without the ledger. P2 and P6 now hold from it, and the checker judges them from it.

A device that revokes itself still waits, because it cannot watch the status. At first the SDK took the lockout, which overtakes that
reply in an outage, for success. It now asks again in new sessions, whose refusal says whether the revocation is acknowledged. A commit waits only if it asks for a removal. A repair or a rebuild also has
Removes, so the group's `last_removal_sequence` decides for those, which also covers a retry at a new leader.

## Seals

A seal has no ledger entry: a resume repeats all seals. But nobody resumes a group shard whose rollback is unnoticed, so the acknowledgement needs each sealed shard's ledger to be past its seal.

- *Making the seal an entry* would add 48 KB for 3,000 groups, also at each link, and would not cover a group that was refreshed before its seal arrived.
- *A checkpoint* is one tick and a wait for its position. It is chosen. It does not raise `tick_count`, or a recall would shorten the retention.

My first list of shards for the checkpoints was that of the seal requests. A new leader has no request for a shard that has confirmed or refreshed, so the list is that of the memberships.

## Late reports

The report of a device that had revoked itself showed that revocation's status, which was acknowledged. The loss of all nodes during an outage of the archive then lost a confirmed recovery hold
(`TestFaultReportOfASelfRevokedDeviceSucceedsWithoutTheArchive`).

| Option | Result |
|---|---|
| The reply waits for the ledger | The sibling holds its inner group until the reply, so its refresh stalls. A job reads the status anyway. |
| Reset the stored status | Not built. It would repeat two audit entries, of which a replay deletes one, and the metrics would count the time since the self-revocation. |
| **List the report in the account, and hide `acknowledged` and `done` from each read** | Chosen. The sealer's `confirm_durability` names the reports that it read before it waited, so one in flight covers no later report. |

Clients keep the most advanced status, so `is_reported_late` orders the statuses before and after the report.
An SDK of 0.3.0 that has seen `done` keeps it. The gauges of pending revocations do not count a late report.
Erasure requests, deactivations and recoveries lack the bug: their replies wait for the ledger, also when repeated.

Watchers first took the disappearance of `is_reported_late` as the sign of a lost report. That missed the opposite order: a restore loses an ordinary report, and the thief revokes the device
before the next poll. The status then read as done, without a hold. Now every report sets `is_reported`, and its disappearance is the only sign, in the SDK, `korvel admin` and the console. Jobs read the device's row, and never had the bug.
The inverse, `is_unreported`, fails for the statuses that 0.3.0 has stored, which would read as reports. The SDK remembers the report apart from the status, because a push can replace that before a watcher looks.

## Result

With all three ledger volumes frozen and two removals waiting, 22 groups are refreshed and the laptop is refused, while `acknowledged`
and both removals wait (`TestFaultStalledLedgersBlockARevocation`).
That takes 6 to 7 s, which I have not traced. With only the archive down, 4 groups behind two removals take 22 to 26 ms (3 runs).

One in-process cluster on MinIO, 50 groups, a busy machine, 4 alternating runs each, in milliseconds from the report:

| Added to each write of the archive | `enforced` | `acknowledged` and `done` |
|---|---|---|
| 0 | 28, 28, 38, 41 | 49, 63, 71, 110 |
| 50 ms | 25, 28, 41, 53 | 109, 122, 129, 135 |
