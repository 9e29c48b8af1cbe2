package runner

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"korvel.example/korvel/internal/deviceengine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// depositLog keeps the message keys that local senders deposit for evicted users, which no fetch returns.
type depositLog struct {
	mutex    sync.Mutex
	deposits map[deviceengine.GroupID]map[uint64]*korvelv1.DepositEscrowRequest // by group and epoch
}

// recordDeposit keeps, for each epoch, the deposit for the newest recipients, since the service discards
// an outdated one. That needs all deposits of a group, so it does nothing if workers share the groups.
func (w *worker) recordDeposit(request *korvelv1.Request) {
	deposit, log := request.GetDepositEscrow(), &w.depositLog
	if deposit == nil || len(w.peerWorkers) > 1 {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	id := deviceengine.GroupID(request.GroupId)
	if log.deposits == nil {
		log.deposits = map[deviceengine.GroupID]map[uint64]*korvelv1.DepositEscrowRequest{}
	}
	if log.deposits[id] == nil {
		log.deposits[id] = map[uint64]*korvelv1.DepositEscrowRequest{}
	}
	if deposit.RecipientsVersion >= log.deposits[id][deposit.Epoch].GetRecipientsVersion() {
		log.deposits[id][deposit.Epoch] = deposit
	}
}

// listDeposits returns the deposits of a group, the latest epoch first.
func (l *depositLog) listDeposits(id deviceengine.GroupID) []*korvelv1.DepositEscrowRequest {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.SortedFunc(maps.Values(l.deposits[id]), func(a, b *korvelv1.DepositEscrowRequest) int {
		return cmp.Compare(b.Epoch, a.Epoch)
	})
}
