// Package replica holds the device's copy of an outer group: its groupstate.State, its queue of received records, and its
// secrets with their rows in the store. A [Transaction] applies records, and stores the secrets, the cursor and the
// resulting events together (P7).
//
// A Replica sends no request. It returns an error that names the input which a record needs, and passes all other
// work to its [Owner].
//
// Locks are acquired in this order. None is held across a network call.
//
//  1. Replica.secrets.mutex, for one transaction
//  2. Replica.mutex, or the mutex of the Pool's stateCache
package replica
