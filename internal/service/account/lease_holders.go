package account

import (
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
)

// ListLeaseHolders returns every gateway that may hold a lease from this or an earlier leader.
func ListLeaseHolders(reader shard.Reader) (holders []*accountpb.LeaseHolder) {
	scanRows(reader, tableLeaseHolder.buildKey(nil), nil, func(holder *accountpb.LeaseHolder) bool {
		holders = append(holders, holder)
		return true
	})
	return holders
}

func (t *transaction) changeLeaseHolders(change *accountpb.ChangeLeaseHolders) {
	for _, id := range change.RemovedGatewayIds {
		t.store.Delete(tableLeaseHolder.buildKey(encodeUint64(id)))
	}
	if added := change.Added; added != nil {
		t.store.Set(tableLeaseHolder.buildKey(encodeUint64(added.GatewayId)), encodeRow(added))
	}
}
