package runner

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// depositLog keeps the message keys that local senders deposit for evicted users, which no fetch returns.
type depositLog struct {
	mutex sync.Mutex
	// deposits holds a set for each group. The transmissions of one request share its address.
	deposits map[engine.GroupID]map[*korvelv1.DepositEscrowRequest]bool
}

// recordRequest keeps every deposit that was sent, because the service could leak one that it refuses or replaces.
func (l *depositLog) recordRequest(request *korvelv1.Request) {
	deposit := request.GetDepositEscrow()
	if deposit == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := engine.GroupID(request.GroupId)
	if l.deposits == nil {
		l.deposits = map[engine.GroupID]map[*korvelv1.DepositEscrowRequest]bool{}
	}
	if l.deposits[id] == nil {
		l.deposits[id] = map[*korvelv1.DepositEscrowRequest]bool{}
	}
	l.deposits[id][deposit] = true
}

// listDeposits returns the deposits of a group, the latest epoch first.
func (l *depositLog) listDeposits(id engine.GroupID) []*korvelv1.DepositEscrowRequest {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(l.deposits[id]), func(a, b *korvelv1.DepositEscrowRequest) int {
		return cmp.Compare(b.Epoch, a.Epoch)
	})
}
