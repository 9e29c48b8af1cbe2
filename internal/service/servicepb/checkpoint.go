package servicepb

import "korvel.example/korvel/internal/cluster/traffic"

// Checkpoint returns once a group shard's ledger would reveal the loss of any command that the shard has committed.
var Checkpoint = NewStub[Empty, Empty](FirstServiceMethod + 13).WithClass(traffic.Revocation)
