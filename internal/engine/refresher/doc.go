// Package refresher replaces the user's stale leaves after a revocation (P3). It gives the events of the account and the
// groups to a refresh.Scheduler, and runs the attempts that the scheduler starts. A [Refresher] implements
// account.Refresher and outergroup.Refresher.
//
// Refresher.mutex follows the account's mutex, and precedes those of the group table and a replica's view.
package refresher
