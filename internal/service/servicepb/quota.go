package servicepb

import "korvel.example/korvel/internal/cluster/traffic"

// The quota methods of account shards.
var (
	// Charge has priority, so that a flood cannot delay its own accounting.
	Charge   = NewStub[ChargeRequest, ChargeResponse](FirstServiceMethod + 16).WithClass(traffic.Revocation)
	SetQuota = NewStub[SetQuotaRequest, QuotaStatus](FirstServiceMethod + 17)
)
