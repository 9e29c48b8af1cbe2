// Package virtualclient implements draft-ietf-mls-virtual-clients: several
// devices, called siblings, act as one member of many MLS groups. It does no I/O.
//
// The siblings form an [InnerGroup] (the draft's emulation group). Each of its
// commits yields an [Epoch] (a derivation epoch). A [Keyring] holds the epochs
// and derives from them every key of the shared leaf in the outer groups (the
// draft's higher-level groups), so siblings never send each other keys except
// in a [Transfer] to a device that has missed state.
//
// The caller's duties, in order:
//
//  1. Store a [Transition] before sending its commit. Inner commits use fresh
//     randomness and cannot be reproduced.
//  2. When an inner commit is accepted, call [Keyring.AddEpoch] and, once the
//     epoch's signing key is certified, [Keyring.SetCredential].
//  3. Pass each [Generation] to at most one operation. A retry needs a new one.
//  4. Call [Keyring.Consume] when the result of an operation is durable or the
//     operation has definitely failed. Until then the keys can be derived again,
//     which lets a device process its own outer commit after a crash.
//  5. Persist the keyring with [Keyring.SaveChanges].
//  6. Call [Keyring.DropEpoch] when no leaf, KeyPackage or unread record can
//     refer to an epoch.
//
// docs/deviations.md lists the deviations from the draft.
package virtualclient

import (
	"errors"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
)

// ComponentID is the draft's temporary identifier of the virtual_clients component.
const ComponentID mls.ComponentID = 0x667A

// Errors that this package returns, possibly wrapped. Errors of package mls pass through.
var (
	// ErrUnknownEpoch means that the keyring lacks a derivation epoch. Process
	// the inner log and retry; if the epoch is still unknown, resync.
	ErrUnknownEpoch = errors.New("virtualclient: unknown derivation epoch")
	// ErrForeignLeaf means that the keys of the virtual client's leaf cannot be
	// derived. Resync to replace the leaf.
	ErrForeignLeaf = errors.New("virtualclient: leaf is not derived from a derivation epoch")
	// ErrGenerationLimit means that a generation is not below MaxGenerations.
	ErrGenerationLimit = errors.New("virtualclient: generation exceeds the limit")
	// ErrGenerationConsumed means that a generation's secret has been deleted.
	ErrGenerationConsumed = errors.New("virtualclient: generation is consumed")
	// ErrNoCredential means that SetCredential has not been called for an epoch.
	ErrNoCredential = errors.New("virtualclient: derivation epoch has no credential")
	// ErrNotEpochMember means that the device received an epoch by transfer and
	// has no leaf index in it. Commit in the outer group before sending there.
	ErrNotEpochMember = errors.New("virtualclient: device is not a member of the derivation epoch")
	// ErrUnknownKeyPackage means that a Welcome names no retained KeyPackage.
	ErrUnknownKeyPackage = errors.New("virtualclient: unknown KeyPackage")
	// ErrUnauthorizedCommit means that an inner commit is valid MLS but not permitted.
	ErrUnauthorizedCommit = errors.New("virtualclient: inner commit is not permitted")
	// ErrMalformed means that an argument or an encoding is invalid.
	ErrMalformed = errors.New("virtualclient: malformed input")
)

// innerSuite is the cipher suite of every inner group: device keys are Ed25519.
var innerSuite = ciphersuite.Default()
