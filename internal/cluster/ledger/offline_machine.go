package ledger

import "korvel.example/korvel/internal/cluster/shard"

// WrapMachine is Guards.WrapFactory for a replay of a shard's entries outside a replica.
func WrapMachine(id shard.ID, machine shard.StateMachine) shard.StateMachine {
	return &guard{Service: offlineService{machine: machine}, Guards: NewGuards(nil), replica: offlineReplica{id: id}}
}

// offlineService and offlineReplica have only the methods that guard.Apply calls.
type offlineService struct {
	shard.Service
	machine shard.StateMachine
}

func (s offlineService) Apply(store shard.Store, command []byte) any {
	return s.machine.Apply(store, command)
}

func (s offlineService) ResetCaches() { s.machine.ResetCaches() }

type offlineReplica struct {
	listingReplica
	id shard.ID
}

func (r offlineReplica) ShardID() shard.ID { return r.id }
