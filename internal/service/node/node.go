// Package node assembles a delivery node from its configuration file: the cluster member, the
// account and group services, the gateway and the operations endpoints.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/resourceusage"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/gateway"
	"korvel.example/korvel/internal/service/gateway/affinity"
	"korvel.example/korvel/internal/service/group/groupservice"
	"korvel.example/korvel/internal/service/push"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/service/wake"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const (
	drainTimeout        = 3 * time.Second
	defaultMaxPushDelay = 20 * time.Millisecond
)

// node is a running delivery node.
type node struct {
	config             *Config
	environment        *env.Environment
	logger             *slog.Logger
	secrets            secretStore
	signIn             signin.Providers
	accountMetrics     *accountservice.Metrics
	webhook            *wake.Webhook
	clock              majorityClock
	member             *cluster.Node
	gateway            *gateway.Gateway
	server             *gateway.Server
	httpServers        []*http.Server
	serveErrors        chan error
	heapTuner          heapTuner
	guards             *ledger.Guards
	verifier           *credentialVerifier
	archive            *archive.Archive // nil on a gateway-only node
	issuerPollRequests chan struct{}
}

// Run runs a node until ctx ends or the node fails. It logs JSON, and reloads certificates and keys
// on request.
func Run(ctx context.Context, config *Config, environment *env.Environment) error {
	var loadFailure *cluster.LoadFailure
	for hasRejoined := false; ; {
		err := runOnce(ctx, config, environment, loadFailure)
		request, isLoadRequest := errors.AsType[*cluster.LoadRequest](err)
		switch {
		case ctx.Err() != nil:
			return err
		case isLoadRequest:
			loadFailure = loadArchive(ctx, config, environment, request)
		case errors.Is(err, cluster.ErrRejoinable) && !hasRejoined:
			// The restored cluster was unreachable at the first start, and the data can be moved aside only before it is opened.
			hasRejoined = true
		default:
			return err
		}
	}
}

func runOnce(ctx context.Context, config *Config, environment *env.Environment, loadFailure *cluster.LoadFailure) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reloads := make(chan os.Signal, 1)
	stopReloads := environment.NotifyReloads(reloads)
	defer stopReloads()
	if config.WatchSecrets {
		config.startSecretsWatch(ctx, reloads)
	}
	n := &node{
		config: config, environment: environment, accountMetrics: accountservice.NewMetrics(),
		serveErrors: make(chan error, 3), issuerPollRequests: make(chan struct{}, 1),
	}
	n.logger = slog.New(slog.NewJSONHandler(environment.LogOutput, &slog.HandlerOptions{Level: config.LogLevel}))
	n.webhook = wake.NewWebhook(config.Service.WakeWebhookURL, n.logger)
	if err := n.secrets.reload(config); err != nil {
		return err
	}
	n.loadIssuerUpdate()
	if n.signIn, err = config.buildProviders(environment.HTTPClient); err != nil {
		return err
	}
	n.signIn.SetLogger(n.logger)
	stopTracing, err := n.startTracing()
	if err != nil {
		return err
	}
	defer stopTracing()
	listener, err := environment.Listen(n.config.Listen.Client)
	if err != nil {
		return fmt.Errorf("listen.client: %w", err)
	}
	defer listener.Close()
	n.guards = ledger.NewGuards(n.secrets.Load().keys.GetReceiptSecret())
	n.verifier = &credentialVerifier{secretStore: &n.secrets, guards: n.guards, lookups: make(chan *credential.Credential, 1)}
	if !config.GatewayOnly {
		if n.archive, err = config.openArchive(environment, n.secrets.Load().keys); err != nil {
			return err
		}
	}
	if err := n.checkBeforeConversion(); err != nil {
		return err
	}
	var legacyLedgers *ledger.LegacyStore
	if !config.GatewayOnly {
		if legacyLedgers, err = n.openLedgers(); err != nil {
			return fmt.Errorf("ledger_directory: %w", err)
		}
		defer legacyLedgers.Close()
	}
	clusterConfig := n.buildClusterConfig()
	clusterConfig.LoadFailure = loadFailure
	if n.member, err = cluster.Start(clusterConfig); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.shutDown()) }()
	if legacyLedgers != nil {
		legacyLedgers.Serve(n.member.Router(), n.secrets.Load().keys.ComputeDeploymentID())
	}
	n.signIn.SetStore(accountservice.ProviderStore{Router: n.member.Router(), IsReadOnly: config.GatewayOnly})
	n.member.CompareClocks()
	n.clock.Store(n.member)
	n.accountMetrics.SetLeaderlessCheck(n.member.IsLeaderless)
	n.signIn.SetClock(n.member.ObtainMajorityTime)
	if err := n.startServers(listener); err != nil {
		return err
	}
	go n.heapTuner.run(ctx)
	go n.verifier.runLookups(ctx, n.member.Router())
	n.startIssuerListExchange(ctx)
	n.logger.Info("node started", "node_id", config.NodeID, "client_address", config.Listen.Client, "peer_address", config.Listen.Peer)
	return n.waitForExit(ctx, reloads)
}

func (n *node) checkBeforeConversion() error {
	config := n.config.BuildClusterConfig()
	config.TLS, config.Logger, config.Environment = n.secrets.newPeerTLSConfig(), n.logger, n.environment
	return cluster.CheckBeforeConversion(config)
}

func (n *node) openLedgers() (*ledger.LegacyStore, error) {
	directory := n.config.GetLedgerDirectory()
	if relative, err := filepath.Rel(n.config.DataDirectory, directory); err == nil && filepath.IsLocal(relative) {
		return nil, fmt.Errorf("%s is inside data_directory, where a restore would roll it back", directory)
	}
	store, err := ledger.OpenNodeStore(n.environment.FS, directory, n.secrets.Load().keys.ComputeDeploymentID(), n.logger)
	if errors.Is(err, ledger.ErrOtherDeployment) {
		err = fmt.Errorf("%w; empty that directory, or correct secrets_directory", err)
	}
	return store, err
}

func (n *node) waitForExit(ctx context.Context, reloads <-chan os.Signal) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-n.member.Failed():
			return err
		case err := <-n.serveErrors:
			return err
		case <-reloads:
			n.reloadSecrets()
		}
	}
}

func (n *node) reloadSecrets() {
	previousVersion := n.secrets.Load().keys.List.Version
	if err := n.secrets.reload(n.config); err != nil {
		n.logger.Error("reloading secrets failed, the previous ones stay in use", "error", err)
		return
	}
	if n.secrets.Load().keys.List.Version > previousVersion {
		n.announceIssuerList()
	}
	n.logger.Info("secrets reloaded")
}

func (c *Config) buildProviders(client *http.Client) (signin.Providers, error) {
	var additional []signin.Config
	for _, provider := range c.AdditionalSignIn {
		additional = append(additional, provider.buildVerifierConfig(client))
	}
	return signin.NewProviders(c.SignIn.buildVerifierConfig(client), additional...)
}

func (c SignInConfig) buildVerifierConfig(client *http.Client) signin.Config {
	return signin.Config{
		IssuerURL: c.IssuerURL, ClientID: c.ClientID, UserClaim: c.UserClaim, RequiredACR: c.RequiredACR, MaxAge: c.MaxAge.Duration,
		Organization: c.Organization, OrganizationClaim: c.OrganizationClaim, HTTPClient: client, SubjectClaim: c.SubjectClaim,
		ClientSecret: c.ClientSecret, ACRClaim: c.ACRClaim, BindingVersion: uint64(c.BindingVersion),
		AdministratorClaim: c.AdministratorClaim, AdministratorValue: c.AdministratorValue,
		AllowDevelopmentIssuer: c.AllowDevelopmentIssuer,
	}
}

// convertMembers returns members as the cluster package's type.
func convertMembers(members []Member) (converted []cluster.Member) {
	for _, member := range members {
		converted = append(converted, cluster.Member(member))
	}
	return converted
}

func (n *node) buildClusterConfig() cluster.Config {
	config := n.config.BuildClusterConfig()
	config.TLS, config.Services, config.Logger = n.secrets.newPeerTLSConfig(), n.buildServices(), n.logger
	config.Environment, config.LedgerDirectory = n.environment, n.config.GetLedgerDirectory()
	config.Permissions = rolePermissions
	config.Archive, config.NewMachine = n.archive, NewStateMachine
	return config
}

// BuildClusterConfig returns the node's cluster settings, without TLS, services or a logger.
func (c *Config) BuildClusterConfig() cluster.Config {
	storage := c.Storage
	overrides := map[shard.NodeID]string{}
	for _, member := range c.Cluster.AddressOverrides {
		overrides[member.ID] = member.Address
	}
	return cluster.Config{
		NodeID: c.NodeID, Zone: c.Zone, GatewayOnly: c.GatewayOnly,
		ListenAddress: c.Listen.Peer, AdvertiseAddress: c.Cluster.AdvertiseAddress, AddressOverrides: overrides,
		DataDirectory: c.DataDirectory, RuntimeDirectory: c.RuntimeDirectory,
		InitialMembers: convertMembers(c.Cluster.InitialMembers), SeedMembers: convertMembers(c.Cluster.SeedMembers),
		Layout:            shard.Layout{AccountShardCount: c.Cluster.AccountShards, GroupShardCount: c.Cluster.GroupShards},
		ReplicationFactor: c.Cluster.ReplicationFactor, DeadNodeTimeout: c.Cluster.DeadNodeTimeout.Duration,
		Tuning: rafthost.Tuning{
			BlockCacheBytes: storage.BlockCacheBytes, MemTableBytes: storage.MemTableBytes, LogRetentionBytes: storage.LogRetentionBytes,
			SnapshotBytesPerSecond: storage.SnapshotBytesPerSecond, MinFreeDiskBytes: storage.MinFreeDiskBytes,
		},
	}
}

func (n *node) buildServices() map[shard.Kind]shard.ServiceFactory {
	if n.config.GatewayOnly {
		return nil
	}
	publisher, policy := &push.Publisher{}, n.config.Service
	accounts := accountservice.Config{
		Issuer: &n.secrets, KeySet: n.verifier, SignIn: n.signIn, DefaultQuota: n.config.buildDefaultQuota(), Partners: n.config.Partners,
		PublishUpdate: publisher.PublishAccountUpdate, IsOnline: publisher.IsOnline,
		GetPresence: publisher.GetPresence, SiblingTimeout: policy.SiblingTimeout.Duration,
		EvictionDelay: policy.EvictionDelay.Duration, Metrics: n.accountMetrics, Logger: n.logger,
		ReadTime: n.clock.readTime, ObtainTime: n.clock.obtainTime,
		ChallengeKey:              n.secrets.Load().keys.DeriveStorageKey("sign-in challenges"),
		AuthenticateAdministrator: admin.Authenticator{SignIn: n.signIn}.AuthenticateForAccount,
		AuthenticateList:          admin.Authenticator{SignIn: n.signIn}.AuthenticateList,
	}
	groups := groupservice.Config{
		PushToOneMember: publisher.PushToOneMember, ExpectRefreshes: n.heapTuner.addRefreshHeadroom,
		SelectOfflineGroups: publisher.SelectOfflineGroups,
		IssuerKeys:          n.verifier, SenderKey: n.secrets.Load().keys.Sender, Publish: publisher.PublishGroupEvents,
		SignVoucher: n.secrets.SignVoucher, RequestIssuerKeys: n.requestIssuerPoll,
		SegmentAge: n.config.Storage.SegmentAge.Duration, MaxSealWait: 3 * policy.SiblingTimeout.Duration,
		Retention: policy.Retention.Duration, CacheBytes: n.config.Storage.GroupCacheBytes, Logger: n.logger,
		ReadTime: n.clock.readTime,
	}
	newAccountService, newGroupService := n.buildFactories(accounts, groups, publisher)
	return map[shard.Kind]shard.ServiceFactory{
		shard.KindAccount: n.guards.WrapFactory(publisher.WrapFactory(affinity.WrapAccountFactory(newAccountService)), n.logger),
		shard.KindGroup:   n.guards.WrapFactory(publisher.WrapFactory(gateway.WrapGroupFactory(newGroupService)), n.logger),
	}
}

// buildFactories adds the wake hook to both services if a webhook is configured.
func (n *node) buildFactories(
	accounts accountservice.Config, groups groupservice.Config, publisher *push.Publisher,
) (newAccountService, newGroupService shard.ServiceFactory) {
	if n.config.Service.WakeWebhookURL == "" {
		return accountservice.NewFactory(accounts), groupservice.NewFactory(groups)
	}
	hook := wake.NewHook(wake.Config{
		PostWakes: n.webhook.PostWakes, ListConnectedDevices: publisher.ListConnectedDevices,
		ConfirmPushes: publisher.ConfirmPushes, Interval: n.config.Service.WakeInterval.Duration,
	})
	publishEvents := groups.Publish
	groups.Publish = func(id shard.ID, events []*servicepb.GroupEvent) {
		publishEvents(id, events)
		hook.ObserveGroupEvents(id, events)
	}
	return hook.WrapAccountFactory(accountservice.NewFactory(accounts)), hook.WrapGroupFactory(groupservice.NewFactory(groups))
}

// computeLimits lowers limits.max_connections to what the limit of open files leaves for clients.
func (n *node) computeLimits() gateway.Limits {
	limits, files := n.config.Limits.WithDefaults(), resourceusage.ReadFileBudget()
	if n.config.GatewayOnly {
		files.ClientCount += files.TableCount
	}
	if limits.MaxConnections > int64(files.ClientCount) {
		limits.MaxConnections = int64(files.ClientCount)
		n.logger.Warn("RLIMIT_NOFILE lowers limits.max_connections", "max_connections", limits.MaxConnections)
	}
	return limits
}

func (n *node) startServers(listener net.Listener) error {
	n.gateway = gateway.Start(gateway.Config{
		Router: n.member.Router(), Link: n.member.GetLink(), ReadTime: n.member.ReadMajorityTime,
		GetProcessorDelay: n.member.GetProcessorDelay, MeasureQueueDelay: n.member.MeasureQueueDelay,
		MeasureInputDelay: n.member.MeasureInputDelay, RunAfterClockPoll: n.member.RunAfterClockPoll,
		IsIsolated: n.member.IsIsolated, IsSlow: n.member.IsSlowForClients, ExchangePushLag: n.member.ExchangePushLag,
		BuildHello: n.secrets.buildHello, Limits: n.computeLimits(), CoreCount: n.environment.CountCores(),
		Zone: n.member.GetZone(), ClientAddress: n.config.GetClientAddress(), IsGatewayOnly: n.config.GatewayOnly,
		MaxPushDelay: cmp.Or(n.config.Service.MaxPushDelay.Duration, defaultMaxPushDelay), Retention: n.config.Service.Retention.Duration,
	})
	n.server = gateway.NewServer(n.gateway, listener, n.secrets.newClientTLSConfig())
	healthpb.RegisterHealthServer(n.server.GRPC, healthServer{node: n})
	adminServer := admin.NewServer(admin.Config{Router: n.member.Router(), GetClusterStatus: n.member.GetStatus,
		Authenticator: admin.Authenticator{SignIn: n.signIn}, Metrics: prometheus.Gatherers{n.buildRegistry()}})
	korvelgrpc.RegisterAdminServer(n.server.GRPC, adminServer)
	reflection.Register(n.server.GRPC)
	go n.server.Serve()
	console := admin.NewConsole(adminServer)
	if n.config.GatewayOnly { // Whoever serves the page's script controls the administrator's token.
		console = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "a gateway-only node serves no console: open that of a data node", http.StatusNotFound)
		})
	}
	return errors.Join(
		n.startHTTPServer("listen.web", &http.Server{
			Addr: n.config.Listen.Web, Handler: console, TLSConfig: n.secrets.newClientTLSConfig(),
		}),
		n.startHTTPServer("listen.operations", &http.Server{Addr: n.config.Listen.Operations, Handler: n.buildOperationsHandler()}),
	)
}

// shutDown answers the requests in flight, disconnects the clients and hands over leadership.
func (n *node) shutDown() error {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	n.server.Shutdown(ctx)
	for _, server := range n.httpServers {
		_ = server.Close()
	}
	return n.member.Close()
}
