package mls

import (
	"errors"

	"korvel.example/korvel/mls/wire"
)

// Every error that input can cause wraps one of these values.
var (
	ErrMalformed         = wire.ErrMalformed
	ErrUnsupported       = wire.ErrUnsupported
	ErrWrongGroup        = errors.New("mls: message for another group")
	ErrWrongEpoch        = errors.New("mls: message for another epoch")
	ErrSignature         = errors.New("mls: invalid signature")
	ErrMembershipTag     = errors.New("mls: invalid membership tag")
	ErrConfirmationTag   = errors.New("mls: invalid confirmation tag")
	ErrInvalidSender     = errors.New("mls: invalid sender")
	ErrInvalidLeaf       = errors.New("mls: invalid leaf node")
	ErrCredential        = errors.New("mls: credential rejected")
	ErrInvalidKey        = errors.New("mls: unusable key")
	ErrDuplicateKey      = errors.New("mls: duplicate key in ratchet tree")
	ErrDuplicateIdentity = errors.New("mls: duplicate identity in ratchet tree")
	ErrInvalidKeyPackage = errors.New("mls: invalid KeyPackage")
	ErrInvalidProposal   = errors.New("mls: invalid proposal")
	ErrMissingProposal   = errors.New("mls: referenced proposal not supplied")
	ErrInvalidCommit     = errors.New("mls: invalid commit")
	ErrInvalidTree       = errors.New("mls: invalid ratchet tree")
	ErrPrunedTree        = errors.New("mls: operation needs a pruned subtree")
	ErrInvalidGroupInfo  = errors.New("mls: invalid GroupInfo")
	ErrDecrypt           = errors.New("mls: decryption failed")
	ErrMissingCiphertext = errors.New("mls: abridged commit lacks the ciphertext for the own leaf")
	ErrKeyConsumed       = errors.New("mls: secret already consumed")
	ErrGenerationLimit   = errors.New("mls: generation beyond the ratchet limit")
	ErrMissingSecret     = errors.New("mls: required secret not available")
	ErrKeyMismatch       = errors.New("mls: private key does not match public key")
	ErrRemoved           = errors.New("mls: commit removes the own leaf")
	ErrNotRecipient      = errors.New("mls: Welcome is not addressed to this KeyPackage")
	ErrInvalidWelcome    = errors.New("mls: Welcome does not match its commit")
	ErrReinitialized     = errors.New("mls: group was closed by a ReInit proposal")
	ErrStorage           = errors.New("mls: tree snapshot read failed")
)
