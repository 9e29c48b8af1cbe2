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
package group
