// Package refresh decides what one device does about its user's stale leaves after a revocation: when it uploads the
// Replacement, which groups it refreshes itself, in which order, and by which method. It does no I/O and reads no clock.
//
// No device owns a revocation. The sibling that made the inner Remove uploads the Replacement, and commits in the groups
// where no other member does. After its own report it also races the members. Any sibling takes over when progress stops.
//
// The caller must:
//
//  1. Serialize its calls of [Scheduler.HandleEvent], and read the state that an event describes inside
//     the same critical section.
//  2. List every group in the [AccountChanged] that raises the revocation count. From then on, send
//     [GroupChanged] for each change of a group that is stale, or was at its last event.
//  3. Carry out every action. Each [StartAttempt] ends with one [AttemptEnded] or with [Disconnected].
package refresh
