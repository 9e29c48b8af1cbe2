# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry's figures are those of its time,
and it says so if its mechanism has been deleted. [Performance](../docs/performance.md) has the current figures.
Each file in [`bugs`](bugs) describes one bug: its finder, symptom, cause, fix, cost and test.

## Revocation

- [replacement](replacement.md): One KeyPackage lets any member refresh the user's leaf in every group.
- [lost-hedges](lost-hedges.md): A reporter's commit that loses to an ordinary one gets the next epoch.
- [replacement-cost](replacement-cost.md): What sealing, inviting, validating and pushing 3,000 commits costs the service.
- [seal](seal.md): A group refuses messages between the report and its refresh.
- [leases](leases.md): Gateways serve a device only under a lease, so a lockout has a bound.
- [revocation-status](revocation-status.md): The account counts leaves and open joins by revocation count, so each report is constant work.
- [refresh-scheduler](refresh-scheduler.md): The sibling's refresh is a state machine that takes events and returns actions.
- [refresh-pipeline](refresh-pipeline.md): Each commit is created just before the link can send it.
- [replay-or-resync](replay-or-resync.md): A lagging sibling replays a short backlog and resyncs after a long one.
- [sibling-cpu](sibling-cpu.md): Where the sibling's CPU time goes in a revocation.
- [tree-fill](tree-fill.md): The leader invites the members whose commits fill a blank tree fastest.
- [slow-links](slow-links.md): A refresh on a slow link must not lose every race to faster members.
- [enforced](enforced.md): Lockout, seal and refresh do not wait for the durable acknowledgement.
- [refresh-join](refresh-join.md): A sibling that a thief has desynchronized joins at the refresh.
- [recall](recall.md): Hundreds of revocations that share their groups.
- [revocation-jobs](revocation-jobs.md): 80,000 devices as one replicated job.
- [incident-commits](incident-commits.md): A group collects a job's Replacements and evictions for one commit.
- [revocation-latency](revocation-latency.md): What a revocation costs other users' latency.

## Eviction and repair

- [eviction-escrow](eviction-escrow.md): Senders deposit message keys for evicted users, who lose nothing until they rejoin.
- [link-during-eviction](link-during-eviction.md): A device that is linked while its user is evicted gets no gap.
- [restored-evictions](restored-evictions.md): A rebuild gives each eviction the escrow key of a user who has recovered since the backup.
- [group-repair](group-repair.md): One member repairs a group after a malformed commit.
- [recovery-entries](recovery-entries.md): A repair replaces one leaf and gives the other members the secret that they lack.
- [two-gaps](two-gaps.md): Why a hijacked leaf and the loss of every device still cause gaps.

## After a theft

- [undo](undo.md): Each group logs who changed its members, so a thief's changes can be reversed.
- [revocation-review](revocation-review.md): The status lists the devices and users that a thief added, until somebody decides.
- [device-events](device-events.md): Siblings learn of links and revocations by comparing lists, so a flood hides none.
- [safety-numbers](safety-numbers.md): Each leaf proves that the user's lasting key has signed it, so the issuer cannot impersonate unnoticed.
- [group-summaries](group-summaries.md): Each group's progress row has a few members, so a list of conversations loads no tree.
- [store-erasure](store-erasure.md): A revoked device deletes its store on a signed notice, which only a separate request causes.
- [member-organizations](member-organizations.md): A group records each member's organization.
- [sent-messages](sent-messages.md): The service lists what a revoked device sent.
- [recovery-approval](recovery-approval.md): A recovery after a theft needs an approval, since the thief may have the password.
- [membership-events](membership-events.md): Devices verify and report each change of a group's members.
- [quotas](quotas.md): One user cannot fill the disks or another user's group slots.
- [link-quota](link-quota.md): Links have a quota, because each revocation seals groups.
- [identity](identity.md): An account is bound to the provider's subject, not to a name.
- [directory-keys](directory-keys.md): An enrolment needs only some of the account shards.

## Busy groups

- [pending-changes](pending-changes.md): Any commit carries the waiting Adds and Removes of other members.
- [scheduler](scheduler.md): One policy, with a bound on every wait in a group.
- [wrapped-messages](wrapped-messages.md): A sealed group stores a message under a layer that excludes the thief.
- [reservations](reservations.md): A member that keeps losing an epoch gets a commit lease.
- [contended-groups](contended-groups.md): The order of a contended group's writers on full links.
- [late-messages](late-messages.md): No message is accepted for an epoch before a join.
- [duplicate-messages](duplicate-messages.md): A retried message keeps its sequence, also across leader changes.

## MLS and cryptography

- [ratchet-tree](ratchet-tree.md): An immutable tree of encoded nodes, with no step that is linear in the members.
- [hpke](hpke.md): An HPKE for many recipients that share one context.
- [curve25519](curve25519.md): X25519 and Ed25519 with vector instructions.
- [mls-cache](mls-cache.md): The simulator's devices share public MLS results in one process.
- [mls-memory](mls-memory.md): The memory and CPU time of one member's state.
- [operation-secrets](operation-secrets.md): One ratchet gives 3,000 generations in parallel and deletes them in any order.
- [abridged-commits](abridged-commits.md): A pushed commit omits other members' ciphertexts.

## The device

- [device-api](device-api.md): One multiplexed stream carries all of a device's requests.
- [bulk-calls](bulk-calls.md): What a recovery, a rejoin and a cold phone download for 3,000 groups, and why removals share a commit.
- [device-commits](device-commits.md): An own commit takes effect through the log, so no pending state is stored.
- [engine-packages](engine-packages.md): The engine is split by who owns which state, and no part holds the device.
- [group-state-machine](group-state-machine.md): One state machine decides what a device's group does next.
- [device-storage](device-storage.md): What a device stores, and what it loads at its start.
- [device-cursor](device-cursor.md): A device has one cursor for all its groups.
- [device-backpressure](device-backpressure.md): Bounds on what a device holds when it is slower than its pushes.
- [device-clock](device-clock.md): A device with a wrong clock keeps working.
- [store-copies](store-copies.md): Two running copies of one store share an inner leaf.
- [catch-up-keys](catch-up-keys.md): A device that has missed inner commits gets their secrets without a sibling.
- [sibling-digests](sibling-digests.md): Why siblings once reported different state digests.
- [idempotent-sends](idempotent-sends.md): An application can repeat a send after a restart.
- [sender-key-limits](sender-key-limits.md): A sender must not outrun the keys that its receivers keep.
- [mobile-binding](mobile-binding.md): The SDK for Android and iOS.
- [shared-binding](shared-binding.md): One list of calls for Android, iOS and browsers.
- [browser-sdk](browser-sdk.md): Building the SDK for WebAssembly.
- [browser-package](browser-package.md): The SDK in a browser's worker, with a durable store.

## Delivery

- [push-routing](push-routing.md): Subscriptions for each group against routing by presence.
- [push-streams](push-streams.md): Gateways pull events, and serve a slow consumer from a cursor.
- [push-transport](push-transport.md): WebSocket against gRPC, and the delay spent on batching.
- [push-bytes](push-bytes.md): What fills the links after the loss of a zone.
- [lazy-commits](lazy-commits.md): Refresh commits are pushed with the next message or from spare capacity.
- [home-gateways](home-gateways.md): Each user has home gateways, so a record reaches few of them.
- [heartbeats](heartbeats.md): Detecting a silent node without a ping from each idle device.
- [gateway-cpu](gateway-cpu.md): A gateway's CPU time for a delivery and for a connect.
- [wake-hook](wake-hook.md): A webhook wakes sleeping devices.
- [delivery-comparison](delivery-comparison.md): Delivery compared with NATS JetStream.

## Overload and failover

- [overload](overload.md): The gateway sheds load by traffic class.
- [isolation](isolation.md): One organization's surge, repeated uploads, and the reconnects after a restart.
- [controllers](controllers.md): What each control loop gains by itself.
- [full-links](full-links.md): Why nearly full links collapsed the cluster after a fault.
- [triple-load](triple-load.md): Serving three times the capacity.
- [slow-nodes](slow-nodes.md): Leaderships and clients move off a slow node.
- [reconnects](reconnects.md): Devices leave a lost gateway quickly, and spread over the others.
- [zone-failover](zone-failover.md): Losing a zone, and getting it back.
- [recovery](recovery.md): The feedback loops after lost, slow and noisy gateways.
- [shared-links](shared-links.md): Devices behind one full link replaced healthy connections, which kept it full.

## Replication and storage

- [replication-batching](replication-batching.md): One event loop runs every Raft group and batches their writes.
- [group-state](group-state.md): How a group's trees are stored and retained.
- [message-storage](message-storage.md): Message bodies on disk, and the cost of a send.
- [message-hints](message-hints.md): A message is applied without reading the store.
- [join-reads](join-reads.md): The store's reads on the join path.
- [segments](segments.md): Old records live outside the Raft snapshot, in the archive.
- [large-state](large-state.md): Latency and memory as the stored state grows.
- [server-cpu](server-cpu.md): A data node's CPU time at 40,000 messages a second.
- [server-memory](server-memory.md): What fills a node's memory.
- [memory-cap](memory-cap.md): Every limit, exceeded on a node with 1 GiB.
- [scale-out](scale-out.md): Throughput on 3 to 24 machines.

## Keys and rights

- [certificate-roles](certificate-roles.md): Certificates have roles, and a gateway holds no signing key.
- [issuer-distrust](issuer-distrust.md): A leaked issuer key's credential counts only if its account has issued it.
- [issuer-list](issuer-list.md): An offline root key signs the list of issuer keys.
- [bound-tokens](bound-tokens.md): An administrator's token is bound to a key, so a gateway cannot reuse it.
- [recent-sign-in](recent-sign-in.md): Administrators sign in again, and operators revoke without the provider.
- [backup-encryption](backup-encryption.md): Backups are encrypted.

## Upgrades

- [cluster-version](cluster-version.md): Leaders stamp each entry with the cluster's version.
- [old-log-entries](old-log-entries.md): An old log entry is applied as its release applied it.
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes of 0.3.0 cost in speed.
- [placement](placement.md): A replica leaves its zone only when asked, and moved nodes meet in the archive.
- [zone-majority](zone-majority.md): `cluster create` refuses zones of which one would hold a majority of each shard.
- [installation](installation.md): Nodes get their files through ssh, or from a Secret each.
- [monitoring](monitoring.md): A revocation is late by the time for which it has had a connected sibling.

## Disks and restores

- [old-disks](old-disks.md): A replica shows that its disk is current before it votes.
- [damaged-files](damaged-files.md): Damaged files and full disks.
- [restore](restore.md): No restore reverses a revocation, and devices converge after one.
- [foreign-credentials](foreign-credentials.md): No credential from a lost history or a clone survives a revocation.
- [ledger-damage](ledger-damage.md): Damage and write errors in a ledger directory.
- [history-receipts](history-receipts.md): Devices' receipts reveal a rollback that includes the ledgers.
- [log-receipts](log-receipts.md): A receipt names the exact index of each record.
- [witness](witness.md): A restarted replica needs a witness that knows no later start.
- [archive-chunks](archive-chunks.md): Each shard has a chain of immutable chunks outside the cluster.
- [recover-command](recover-command.md): Only the archive shows that a ledger is complete, and one command recovers from it.
- [continuous-backup](continuous-backup.md): Each leader uploads its log once a second, and snapshots bridge its gaps.
- [archive-object-store](archive-object-store.md): The archive needs only create-if-absent, GET and LIST.
- [archive-confirmation](archive-confirmation.md): A chunk or segment counts once a majority of the voters have read it.
- [slow-archive](slow-archive.md): No timeout makes archiving start again.
- [archive-limits](archive-limits.md): Three limits have no fix that keeps serving, and the commit marks stay.

## Simulation and checking

- [history-checker](history-checker.md): The promises are checked from what clients saw.
- [checker-coverage](checker-coverage.md): The defects that the checker missed.
- [planted-bugs](planted-bugs.md): Planted bugs show that the checker can fail.
- [independent-check-0.4.0](independent-check-0.4.0.md): A second checker, written from the documents, on real processes under faults.
- [fault-test](fault-test.md): The schedule of the fault test, and its results.
- [fault-test-bottlenecks](fault-test-bottlenecks.md): What limits that test on one machine: the shared disk, one leader's link and leaf updates.
- [virtual-time](virtual-time.md): Real nodes and devices run in virtual time.
- [load-generator](load-generator.md): When the load generator is the bottleneck.
- [population-setup](population-setup.md): Building a population through the API.
- [derived-population](derived-population.md): Nodes and workers derive a population from the seed.
- [one-machine](one-machine.md): Why one machine was slower than separate ones.
- [quick-test-tier](quick-test-tier.md): Which tests the README's command runs, and what it costs.
- [multi-machine-runs](multi-machine-runs.md): What separate machines exposed.
- [peak](peak.md): The first runs at peak traffic.
- [fourth-peak-run](fourth-peak-run.md): Two congested data nodes kept half of the revocations pending until the traffic ended.
- [where-the-time-goes](where-the-time-goes.md): The phases of a revocation at peak traffic, against their limits.

## Further figures

- [three-versions](three-versions.md): 0.4.0, 0.3.0 and the baseline on one machine.
- [baseline](baseline.md): The first working version.
- [first-release-figures](first-release-figures.md): The figures of 0.1.0.
- [feature-timings](feature-timings.md): The slowest of the other features.
- [secondary-figures](secondary-figures.md): The figures of 0.3.0.
- [sizing](sizing.md): The calculation of a deployment for 2 million users.

## Deleted mechanisms

- [delegation](delegation.md): Other members committed a sibling's Update proposals.
- [shared-refresh](shared-refresh.md): Siblings divided the groups among themselves.
