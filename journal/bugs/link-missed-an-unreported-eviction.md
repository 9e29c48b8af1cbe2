# A link missed an eviction that the account had not heard of

**Found by** a model review of [an earlier fix](device-linked-before-an-eviction-got-no-deposit.md).

**Symptom.** A device that was linked between the commit of a repair's eviction and its report got no deposit until the rejoin.

**Cause.** The approver looked for evictions in the account's index, and the account announces a device only to the groups that it knows to have evicted the user.

**First fix.** The approver reads every group's log before and after the inner commit, and resyncs where it finds the user's removal or its proposal.
An eviction that was both proposed and committed between those reads still cost the new device the messages until that resync.

**Second fix.** Before it reads the logs, the approver sends `prepare_link`, and the account marks the request as approved. A repair's eviction reads the devices
after its proposal, and makes the approved ones recipients too. So either the approver finds the proposal, or the group finds the mark.

A mark needs no end of its own. Every revocation clears the account's marks, and its seal clears the groups' copies and closes their epochs, so a thief's mark ends with
the thief's device. The approver then starts again. A request that expires stays in a group shard's list until then. It never got the escrow key, and the service
releases deposits only to active devices. The shard merges the lists of one revocation count, because two groups' reads can arrive in either order.

| Rejected option | Objection |
|---|---|
| The approver checks again just before its commit | The commit can still be delayed, as it is in the test |
| Deposits are also encrypted to devices that have only requested a link | A thief who can sign in holds such a key and the escrow key, and so both layers of a deposit from after its revocation |
| The approver passes the deposit on, before `ApproveLink` returns | The approver can be lost after its inner commit. The new device then has the gap, or waits for ever. So no fix on the device alone is complete |
| The transfer has the approver's key for the outer layer | That is the X25519 form of its device key, so the new device could sign as the approver, also after its own revocation |
| The account refuses a link's commit if a group has read its devices since the approver's read | Each such read becomes a write, and a member who keeps evicting the user prevents every link |

**Cost.** `ApproveLink` reads all backlogs, needs every group's shard, and makes one more write to the account. An approver of 0.2.0 has neither fix.

**Tests.** `TestFaultEvictionDuringALinkCostsTheNewDeviceMessages`, `TestApprovedDeviceGetsDepositsUntilTheNextRevocation`, `TestApprovalEndsWithTheLinkOrAnyRevocation`, and
`TestDeviceLinkedBeforeTheReportOfAnEvictionReadsTheLaterMessages`.
