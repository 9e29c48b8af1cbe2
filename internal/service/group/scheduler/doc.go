// Package scheduler decides, in the leader of one group, which request may use the current epoch. It takes events with
// their time and returns what to do. It reads no clock, takes no lock and does no I/O. Its state is soft: losing it costs
// time and never safety.
//
// # Policy
//
//  1. Refreshes go first. An invitation to commit Replacements, or a refresh that has lost an epoch, reserves the epoch.
//  2. A refused message then gets a pause: the epoch stays open for its sender's round trip.
//  3. The other commits that have lost an epoch wait in one queue. One gets the turn, and carries the others' Updates,
//     Adds and Removes. Repairs, external commits and members' commits alternate.
//  4. A request that has lost its starvation time to refreshes gets a hold, in which refreshes wait. Time that it
//     has lost to other commits does not count, so an isolated revocation never waits.
//
// # Bounds
//
// They assume devices that answer within their terms, and round trips of up to maxDeviceWait / 2.
//
//	Refresh, eviction, leave  One hold, of at most one epoch and maxHold, and one turn. Holds take at most half of the time.
//	Refresh by own commit     The same for each earlier user in its queue. Replacements pass it for editStarvationTime
//	                          and twice maxHold.
//	Message                   messageStarvationTime, one hold and as long again, and three round trips. It also waits for
//	                          one turn of each sibling in a [SenderQueue].
//	Add, Remove               editStarvationTime, and two turns, each after at most one hold and as long again. Up to
//	                          maxRepairCount repairs precede each.
//	Leaf update               The same with updateStarvationTime.
//	Rejoin, repair            As an update and as an Add, with those turns again for each earlier one.
//
// A hold also waits for the refreshes by own commit that the previous one has delayed.
//
// # The caller's duties
//
//  1. Serialize the calls for one group.
//  2. Report the epoch with [Scheduler.ObserveEpoch] and each commit with [Scheduler.EndEpoch].
//  3. Follow each [Scheduler.Enter] with [Scheduler.Exit].
//  4. Wake the waiting requests when [Scheduler.GetVersion] changes, and at the times that they were given.
//
// See journal/scheduler.md.
package scheduler
