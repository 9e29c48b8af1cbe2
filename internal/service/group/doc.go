// Package group is the state machine of a group shard and the admission of what enters it.
// It performs no I/O and reads no clock.
//
// A shard's leader drives it in this order:
//
//  1. It reads applied state through a [View] and loads the group's [Epoch].
//  2. An [Admitter] validates the request against that epoch. All public-key work is here.
//  3. For each leaf that joins, it has the account record the attempt (I5).
//  4. It proposes the command. [Machine.Apply] compares the epoch and writes, on every replica.
//  5. It publishes the [Result] and delivers the outbox to the accounts.
//
// The leader must not have two commands other than messages, fences, seals and deposits
// in flight for one group,
// and must confine each command to the term in which it read the state.
//
// A refusal is final: no copy of the refused request was or will be applied. Messages are
// refused for reasons that never cease, except ESCROW_REQUIRED, after which the sender repeats the
// same request. A commit that is refused while its epoch is open, for a reason that can cease, is
// fenced through the log first.
//
// # Recovery entries
//
// A desynchronized member lacks the group's init secret, and keys on the direct path of the commit's sender, the
// offender. A repair replaces that one leaf, and stores entries beside its commit:
//
//	entry = EncryptWithLabel(recovery_key, "Korvel recovery entry", GroupContext,
//	                         init_secret XOR DeriveSecret(commit_secret, "Korvel recovery entry"))
//
// A device's recovery key is the external key of the latest epoch that it has followed and whose published external_pub
// was right. All members whom one commit has desynchronized have the same one. The offender has it too, but not the
// commit secret. After a theft, the repair depends on what the revoked device did:
//
//   - A commit that no surviving sibling has verified affects each member who has not joined or updated its leaf since.
//     They get an entry for the key before it.
//   - A commit before another repair, or with entries of its own, affects those who could not use that repair's entry.
//     They get those entries again.
//   - A Welcome affects those who joined by it and have not updated their leaves since. They get new leaves.
//
// A verified commit counts as the verifying sibling's from then on, so a second stolen device can postpone the repair
// only until it is revoked too.
package group
