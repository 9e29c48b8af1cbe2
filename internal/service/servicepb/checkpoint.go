package servicepb

import "korvel.example/korvel/internal/cluster/traffic"

// Checkpoint is repeated with its own reply until that has IsArchived. A group shard's ledger would then reveal the loss
// of any command that the shard had committed before the first call.
var Checkpoint = NewStub[LedgerCheckpoint, LedgerCheckpoint](FirstServiceMethod + 13).WithClass(traffic.Revocation)
