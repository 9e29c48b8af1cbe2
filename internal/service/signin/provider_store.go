package signin

import (
	"context"
	"encoding/json"
	"reflect"
	"sync/atomic"
	"time"
)

const (
	// maxSavedProviderAge bounds the use of a withdrawn key that a restored backup or an idle cluster holds.
	maxSavedProviderAge = 24 * time.Hour
	providerLoadTimeout = 2 * time.Second
	// providerSaveTimeout covers an election in the store.
	providerSaveTimeout = time.Minute
)

// ProviderStore keeps each provider's public keys for the whole cluster, so that a node which starts during
// the provider's outage still verifies tokens.
type ProviderStore interface {
	SaveProvider(ctx context.Context, issuerURL string, encoded []byte) error
	// LoadProvider returns no bytes if none were saved.
	LoadProvider(ctx context.Context, issuerURL string) ([]byte, error)
}

// SetStore makes the providers use store from now on.
func (p Providers) SetStore(store ProviderStore) {
	for _, verifier := range p {
		verifier.archive.store.Store(&store)
	}
}

// providerArchive is one provider's entry in a ProviderStore.
type providerArchive struct {
	issuerURL string
	store     atomic.Pointer[ProviderStore]
	// saved is the latest provider that this process has saved or is saving.
	saved atomic.Pointer[provider]
}

// saveProvider does not block, because a revocation must wait for no shard but its account's.
func (a *providerArchive) saveProvider(p *provider) {
	store, saved := a.store.Load(), a.saved.Load()
	if store == nil || saved != nil && p.DownloadTime.Before(saved.expiry) && reflect.DeepEqual(p.Keys, saved.Keys) {
		return
	}
	a.saved.Store(p)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), providerSaveTimeout)
		defer cancel()
		encoded, err := json.Marshal(p)
		if err != nil || (*store).SaveProvider(ctx, a.issuerURL, encoded) != nil {
			a.saved.CompareAndSwap(p, nil)
		}
	}()
}

// loadProvider returns nil if the store is unavailable or has no recent entry.
func (a *providerArchive) loadProvider() *provider {
	store := a.store.Load()
	if store == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), providerLoadTimeout)
	defer cancel()
	encoded, err := (*store).LoadProvider(ctx, a.issuerURL)
	p := &provider{}
	if err != nil || json.Unmarshal(encoded, p) != nil || time.Since(p.DownloadTime).Abs() > maxSavedProviderAge {
		return nil
	}
	return p
}
