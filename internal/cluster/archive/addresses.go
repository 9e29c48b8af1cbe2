package archive

import (
	"context"
	"fmt"
	"math"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
)

func formatAddressPrefix(clusterID uint64, node shard.NodeID) string {
	return fmt.Sprintf("%016x/addresses/%d/", clusterID, node)
}

// PublishAddress records the new peer address of a node, for peers that have also moved. The newest record sorts first.
func (a *Archive) PublishAddress(ctx context.Context, clusterID uint64, node shard.NodeID, address string, now time.Time) error {
	key := fmt.Sprintf("%s%016x", formatAddressPrefix(clusterID, node), math.MaxInt64-now.UnixNano())
	return a.store.Create(ctx, key, []byte(address))
}

// ReadAddress returns the address that node has published last, or "" if there is none.
func (a *Archive) ReadAddress(ctx context.Context, clusterID uint64, node shard.NodeID) (string, error) {
	keys, err := a.store.List(ctx, formatAddressPrefix(clusterID, node), "", 1)
	if err != nil || len(keys) == 0 {
		return "", err
	}
	address, err := a.store.Get(ctx, keys[0])
	return string(address), err
}
