package node

import (
	"cmp"

	"korvel.example/korvel/internal/account"
	"korvel.example/korvel/internal/servicepb"
)

// developmentQuotaFactor raises the defaults of a cluster that trusts the development issuer. Anybody can
// create users there, and load tests build large populations from few of them.
const developmentQuotaFactor = 1_000_000

// QuotaConfig holds the quotas of the users who have none of their own.
type QuotaConfig struct {
	BytesPerDay       int64 `toml:"bytes_per_day,omitempty"`
	MembershipsPerDay int64 `toml:"memberships_per_day,omitempty"`
}

func (c *Config) buildDefaultQuota() *servicepb.Quota {
	factor := int64(1)
	if c.SignIn.AllowDevelopmentIssuer {
		factor = developmentQuotaFactor
	}
	return &servicepb.Quota{
		BytesPerDay:       uint64(cmp.Or(c.Quotas.BytesPerDay, factor*account.DefaultBytesPerDay)),
		MembershipsPerDay: uint64(cmp.Or(c.Quotas.MembershipsPerDay, factor*account.DefaultMembershipsPerDay)),
	}
}
