# A trusted copy of the ledgers can lack a revocation (open)

**Found by** the model that built `backup ledger`, which recorded it as a limit.

**Symptom.** A device is revoked after the copy was last current, and all nodes are lost. After `resume --trust-ledger` it is served again.

**Cause.** No surviving machine of the service has the revocation.

**Why no fix exists.** Take two histories that differ only in that revocation. The backup, the copy and the laptop's store are the same in both. So while no other
device has connected, the service either serves the laptop in both or refuses it in both. Refusing until its user signs in again is `--revoke-all-devices`.
Serving it is `--trust-ledger`. Without either option, `resume` opens nothing.

| Option, none of them built | Why it does not close the gap |
|---|---|
| Acknowledgements wait for the copy | Without a timeout, no revocation is acknowledged while one machine outside the cluster is down, and a single copy as in the test blocks them for good. With one, a copy that is cut off before the loss still lacks them |
| Siblings or colleagues present the revocation | The thief can connect first, and a help desk's revocation may have reached no device |
| Receipts fence a trusted resume | The same. A lost link, which is harmless, would also stop the whole cluster |

**Cost.** None: there is no fix.

**Test.** `TestFaultTrustedCopyLacksAnAcknowledgedRevocation` is expected to fail.
