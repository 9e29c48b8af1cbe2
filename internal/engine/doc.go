// Package engine implements one device of a user. Package device exposes the part of it that
// applications use. The simulator and tests import this package for the rest.
//
// It is linked into applications, so it must import no server package.
//
// A [Device] builds its parts in wiring.go, and runs what spans them: enrolment, linking and revocation. No part holds
// the Device. Each package imports only those on later lines, and calls upwards through an interface that it declares.
//
//	refresher               the refresh of stale leaves, as package refresh schedules it
//	grouptable              all groups: subscriptions, downloads, the transfer to a sibling
//	outergroup              one group: messages, commits, resyncs, repairs
//	follow                  fetching a group's log, and joining
//	eviction                deposits for evicted users
//	handshake, groupclient  building commits; a group's requests and public state
//	replica, account        a group's state and transactions; the account's log and the inner group
//	session, inbox          the connection and background tasks; the application's events
//
// The other packages are utilities and state machines. Each package's documentation orders its locks. Between
// packages, the order is:
//
//  1. the session's lifecycle mutex, for Connect and Disconnect
//  2. the locks that may be held across network calls: those of grouptable, outergroup, follow and then account
//  3. a replica's secrets, for one transaction
//  4. the account's mutex, the refresher's, the group table's, and then a replica's view
//  5. the mutexes of the inbox, the connection and the writer
//
// # Background work
//
// A device does the following without a call. The settings in parentheses are those of device.Config.
//
//   - Upload the Replacement: at once on the reporter and on the sibling that made the inner Remove; on others after
//     1.5 s without progress (TakeoverTimeout).
//   - Refresh a group itself: on that sibling, if the service finds no other member to do it; in all groups after 15 s
//     without progress (10 times TakeoverTimeout).
//   - Race the other members: on the reporter, once in each group whose log it has, the smallest first. It stops after
//     384 lost commits, or fewer large ones.
//   - Refresh by resync: instead of that commit, if the unread log exceeds 4 records plus one per 8 members, or has
//     more bytes than a resync would download. The backlog is read afterwards, in order (MaxReplayRecords).
//   - Resync: at once after an expired log or an unusable Welcome; within 500 ms after a sibling's malformed commit;
//     within 250 ms per member after a commit that fails a check which the service also makes; always before Send,
//     Commit or SyncGroup.
//   - Repair: within 1 ms per member after any other malformed commit. Send, Commit and SyncGroup start it at once and
//     wait up to 20 s for it, then resync. Send then finishes the repair before it sends, and waits while a
//     desynchronized member's account shard is unavailable.
//   - Repair after a theft: in the first Send after a revocation, if the device has left unverified commits.
//   - Verify a sibling's commit, and report that: as the device follows the commit.
//   - Confirm another member's external commit: when the service invites the device. That member's first Send waits up
//     to 5 s for this, and otherwise repairs the group.
//   - Rebuild a restored group: within a week, and before Send or any commit but a removal or a refresh.
//   - Commit another user's Replacement: when the service invites the device, or its own Send waits for that
//     (DisableSharedRefresh stops the former).
//   - Update the leaf early, to fill a blank tree: when the service invites the device (DisableSharedRefresh, a
//     negative SelfUpdateInterval).
//   - Commit a leave or an eviction: within 20 ms per member, and before sending.
//   - Commit after expired records, in which siblings may have used message keys: within 250 ms per member, and before
//     sending.
//   - Commit to replace a GroupInfo with a wrong external_pub: within 320 ms, and before sending. About 16 members of a
//     group verify each epoch.
//   - Self-update: after 7 days; within a minute per member after joining or a Replacement; within a second per member
//     after a last-resort join (SelfUpdateInterval).
//   - New derivation epoch: after four self-update intervals, or when generations run out.
//   - Upload KeyPackages: when under half of 32 are left; the last-resort package after each inner commit and after 60
//     days (KeyPackageCount).
//   - Delete a derivation epoch: when no leaf uses it, and its KeyPackages are void or were superseded 90 days ago.
//
// On a slow link, a revocation goes ahead of the device's uploads and downloads. Each direction holds about 250 ms of
// them, and large ones are sent in fragments. ApproveLink abandons its upload, and repeats it after the refresh. A
// session limits the rate at which it repeats failed calls, except those of a revocation. The deadline of a call's
// context is sent with it.
//
// A device that processes or stores records more slowly than they arrive queues 8 MiB of them. It discards further
// pushes, and asks for them when it has space. Calls pass that backlog, except that Send and Commit first read their
// own group's.
//
// A group's state loads on first use, and only the subtrees that an operation touches. MaxLoadedGroups (256) bounds how
// many stay loaded, and only the last 16 that applied a commit keep what it loaded. Changes that no call waits for
// reach the store within 5 s; after a crash they are replayed from the logs.
//
// A device deletes keys and secrets by a clock of the service that no wall clock moves. Single-use KeyPackages last 83
// days, and the last-resort package 360. If the state for a link exceeds 22 MiB, about 8,000 groups, the approver first
// resyncs enough groups to make it fit. A device that missed several joins to one group reads from the earliest that
// the log still has and that it can follow. After 64 that it cannot follow, it takes the latest.
//
// # Deletion of secrets
//
//   - A message key: when its message has been processed, or accepted by the service.
//   - Unused message keys of past epochs: after three more epochs, or at once after a refresh or a removal. A
//     desynchronized device keeps them until it has joined again.
//   - An earlier epoch's external key, and a desynchronized device's tree keys: when it has entered an epoch whose
//     published external_pub is right, or is removed.
//   - The key of a transfer to a resynced sibling: when the transfer has been read, and from memory 5 s later.
//   - An operation secret: when its commit has been applied or refused. A sibling's stays until the device has read
//     every group, which takes Sync, Disconnect, Close or about a minute online. An interruption postpones that to a
//     later connection, and a lost link by 24 hours or more.
//   - A KeyPackage seed: when its Welcome has been processed. Last-resort and unused seeds go with their derivation
//     epoch.
//   - A Replacement's seed: within a minute once the revocation is done and the device has read every commit that used
//     it.
//   - A derivation epoch: when no leaf, KeyPackage or unread record can refer to it. A signing key that may be an
//     escrow key stays while a credential names it, and so do the latest 64 others.
//   - A catch-up key: within a minute online after the device has followed an inner commit, or opened its sealed epoch.
//   - The epoch chain: at the first inner commit after 90 days, or beyond 128 KiB. The latest eight epochs always stay.
//
// The epoch chain has each derivation epoch, encrypted to the inner leaves that have been replaced. At a removal it
// restarts, encrypted only to leaves that the remaining devices have signed.
//
// # Untrusted siblings
//
// A thief can use a device before the report, and must not be able to prevent its revocation. Each item names an attack
// and its defence.
//
//   - Racing inner commits: recording a revocation locks the device out, and needs no inner commit.
//   - An inner commit that siblings cannot process: siblings resync in the inner group, then remove the device. One
//     that is offline gets the later epochs by its catch-up key.
//   - An outer commit that only some siblings can follow: the others join at the refresh, whose leaf has the group's
//     init secret for them.
//   - A credential requested for a key of its own: siblings ignore that credential and start another derivation epoch.
//     It goes stale like any other, and has the account's escrow key.
//   - A leaf with keys that siblings cannot derive: the Replacement removes it like any other, or a sibling resyncs.
//   - A commit or Welcome that members cannot process: one member repairs the group, at the latest before the first
//     message after the seal.
//   - A message that takes or skips the key of a sibling's next one, under a false generation ID: the service refuses a
//     message until its sender has read the user's other messages of that epoch. The sibling then encrypts again, or
//     commits first if too many keys were skipped.
//   - A message without a deposit: the service refuses it from any device that has ever run this SDK.
//   - A wrong external_pub: a member that notices commits, which replaces it. If the sibling resyncs first, the members
//     repair the group after it.
//   - Filling the account's log: the service omits a revoked device's records after 1 MiB of each kind, and siblings
//     resync. They fetch the missed epochs and uploads afterwards.
//   - Hiding a link, by filling the log or by revoking the new device: device events compare the list of devices, not
//     the log. A new inner leaf is reported even if the service omits it. The name is the thief's choice.
//   - A new group with requirements that no sibling's leaf meets: the service accepts no GroupContext extension but its
//     own external_senders.
//   - A low-order HPKE public key: the service refuses the commit or KeyPackage.
//   - A distant operation generation: a ratchet has 65,536 generations. A leaf beyond that is replaced by external
//     commit. A device keeps 196,608 skipped secrets in all and checkpoints for further ones, and derives a distant
//     upload's seeds only when it needs one.
//   - A generation or KeyPackage reference that an unread record has used: a device keeps consumed secrets, also across
//     a restart, until it has read each group's earlier records, and tries each claim of a reference.
//   - An upload that names a sibling's generation: the service accepts only the uploader's inner leaf in the newest
//     derivation epoch.
//   - Approving a link with a Welcome to another inner group, or with false group states: the new device compares both
//     with the service's logs, and resyncs.
//   - A transfer of invented derivation epochs or signing keys: a device adopts only epochs with a valid credential,
//     which the revocation makes stale. No transfer displaces a secret that it holds.
//   - New groups, KeyPackages and joins in flight: the account records each of them first (I5), so they are voided or
//     pending.
//   - Adds and Removes that wait for another member's commit: the service asks the author's account before that commit,
//     and drops those of a revoked device.
//
// A device discards the result of its own external commit, which it makes on a pruned tree whose leaf signatures it has
// not verified. It validates the whole tree before it uses the new epoch. A sibling that can follow the log takes only
// the path secret from the Welcome of a Replacement, and derives the epoch as the other members do. Any other requires
// the confirmation tag of the logged commit.
package engine
