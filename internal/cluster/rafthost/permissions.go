package rafthost

import (
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/operator/pki"
)

// IsPermitted is peer.Config.IsPermitted for the methods of this package. Only data nodes take part in replication.
func IsPermitted(message peer.Message) bool {
	switch message.Method {
	case methodInspect:
		return len(message.Payload) == 0 // A payload changes the replica.
	case methodExportChunk, methodReadSegment, methodSummarizeState:
		return message.Sender.Role == pki.RoleOperator
	}
	return false
}
