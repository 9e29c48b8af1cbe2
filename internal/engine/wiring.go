package engine

import (
	"crypto/ed25519"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/grouptable"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/outergroup"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/refresher"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/virtualclient"
)

// newDevice builds the parts of a disconnected device, from the lowest up.
func newDevice(config Config, stored *storepb.Account) *Device {
	config.User, config.Name = stored.User, stored.DeviceName
	if config.Observe == nil {
		config.Observe = func(Observation) {}
	}
	d, shared, hooks := &Device{config: config}, config.Shared, config.Hooks
	if config.Store != nil {
		d.writer = persist.NewWriter(config.Store, func(err error) { d.session.Stop(err) })
	}
	d.session = session.New(session.Config{
		User: stored.User, Client: config.Client, ClientVersion: hooks.ClientVersion, Logger: config.Logger,
	}, ed25519.NewKeyFromSeed(stored.DeviceKeySeed), d.writer, sessionHandler{d})
	capacityChanged := &concurrency.Signal{}
	d.inbox = inbox.New(d.writer, d.session, config.HandleEvent, capacityChanged)

	domain := shared.trustDomains.GetDomain(config.RootKey, config.IssuerKeys, shared.cacheEntries)
	d.mlsConfig = domain.BuildMLSConfig(d.session.Clock().ReadTime, config.Store != nil)
	d.keyring = virtualclient.NewKeyring(d.mlsConfig)
	d.keyring.KeepConsumedSecrets()
	d.account = account.New(account.Config{
		RootKey: config.RootKey, IssuerKeys: config.IssuerKeys, KeyPackageCount: config.KeyPackageCount,
		SelfUpdateInterval: config.SelfUpdateInterval, DisableRefresh: hooks.DisableRefresh,
		Publish: d.inbox.Publish, Observe: config.Observe, Logger: config.Logger,
	}, stored, d.session, d.writer, d.keyring, domain, shared.limiter)

	d.buildGroups(domain, capacityChanged)
	d.refresher = refresher.New(refresher.Config{
		TakeoverTimeout: config.TakeoverTimeout, MaxReplayRecords: config.MaxReplayRecords, DisableRefresh: hooks.DisableRefresh,
		DisableReplacement: hooks.DisableReplacement, DisableHedging: hooks.DisableHedging,
		IgnoreUnattendedGroups: hooks.IgnoreUnattendedGroups, HandleRefreshStart: hooks.HandleRefreshStart, Logger: config.Logger,
	}, d.session, d.account, d.groups)
	d.account.Attach(d.groups, d.refresher)
	d.groupPool.Attach(d.groups, d.refresher)
	return d
}

// buildGroups sets groupPool and groups. capacityChanged is that of the inbox.
func (d *Device) buildGroups(domain *trust.Domain, capacityChanged *concurrency.Signal) {
	config, shared, hooks := &d.config, d.config.Shared, &d.config.Hooks
	replicas := replica.NewPool(replica.Config{
		Store: config.Store, SelfUpdateInterval: config.SelfUpdateInterval, MaxLoadedGroups: config.MaxLoadedGroups,
		DeliverOwnMessages: config.DeliverOwnMessages, Observe: config.Observe, Logger: config.Logger,
	}, replica.Dependencies{
		Session: d.session, Account: d.account, Writer: d.writer, Inbox: d.inbox, CapacityChanged: capacityChanged,
		Keyring: d.keyring, MLSConfig: d.mlsConfig, Trust: domain, Limiter: shared.limiter, Commits: &shared.parsedCommits,
		SafetyNumbers: &d.safetyNumbers,
	})
	d.groupPool = outergroup.NewPool(outergroup.Config{
		SelfUpdateInterval: config.SelfUpdateInterval, DisableRefresh: hooks.DisableRefresh,
		DisableSharedRefresh: config.DisableSharedRefresh, DelayInvitedRequest: hooks.DelayInvitedRequest,
		Observe: config.Observe, Logger: config.Logger,
	}, outergroup.Dependencies{
		Session: d.session, Account: d.account, Writer: d.writer, Replicas: replicas, Keyring: d.keyring, MLSConfig: d.mlsConfig,
		Trust: domain, Limiter: shared.limiter, TreeMutexes: &shared.treeMutexes, Commits: &shared.parsedCommits,
		SharedCommits: &shared.commits,
	})
	d.groups = grouptable.New(grouptable.Config{
		MaxLoadedGroups: config.MaxLoadedGroups, MaxTransferBytes: hooks.MaxTransferBytes, DisableRefresh: hooks.DisableRefresh,
		Logger: config.Logger,
	}, grouptable.Dependencies{
		Session: d.session, Account: d.account, Writer: d.writer, Inbox: d.inbox, Keyring: d.keyring, Replicas: replicas,
		Groups: d.groupPool,
	})
}
