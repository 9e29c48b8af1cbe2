# A returning approver transferred groups that it could no longer follow

**Found by** an independent model tester of the clients.

**Symptom.** A device that had been offline for longer than the retention period approved a link. The new device had gaps for later messages in most groups.

**Cause.** `ApproveLink` exported groups whose next commit had expired, and left the resync to background work, which ended with the command.

**Fix.** It first reads and, where necessary, resyncs every group. [The cost](link-missed-an-unreported-eviction.md) is that of another fix.

**Test.** `TestFaultLinkByReturningDeviceLosesMessages`.
