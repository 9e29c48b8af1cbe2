package accountservice

import (
	"context"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

var (
	saveProviderKeys = servicepb.NewStub[servicepb.ProviderKeys, servicepb.Empty](servicepb.FirstServiceMethod + 20)
	// GetProviderKeys is the method behind ProviderStore.LoadProvider.
	GetProviderKeys = servicepb.NewStub[servicepb.ProviderKeys, servicepb.ProviderKeys](servicepb.FirstServiceMethod + 21)
)

// ProviderStore is a signin.ProviderStore in the account shard to which the issuer URL hashes. Unlike a file,
// it also serves a gateway without a disk and a node with an empty one.
type ProviderStore struct {
	Router shard.Router
	// IsReadOnly makes SaveProvider do nothing. A gateway's certificate does not permit it.
	IsReadOnly bool
}

// SaveProvider implements signin.ProviderStore.
func (s ProviderStore) SaveProvider(ctx context.Context, issuerURL string, encoded []byte) error {
	if s.IsReadOnly {
		return nil
	}
	id := servicepb.LocateAccount(s.Router.Layout(), issuerURL)
	_, err := saveProviderKeys.Call(ctx, s.Router, id, &servicepb.ProviderKeys{IssuerUrl: issuerURL, Encoded: encoded})
	return err
}

// LoadProvider implements signin.ProviderStore.
func (s ProviderStore) LoadProvider(ctx context.Context, issuerURL string) ([]byte, error) {
	id := servicepb.LocateAccount(s.Router.Layout(), issuerURL)
	ctx = traffic.WithClass(ctx, traffic.Revocation)
	keys, err := GetProviderKeys.Call(ctx, s.Router, id, &servicepb.ProviderKeys{IssuerUrl: issuerURL})
	return keys.GetEncoded(), err
}

func (s *service) saveProviderKeys(ctx context.Context, keys *servicepb.ProviderKeys) (*servicepb.Empty, error) {
	body := &accountpb.Command_SaveProviderKeys{SaveProviderKeys: keys}
	_, err := s.proposeCommand(ctx, &accountpb.Command{Body: body})
	return &servicepb.Empty{}, err
}
