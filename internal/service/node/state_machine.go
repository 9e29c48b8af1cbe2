package node

import (
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/group"
)

// replayCacheBytes bounds the cached groups of each shard that is being replayed.
const replayCacheBytes = 16 << 20

// NewStateMachine returns the deterministic part of a shard's service, with which a recovery replays its entries.
func NewStateMachine(id shard.ID) shard.StateMachine {
	if id.Kind() == shard.KindAccount {
		return ledger.WrapMachine(id, accountMachine{})
	}
	return ledger.WrapMachine(id, group.NewMachine(func() int { return replayCacheBytes }))
}

type accountMachine struct{}

func (accountMachine) Apply(store shard.Store, command []byte) any {
	return account.ApplyEncoded(store, command)
}

func (accountMachine) ResetCaches() {}
