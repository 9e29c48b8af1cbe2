package escrow

import (
	"bytes"
	"fmt"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
)

const attestationLabel = "korvel evictions"

// SignAttestation returns an encoded escrowpb.Attestation. signingSeed is that of the leaf of statement.Signer.
func SignAttestation(statement *escrowpb.Statement, signingSeed []byte) ([]byte, error) {
	encoded, _ := statement.MarshalVT() // Its fields cannot fail to encode.
	signature, err := suite.SignWithLabel(suite.DeriveSigningKey(signingSeed), attestationLabel, encoded)
	if err != nil {
		return nil, err
	}
	return (&escrowpb.Attestation{Statement: encoded, Signature: signature}).MarshalVT()
}

// ParseAttestation decodes encoded and its statement, and verifies neither.
func ParseAttestation(encoded []byte) (*escrowpb.Attestation, *escrowpb.Statement, error) {
	attestation, statement := &escrowpb.Attestation{}, &escrowpb.Statement{}
	if err := attestation.UnmarshalVT(encoded); err != nil {
		return nil, nil, fmt.Errorf("escrow: decoding the attestation: %w", err)
	} else if err := wirefield.CheckListElements(attestation.Statement, statement); err != nil {
		return nil, nil, fmt.Errorf("escrow: the attestation's statement: %w", err)
	} else if err := statement.UnmarshalVT(attestation.Statement); err != nil {
		return nil, nil, fmt.Errorf("escrow: decoding the attestation's statement: %w", err)
	}
	return attestation, statement, nil
}

// VerifyAttestation returns the statement in encoded if it is for groupID and signed by the key that
// findSigningKey returns for its signer.
func VerifyAttestation(encoded, groupID []byte, findSigningKey func(user string) []byte) (*escrowpb.Statement, error) {
	attestation, statement, err := ParseAttestation(encoded)
	if err != nil {
		return nil, err
	} else if !bytes.Equal(statement.GroupId, groupID) {
		return nil, fmt.Errorf("escrow: the attestation is for group %.32x, expected %x", statement.GroupId, groupID)
	}
	key := findSigningKey(statement.Signer)
	if err := suite.VerifyWithLabel(key, attestationLabel, attestation.Statement, attestation.Signature); err != nil {
		return nil, fmt.Errorf("escrow: the attestation is not signed by a leaf of user %q: %w", statement.Signer, err)
	}
	return statement, nil
}
