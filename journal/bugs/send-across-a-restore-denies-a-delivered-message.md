# A call across a restore denied its effect

**Found by** an independent model tester of the fix for duplicates across a restore. Its fixer found the other calls.

**Symptom.** The reply to Alice's `Send` was lost. Bob read the message and removed her, and a restore followed. Her call returned `ErrNotMember` instead of `ErrOutcomeUnknown`.
So did `SendWithKey`, and a `RemoveMembers` whose removal the ledger had kept.

**Cause.** The restore repeats the removal before its `RESTORE` record, so the head that she may read shows no later incarnation. Only `Send` looked for a restore at all.

**Fix.** All sends and commits share one check of an error that follows a transmission without a reply. For a former member it also reads the account's index, in which
a restore dates every entry of the group anew. `SendWithKey` counts the transmissions of earlier calls. `LeaveGroup` needs no check, because it succeeds for a removed user.

**Rejected.** The account's incarnation does not rise if only a group shard is rolled back. Treating every `NOT_MEMBER` after a lost reply as unknown would make an outbox
repeat a removed user's message for ever, with no restore.

**Cost.** An error after a lost reply takes one more round trip, and two for a former member.

**Test.** `TestFaultSendAcrossARestoreDeniesADeliveredMessage` and `TestFaultCallAcrossARestoreDeniesItsEffect` in `faulttest/history`.
`TestFaultRefusalOfARemovedSenderIsFinal` covers the case without a restore.
