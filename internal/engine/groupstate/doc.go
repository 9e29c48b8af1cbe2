// Package groupstate is the life cycle of one group on one device. It decides what the group does next: join,
// apply records, fetch, wait for a repair, resync, commit, or nothing. It does no I/O, reads no clock, draws no
// random number, has no lock and allocates nothing.
//
// A [State] consists of the [Progress], which is stored together with the group's secrets, and of what the service
// has reported since the device started. The methods of Progress are the only transitions between phases:
//
//	Transition        From                    To
//	Join              any                     active
//	LoseSecrets       any                     lost
//	Remove            any                     removed (evicted, if the account's index says so)
//	Desynchronize     lost                    desynchronized
//	RollBack          lost                    desynchronized, unless the restored epoch is the first
//	EnterIncarnation  active, desynchronized  lost, unless a RESTORE record or a join explains the new sequence
//	ImportCursor      new                     lost or removed
//
// The caller must:
//
//  1. Serialize its calls of [State.HandleEvent]. A copy of a State is a consistent snapshot for the queries.
//  2. Apply transitions to a copy of the Progress, one transaction at a time, and send [ProgressStored] once the
//     copy and the secrets are queued for the store.
//  3. Send [Polled] after any other event that may need work. Only then does the work start, so that several
//     events can share it.
//  4. Carry out every action. Each one in [Work] ends with one [WorkEnded] or [WorkAborted].
package groupstate
