package account

import (
	"bytes"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
)

func (t *transaction) saveProviderKeys(keys *servicepb.ProviderKeys) {
	t.store.Set(tableProviderKeys.buildKey([]byte(keys.IssuerUrl)), keys.Encoded)
}

// GetProviderKeys returns what was last saved for the issuer that request names.
func GetProviderKeys(reader shard.Reader, request *servicepb.ProviderKeys) (*servicepb.ProviderKeys, error) {
	encoded, _ := reader.Get(tableProviderKeys.buildKey([]byte(request.IssuerUrl)))
	return &servicepb.ProviderKeys{IssuerUrl: request.IssuerUrl, Encoded: bytes.Clone(encoded)}, nil
}
