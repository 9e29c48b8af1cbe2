package gateway

import (
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/tracing"
	"korvel.example/korvel/internal/platform/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	fieldSentMessage = wirefield.FindNumber(&korvelv1.SendRequest{}, "message")
	fieldSentCommit  = wirefield.FindNumber(&korvelv1.CommitRequest{}, "commit")
)

// startRequestTrace returns nil unless r is sampled.
func startRequestTrace(r request, class traffic.Class) *tracing.Span {
	var recordBody []byte
	switch {
	case !tracing.IsEnabled():
		return nil
	case r.kind.name == "send":
		recordBody = findEncodedField(r.body, fieldSentMessage).bytes
	case r.kind.name == "commit":
		recordBody = findEncodedField(r.body, fieldSentCommit).bytes
	}
	span := tracing.StartTrace("gateway.request", recordBody)
	span.SetAttribute("korvel.request", string(r.kind.name))
	span.SetAttribute("korvel.class", class.String())
	return span
}
