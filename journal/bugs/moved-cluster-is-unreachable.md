# A cluster whose nodes had all moved was unreachable

**Found by** a model-written scenario that changes every peer address.

**Symptom.** Nodes that moved at once stayed down even with current `seed_members`. After they had moved one at a time, the cluster served, but `membership status` failed.

**Cause.** Nodes dialled only the addresses of their stored topology. The operator's commands dialled only the configured members.

**Fix.** Nodes try the configured addresses too, and the commands also try the node whose configuration they read. There is no cost.
Nodes that all move at once still need `seed_members`, because nothing else holds a current address.

**Tests.** `TestClusterStartsAfterAllAddressesHaveChanged` in `internal/cluster`, and `TestOperatorReachesClusterWhoseInitialAddressesAreOutdated` in `internal/node`.
