package account

import (
	"bytes"
	"cmp"
	"crypto/ed25519"

	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const (
	operationKeyPackage = uint32(virtualclient.OperationKeyPackage)
	operationLeafNode   = uint32(virtualclient.OperationLeafNode)

	initialKeyPackageGenerations = 4
	initialLeafNodeGenerations   = 16
)

// CheckReservation validates the fields of a request for generations.
func CheckReservation(request *korvelv1.ReserveGenerationsRequest) error {
	if request.Count == 0 || request.OperationType != operationKeyPackage && request.OperationType != operationLeafNode {
		return newInvalidError("count is %d and operation_type is %d, expected a positive count and type 1 or 2",
			request.Count, request.OperationType)
	}
	if size := len(request.EscrowKey); size != 0 && size != ed25519.PublicKeySize {
		return newInvalidError("escrow_key has %d bytes, expected 0 or %d", size, ed25519.PublicKeySize)
	}
	return cmp.Or(checkSize("request", request.SizeVT(), maxSmallRequestBytes),
		checkSize("escrow_key_endorsement", len(request.EscrowKeyEndorsement), korvelv1.EscrowKeyEndorsementBytes))
}

func (e *editor) reserveGenerations(request *korvelv1.ReserveGenerationsRequest) error {
	if err := e.checkCaller(); err != nil {
		return err
	}
	if !bytes.Equal(request.EpochId, e.EpochId) {
		return korvelv1.Errorf(korvelv1.Error_WRONG_EPOCH, "epoch_id differs from that of the newest credential, %x", e.EpochId)
	}
	if err := checkCredentialCount(e.CredentialRevocationCount, e.RevocationCount); err != nil {
		return err
	}
	if e.CredentialEpoch < e.MinCredentialEpoch || !e.takeGenerations(request.OperationType, request.Count) {
		return korvelv1.Errorf(korvelv1.Error_GENERATIONS_EXHAUSTED,
			"all %d generations of operation_type %d are reserved: start a derivation epoch",
			virtualclient.MaxGenerations, request.OperationType)
	}
	e.recordEscrowKey(e.caller.DeviceKey, request.EscrowKey, request.EscrowKeyEndorsement)
	return nil
}

// reserveInitialGenerations saves the committer of a new derivation epoch a round trip. It covers
// one refresh for each stale leaf, and a quarter more for lost epoch races.
func (e *editor) reserveInitialGenerations() {
	staleCount := CountBelow(e.Leaves, e.RevocationCount)
	e.takeGenerations(operationKeyPackage, initialKeyPackageGenerations)
	e.takeGenerations(operationLeafNode, initialLeafNodeGenerations+staleCount+staleCount/4)
}

// takeGenerations enforces I7: the counters of an epoch ID only rise. It adds a range of at most
// count generations to the result, and returns false if none is left.
func (e *editor) takeGenerations(operationType, count uint32) bool {
	counters := getRow[accountpb.GenerationCounters](e.store, tableGenerations.buildUserKey(e.user, e.caller.DeviceKey))
	if counters == nil || !bytes.Equal(counters.EpochId, e.EpochId) {
		counters = &accountpb.GenerationCounters{EpochId: e.EpochId}
	}
	next := &counters.NextLeafNode
	if operationType == operationKeyPackage {
		next = &counters.NextKeyPackage
	}
	if count = min(count, virtualclient.MaxGenerations-*next); count == 0 {
		return false
	}
	e.result.Generations = append(e.result.Generations,
		&korvelv1.GenerationRange{EpochId: e.EpochId, OperationType: operationType, First: *next, Count: count})
	*next += count
	e.setRow(tableGenerations, e.caller.DeviceKey, counters)
	return true
}
