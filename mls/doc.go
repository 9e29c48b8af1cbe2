// Package mls implements Messaging Layer Security (RFC 9420) with all seven cipher
// suites, and the Safe Exporter, SafeAAD, app_data_dictionary and last-resort
// KeyPackages of draft-ietf-mls-extensions-11. It performs no I/O.
//
// [Tree], [PublicGroup] and [Group] are immutable. An operation returns a new value,
// so a failure leaves the old one usable. Creating, validating and storing a commit
// costs O(log n + copath resolution) for n members.
//
// Parsed values alias their input, and accessors return internal slices. Callers
// must modify neither.
//
// # Duties of a member
//
//  1. Store the new Group before sending a message that it produced, and never
//     encrypt twice with the same Group value.
//  2. Adopt [CommitResult.Group] only when the delivery service accepts the commit.
//  3. Keep proposal messages until their epoch ends, and send no application
//     message while a valid proposal is uncommitted.
//  4. Discard old Group values and stored states: they hold consumed secrets.
//
// # Storage
//
// The tree is stored apart from the rest of the state, as one [Tree.MarshalSnapshot]
// followed by one [Tree.MarshalDelta] for each commit. Writing a new snapshot when
// the deltas exceed the old one in size keeps the amortised cost logarithmic.
// [LoadTree], [Tree.ApplyDelta], [LoadPublicGroup] and [LoadGroup] trust their input.
package mls
