package localcluster

import (
	"context"

	"korvel.example/korvel/internal/cluster"
)

// CompareReplicas is cluster.Node.CompareReplicas. All data nodes must be running.
func (c *Cluster) CompareReplicas(ctx context.Context) error {
	return c.RunAsOperator(ctx, func(client *cluster.Node) error { return client.CompareReplicas(ctx) })
}
