package node

import (
	"context"
	"log/slog"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/cluster/shard"
)

// loadArchive performs request while the node is stopped. It returns nil after a success.
func loadArchive(ctx context.Context, config *Config, environment *env.Environment, request *cluster.LoadRequest) *cluster.LoadFailure {
	logger := slog.New(slog.NewJSONHandler(environment.LogOutput, &slog.HandlerOptions{Level: config.LogLevel}))
	logger.Info("loading the archive", "recovery_point", request.Point.ID, "is_clone", request.IsClone)
	clusterConfig := config.BuildClusterConfig()
	clusterConfig.Environment, clusterConfig.Logger = environment, logger
	var secrets secretStore
	err := secrets.reload(config)
	if err == nil {
		clusterConfig.Archive, err = config.openArchive(environment, secrets.Load().keys)
	}
	if err == nil {
		_, err = cluster.RestoreNodeFromArchive(ctx, clusterConfig, request.Point, cluster.RestoreOptions{
			PrepareShard: func(_ shard.ID, store shard.Store) { shard.MarkRolledBack(store, shard.CauseRestore) },
			ReportProgress: func(id shard.ID, byteCount int64) {
				logger.Info("loaded a shard", "shard", id.String(), "bytes", byteCount)
			},
			NewMachine: NewStateMachine, IsClone: request.IsClone,
		})
	}
	if err == nil {
		return nil
	}
	logger.Error("loading the archive failed", "error", err)
	return &cluster.LoadFailure{RequestID: request.ID, Message: err.Error()}
}

// LoadEmptyNodes is cluster.LoadEmptyNodes with the configuration and the certificate of RunAsOperator.
func LoadEmptyNodes(ctx context.Context, configPath string, options cluster.LoadOptions) (wereEmpty bool, _ error) {
	config, err := LoadOperatorConfig(configPath)
	if err != nil || config.GatewayOnly { // RunAsOperator explains the latter.
		return false, err
	}
	tlsConfig, seeds, err := config.prepareClient()
	if err != nil {
		return false, err
	}
	return cluster.LoadEmptyNodes(ctx, tlsConfig, convertMembers(config.Cluster.InitialMembers), seeds, options)
}
