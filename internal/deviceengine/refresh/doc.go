// Package refresh decides how one device replaces its user's stale leaves after a revocation: in which
// order, which part it leaves to its siblings, and by which method. It does no I/O and reads no clock.
//
// No device owns a revocation. The sibling that made the inner Remove works from the start of the order,
// the others work from its end, and any of them takes over when progress stops.
//
// The caller must:
//
//  1. Serialize its calls of [Scheduler.HandleEvent], and read the state that an event describes inside
//     the same critical section.
//  2. List every group in the [AccountChanged] that raises the revocation count. From then on, send
//     [GroupChanged] for each change of a group that is stale, or was at its last event.
//  3. Carry out every action. Each [StartAttempt] ends with one [AttemptEnded] or with [Disconnected].
package refresh
