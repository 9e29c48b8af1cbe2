# A node that started during the provider's outage refused valid tokens

- **Found by** a model tester of scenarios from public bug reports.
- **Symptom.** After a restart, an administrator with a valid token could not revoke while the provider was down.
- **Cause.** The provider's keys were only in the node's memory.
- **Fix.** They are also [a row in one account shard](../recovery-approval.md#the-providers-keys), which a node reads when a download fails (`internal/signin/provider_store.go`).
- **Cost.** During an outage, a node may load a withdrawn key. It loads none that was downloaded over 24 hours ago.
- **Test.** `TestAdministratorRevokesAfterARestartWhileTheProviderIsDown`, `TestRevokeDeviceDuringProviderOutage`.
