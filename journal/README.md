# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry's figures are those of its time,
and it says so if its mechanism has been deleted. [Performance](../docs/performance.md) has the current figures.
Each file in [`bugs`](bugs) describes one bug: its finder, symptom, cause, fix, cost and test.

| Subject | Entries |
|---|---|
| Revocation | [replacement](replacement.md), [replacement-cost](replacement-cost.md), [seal](seal.md), [leases](leases.md), [revocation-status](revocation-status.md), [refresh-scheduler](refresh-scheduler.md), [refresh-pipeline](refresh-pipeline.md), [replay-or-resync](replay-or-resync.md), [sibling-cpu](sibling-cpu.md), [tree-fill](tree-fill.md), [slow-links](slow-links.md), [enforced](enforced.md), [refresh-join](refresh-join.md), [recall](recall.md), [revocation-latency](revocation-latency.md) |
| Eviction and repair | [eviction-escrow](eviction-escrow.md), [link-during-eviction](link-during-eviction.md), [group-repair](group-repair.md), [recovery-entries](recovery-entries.md), [two-gaps](two-gaps.md) |
| After a theft | [undo](undo.md), [revocation-review](revocation-review.md), [member-organizations](member-organizations.md), [sent-messages](sent-messages.md), [recovery-approval](recovery-approval.md), [membership-events](membership-events.md), [quotas](quotas.md), [link-quota](link-quota.md), [identity](identity.md) |
| Busy groups | [pending-changes](pending-changes.md), [reservations](reservations.md), [contended-groups](contended-groups.md), [late-messages](late-messages.md), [duplicate-messages](duplicate-messages.md) |
| MLS and cryptography | [ratchet-tree](ratchet-tree.md), [hpke](hpke.md), [curve25519](curve25519.md), [mls-cache](mls-cache.md), [mls-memory](mls-memory.md), [operation-secrets](operation-secrets.md), [abridged-commits](abridged-commits.md) |
| The device | [device-api](device-api.md), [device-commits](device-commits.md), [group-state-machine](group-state-machine.md), [device-storage](device-storage.md), [device-cursor](device-cursor.md), [device-backpressure](device-backpressure.md), [device-clock](device-clock.md), [store-copies](store-copies.md), [catch-up-keys](catch-up-keys.md), [sibling-digests](sibling-digests.md), [idempotent-sends](idempotent-sends.md), [sender-key-limits](sender-key-limits.md), [mobile-binding](mobile-binding.md), [browser-sdk](browser-sdk.md), [browser-package](browser-package.md) |
| Delivery | [push-routing](push-routing.md), [push-streams](push-streams.md), [push-transport](push-transport.md), [push-bytes](push-bytes.md), [lazy-commits](lazy-commits.md), [home-gateways](home-gateways.md), [heartbeats](heartbeats.md), [gateway-cpu](gateway-cpu.md), [wake-hook](wake-hook.md), [delivery-comparison](delivery-comparison.md) |
| Overload and failover | [overload](overload.md), [controllers](controllers.md), [full-links](full-links.md), [triple-load](triple-load.md), [slow-nodes](slow-nodes.md), [reconnects](reconnects.md), [zone-failover](zone-failover.md), [recovery](recovery.md) |
| Replication and storage | [replication-batching](replication-batching.md), [group-state](group-state.md), [message-storage](message-storage.md), [message-hints](message-hints.md), [join-reads](join-reads.md), [segments](segments.md), [large-state](large-state.md), [server-cpu](server-cpu.md), [server-memory](server-memory.md), [memory-cap](memory-cap.md), [scale-out](scale-out.md) |
| Keys and rights | [certificate-roles](certificate-roles.md), [issuer-list](issuer-list.md), [recent-sign-in](recent-sign-in.md), [backup-encryption](backup-encryption.md) |
| Upgrades | [cluster-version](cluster-version.md), [old-log-entries](old-log-entries.md), [cost-of-the-fixes](cost-of-the-fixes.md) |
| Disks and restores | [old-disks](old-disks.md), [damaged-files](damaged-files.md), [restore](restore.md), [ledger-damage](ledger-damage.md), [history-receipts](history-receipts.md), [log-receipts](log-receipts.md), [witness](witness.md), [archive-chunks](archive-chunks.md), [archive-object-store](archive-object-store.md) |
| Simulation and checking | [history-checker](history-checker.md), [checker-coverage](checker-coverage.md), [planted-bugs](planted-bugs.md), [fault-test](fault-test.md), [virtual-time](virtual-time.md), [load-generator](load-generator.md), [population-setup](population-setup.md), [derived-population](derived-population.md), [one-machine](one-machine.md), [multi-machine-runs](multi-machine-runs.md), [peak](peak.md), [where-the-time-goes](where-the-time-goes.md) |
| Further figures | [baseline](baseline.md), [first-release-figures](first-release-figures.md), [feature-timings](feature-timings.md), [secondary-figures](secondary-figures.md) |
| Deleted mechanisms | [delegation](delegation.md), [shared-refresh](shared-refresh.md) |
