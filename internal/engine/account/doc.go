// Package account follows the user's account: its log, the inner group, the derivation epochs in the keyring, the
// membership index and the status of revocations. It reserves operation generations (I7), uploads KeyPackages and
// Replacements, and adds and removes siblings. It reaches the packages above it only through [Groups] and [Refresher].
//
// Locks are acquired in this order. The first four may be held across network calls, and their waiters can cancel.
//
//  1. uploadMutex
//  2. operationMutex
//  3. syncMutex
//  4. missedEpochMutex or missedUploadMutex
//  5. mutex
//
// mutex precedes the locks of the refresher, the group table and a replica's view.
package account
