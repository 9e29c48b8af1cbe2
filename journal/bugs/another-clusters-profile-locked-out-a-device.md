# Another cluster's profile locked out an active device

**Found by** an independent model tester of the clients.

**Symptom.** One command on a production store used the profile of an unrelated cluster, which had once been restored from its own backup. Every later command failed with
`ErrRevoked`, also with the right profile, and the unread messages were lost.

**Cause.** A restored shard takes every unknown key with an earlier account sequence for a device whose enrolment it has lost. The device stores that lockout.

**Fix.** An enrolled device compares each `Hello` with its stored sender key, which identifies the deployment. It does not authenticate to another, and stops with an error that it does not store.

**Rejected.** The shard could check the MACs of the receipts, but a store of 0.2.0 has none.

**Cost.** With an unrelated cluster that was never restored, the device now stops too, instead of waiting. The application must `Open` it again.

**Test.** `TestFaultProfileOfARestoredClusterLocksOutADevice` in `faulttest/operator`.
