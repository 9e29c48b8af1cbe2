// Package account is the state machine of an account shard: devices, the inner group's log,
// KeyPackages, generation counters, the membership index and revocations. It does no I/O.
//
// The shard's leader must, in this order:
//
//  1. Verify the sign-in token of a request, and have an Admitter do its public-key work.
//  2. Replicate the resulting command and call Apply on every replica. Apply repeats every check
//     that depends on state, so admission may read stale state.
//  3. Resolve the intents that stay open, and apply the groups' answers as reports.
//  4. Propose ConfirmLeases once no gateway can serve a revoked device.
//  5. Propose ExpireRows periodically, and again while HasExpiredRows is true.
//
// The invariants are enforced in checkTransition (I1), checkCredentialCount (I2), prepareJoins
// (I5), settleRevocations (I6) and takeGenerations (I7).
//
// # Joins
//
// The group's leader first records an intent in the account (PrepareJoin), which refuses stale KeyPackages and
// credentials. The group then appends the commit, and a durable outbox reports the result. If no report arrives, the
// account calls ResolveJoin, and the group either confirms the attempt or fences it, so that it can never apply. A
// Replacement needs no intent, because the account already lists that group.
package account
