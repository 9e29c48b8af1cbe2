package node

import (
	"cmp"

	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/servicepb"
)

// LoadTestQuotas lets few users build a large population and send all its traffic. Usage is still charged.
var LoadTestQuotas = QuotaConfig{BytesPerDay: 1e15, MembershipsPerDay: 1e10, LinksPerDay: 1e10}

// QuotaConfig holds the quotas of the users who have none of their own.
type QuotaConfig struct {
	BytesPerDay       int64 `toml:"bytes_per_day,omitempty"`
	MembershipsPerDay int64 `toml:"memberships_per_day,omitempty"`
	LinksPerDay       int64 `toml:"links_per_day,omitempty"`
}

func (c *Config) buildDefaultQuota() *servicepb.Quota {
	return &servicepb.Quota{
		BytesPerDay:       uint64(cmp.Or(c.Quotas.BytesPerDay, account.DefaultBytesPerDay)),
		MembershipsPerDay: uint64(cmp.Or(c.Quotas.MembershipsPerDay, account.DefaultMembershipsPerDay)),
		LinksPerDay:       uint64(cmp.Or(c.Quotas.LinksPerDay, account.DefaultLinksPerDay)),
	}
}
