package servicepb

import (
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

// CheckLog is served by both kinds of shard. An authentication can wait for it, so it has the class of GetDeviceState.
var CheckLog = NewStub[CheckLogRequest, CheckLogResponse](FirstServiceMethod + 14).WithClass(traffic.Revocation)

// ComputeShardKey returns the korvelv1.LogReceipt.ShardKey of an account or group shard. The keys of a layout are nearly dense.
func ComputeShardKey(id shard.ID) uint32 {
	return uint32(id.Index())<<1 | uint32(id.Kind()-shard.KindAccount)
}

// LogReceiptSource is an optional interface of a shard.Replica.
type LogReceiptSource interface {
	// AppendLogReceipt appends the receipt of the last applied command, or nothing if the replica has not served yet.
	AppendLogReceipt(output []byte) []byte
}

// GetLogReceipt returns the receipt that covers everything read from replica so far, or nil.
func GetLogReceipt(replica shard.Replica) []byte {
	if source, isSource := replica.(LogReceiptSource); isSource {
		return source.AppendLogReceipt(nil)
	}
	return nil
}
