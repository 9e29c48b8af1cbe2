# A link missed an eviction that the account had not heard of

**Found by** a model review of [an earlier fix](bug-device-linked-before-an-eviction-got-no-deposit.md).

**Symptom.** A device that was linked between the commit of a repair's eviction and its report got no deposit until the rejoin.

**Cause.** The approver looked for evictions in the account's index, and the account announces a device only to the groups that it knows to have evicted the user.

**Fix.** The approver reads every group's log before and after the inner commit, and resyncs where it finds the user's removal or its proposal. A later proposal
is followed by a read of the devices that has the new one.

**Cost.** `ApproveLink` reads all backlogs, and needs every group's shard.

**Still open.** If the eviction is both proposed and committed during the call, the messages until that resync are a gap for the new device, not for its siblings.
`TestFaultEvictionDuringALinkCostsTheNewDeviceMessages` shows it. No option was built:

| Option | Objection |
|---|---|
| The approver checks again just before its commit | The commit can still be delayed, as it is in the test |
| Deposits are also encrypted to devices that have only requested a link | A thief who can sign in holds such a key and the escrow key, and so both layers of a deposit from after its revocation |
| The approver passes the deposit on | A new inner message, and the new device cannot know whether to wait for one |
| The transfer has the approver's key for the outer layer | That is the X25519 form of its device key, so the new device could sign as the approver, also after its own revocation. The escrow key opens only the inner layer |
| The approver marks the link request as approved before it reads the logs, and the account lists approved requests as recipients | Looks sound on paper, and needs only the account shard: a proposal precedes the approver's read or follows the mark. It needs a new request and command, and a mark's end (expiry, or the approver's revocation) must seal the groups as a revocation does. The best option so far |
| The account records an intent for each eviction, and a link waits for it | Sound, but a new protocol between shards, with its own recovery after a crash or restore |

**Test.** `TestDeviceLinkedBeforeTheReportOfAnEvictionReadsTheLaterMessages`. Its proxy hides the report from the approver only, so it checks that the user has a leaf.
