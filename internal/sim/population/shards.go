package population

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// A shard is built in batches, each in a store of its own, so that all cores work on it. The only row that
	// two batches share holds the shard's counters, and that of any batch is valid.
	accountsPerBatch, groupsPerBatch = 16, 128
	// maxLoadedShards bounds memory, and lets a shard be written while the next is built.
	maxLoadedShards = 2
)

// shardBuilder computes the rows of shards. They are equal on all machines.
type shardBuilder struct {
	*Population
	issuerURL string
	groups    []identifiedGroup
	// groupsByUser holds indexes of groups.
	groupsByUser [][]int32
	// buildMutex makes shards finish one after another, so that writing starts early.
	buildMutex sync.Mutex
}

type identifiedGroup struct {
	*plan.Group
	id [korvelv1.GroupIDBytes]byte
	// owner repeats Members[0], which saves a cache miss for each membership.
	owner int32
}

func (p *Population) newShardBuilder(issuerURL string) *shardBuilder {
	b := &shardBuilder{Population: p, issuerURL: issuerURL, groupsByUser: make([][]int32, len(p.plan.Users))}
	var tasks sync.WaitGroup
	for _, organization := range p.plan.Organizations {
		tasks.Go(func() { p.plan.BuildGroups(organization) })
	}
	tasks.Wait()
	for user := range b.groupsByUser {
		b.groupsByUser[user] = make([]int32, 0, p.plan.Users[user].GroupCount)
	}
	for _, organization := range p.plan.Organizations {
		for index, planned := range organization.Groups {
			for _, user := range planned.Members {
				b.groupsByUser[user] = append(b.groupsByUser[user], int32(len(b.groups)))
			}
			b.groups = append(b.groups, identifiedGroup{
				&organization.Groups[index], p.plan.BuildGroupID(planned.ID), planned.Members[0],
			})
		}
	}
	return b
}

// PopulateNode writes the shards of an initial member of a new cluster, which has never been started.
// It calls reportShard, possibly concurrently, after each shard.
func (p *Population) PopulateNode(
	ctx context.Context, config *node.Config, disk vfs.FS, reportShard func(id shard.ID, byteCount int),
) error {
	for _, directory := range []string{config.DataDirectory, config.GetLedgerDirectory()} {
		if entries, _ := disk.List(directory); len(entries) > 0 {
			return fmt.Errorf("%s is not empty: a derived population needs a new cluster", directory)
		}
	}
	if !config.SignIn.AllowDevelopmentIssuer {
		return fmt.Errorf("node %d does not trust a development issuer, which the simulator needs", config.NodeID)
	}
	b, slots := p.newShardBuilder(config.SignIn.IssuerURL), make(chan struct{}, maxLoadedShards)
	readRows := func(layout shard.Layout, id shard.ID, visit shard.RowFunc) error {
		slots <- struct{}{}
		defer func() { <-slots }()
		var byteCount int
		err := b.readRows(ctx, layout, id, func(key, value []byte) error {
			byteCount += len(key) + len(value)
			return visit(key, value)
		})
		if err == nil {
			reportShard(id, byteCount)
		}
		return err
	}
	clusterConfig := config.BuildClusterConfig()
	clusterConfig.DataFS = disk
	return cluster.ImportNode(ctx, clusterConfig, p.FormatID(), readRows)
}

func (b *shardBuilder) readRows(ctx context.Context, layout shard.Layout, id shard.ID, visit shard.RowFunc) error {
	itemCount, batchSize, writeBatch := len(b.groups), groupsPerBatch, b.writeGroups
	getKey := func(index int) []byte { return b.groups[index].id[:] }
	if id.Kind() == shard.KindAccount {
		itemCount, batchSize, writeBatch = len(b.plan.Users), accountsPerBatch, b.writeAccounts
		getKey = func(user int) []byte { return []byte(b.plan.FormatUserName(user)) }
	}
	var indexes []int
	for index := range itemCount {
		if layout.LocateKey(id.Kind(), getKey(index)) == id {
			indexes = append(indexes, index)
		}
	}
	lists, err := b.buildBatches(ctx, slices.Collect(slices.Chunk(indexes, batchSize)), writeBatch)
	if err != nil {
		return err
	}
	return mergeRows(lists, visit)
}

func (b *shardBuilder) buildBatches(
	ctx context.Context, batches [][]int, writeBatch func(shard.Store, []int) error,
) (rowHeap, error) {
	b.buildMutex.Lock()
	defer b.buildMutex.Unlock()
	lists := make(rowHeap, len(batches))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for index, batch := range batches {
		tasks.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			store := shard.NewMemoryStore()
			err := writeBatch(store, batch)
			lists[index] = packRows(store)
			return err
		})
	}
	return lists, tasks.Wait()
}

func (b *shardBuilder) writeGroups(store shard.Store, indexes []int) error {
	importer := group.NewImporter(store)
	for _, index := range indexes {
		if err := b.writeGroup(importer, b.groups[index].Group); err != nil {
			return fmt.Errorf("group %d: %w", b.groups[index].ID, err)
		}
	}
	return importer.Finish()
}

func (b *shardBuilder) writeGroup(importer *group.Importer, planned *plan.Group) error {
	derived, err := b.DeriveGroup(planned)
	if err != nil {
		return err
	}
	owner := derived.buildMember(treeConfig, 0)
	info, err := owner.SignGroupInfo(mls.GroupInfoOptions{})
	if err != nil {
		return err
	}
	users := make([]string, len(derived.clients))
	for index, client := range derived.clients {
		users[index] = client.name
	}
	return importer.AddGroup(owner.Public(), info.Marshal(), users)
}

func (b *shardBuilder) writeAccounts(store shard.Store, users []int) error {
	admitter := &account.Admitter{Issuer: b.issuer, KeySet: b.keySet}
	for _, user := range users {
		source, err := b.describeAccount(user)
		if err == nil {
			err = admitter.ImportAccount(store, source)
		}
		if err != nil {
			return fmt.Errorf("user %d: %w", user, err)
		}
	}
	return nil
}

func (b *shardBuilder) describeAccount(user int) (*account.Import, error) {
	a, err := b.DeriveAccount(user)
	if err != nil {
		return nil, err
	}
	first := a.inner.BuildMember(innerConfig, 0, a.inner.leafKeys[0])
	info, err := first.SignGroupInfo(mls.GroupInfoOptions{IncludeTree: true})
	if err != nil {
		return nil, err
	}
	// A development issuer's subject is the user's name.
	binding := &servicepb.Binding{SubjectDigest: account.ComputeSubjectDigest(b.issuerURL, a.name), Version: 1, Name: a.name}
	source := &account.Import{
		Time: b.creationTime, InnerGroup: first.Public(), GroupInfo: info.Marshal(),
		LeafGenerationCount: b.countGenerations(user),
		SignIn:              &servicepb.VerifiedSignIn{Binding: binding, Organization: b.plan.GetOrganization(user).FormatName()},
		Credential: &korvelv1.CredentialRequest{
			EpochId: a.epoch.ID(), SigningKey: a.epoch.SigningPublicKey(), EscrowKey: a.escrowKey,
		},
	}
	for offset, keys := range a.inner.leafKeys {
		name := plan.FormatDeviceName(b.plan.Users[user].FirstDevice + offset)
		device := &korvelv1.Device{Key: keys.SignatureKey.Public, Name: name, ClientVersion: korvelv1.ClientVersion}
		source.Devices = append(source.Devices, device)
	}
	for _, batch := range a.batches {
		source.Uploads = append(source.Uploads, engine.BuildUploadRequest(batch))
	}
	for _, index := range b.groupsByUser[user] {
		var owner *virtualClient
		if int(b.groups[index].owner) == user {
			owner = a.virtualClient
		}
		source.Memberships = append(source.Memberships, buildMembership(b.groups[index].id[:], owner))
	}
	return source, nil
}
