package groupservice

import (
	"testing"

	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/internal/service/group/grouptest"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) buildAttestation(
	signer *grouptest.Member, epoch uint64, evictions ...*escrowpb.Eviction,
) *korvelv1.DepositEscrowRequest {
	statement := &escrowpb.Statement{GroupId: f.id[:], Epoch: epoch, Signer: signer.User, Evictions: evictions}
	attestation := grouptest.Must(escrow.SignAttestation(statement, signer.Group.ExportSecrets().SignatureKey))
	return &korvelv1.DepositEscrowRequest{Epoch: signer.Group.Epoch(), Attestation: attestation}
}

func TestAttestationMustHaveTheEvictedKeyAndItsEpoch(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		signer, evicted := f.evictSecondMember(generateDeviceKey())
		eviction := &escrowpb.Eviction{User: evicted.User, SigningKey: grouptest.Must(evicted.Group.OwnLeaf()).SignatureKey}
		epoch := signer.Group.Epoch()
		f.requireSuccess(signer, f.buildAttestation(signer, epoch, eviction))
		falseEviction := &escrowpb.Eviction{User: evicted.User, SigningKey: generateDeviceKey()}
		f.requireError(signer, f.buildAttestation(signer, epoch, eviction, falseEviction), korvelv1.Error_INVALID_ARGUMENT)
		f.requireError(signer, f.buildAttestation(signer, epoch+1, eviction), korvelv1.Error_INVALID_ARGUMENT)
		eviction.FallbackKey = generateDeviceKey()
		f.requireError(signer, f.buildAttestation(signer, epoch, eviction), korvelv1.Error_INVALID_ARGUMENT)
	})
}
