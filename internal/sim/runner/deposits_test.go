package runner

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestOutdatedDepositsAreKeptOnce(t *testing.T) {
	var log depositLog
	var id engine.GroupID
	outdated := &korvelv1.DepositEscrowRequest{Epoch: 1, RecipientsVersion: 1}
	for _, deposit := range []*korvelv1.DepositEscrowRequest{outdated, outdated, {Epoch: 1, RecipientsVersion: 2}} {
		log.recordRequest(&korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_DepositEscrow{DepositEscrow: deposit}})
	}
	if deposits := log.listDeposits(id); len(deposits) != 2 || !slices.Contains(deposits, outdated) {
		t.Errorf("deposits = %v, expected one for each version of the recipients", deposits)
	}
}
