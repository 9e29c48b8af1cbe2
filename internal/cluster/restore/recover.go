// Package restore returns a cluster to service after some of its shards were rolled back (P9).
//
// Every step is idempotent, and fences are lifted last. So a run that fails can be repeated.
//
// A recovery makes the cluster the archive's owner, and then takes these steps:
//
//  1. The cluster enters a new incarnation. It is in the high bits of later sequences and credential epochs, so every
//     cursor still only rises.
//  2. Each rolled-back shard replays its ledger. An account's devices and inner group are then as before the rollback.
//  3. Each rolled-back group gets a RESTORE record, and refuses messages until a member has rebuilt it.
//  4. Groups report their members to the accounts, which restores I5. Accounts reopen revocations (I6), give up their
//     derivation epoch (I7) and their single-use KeyPackages, and seal stale leaves.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	maxConcurrentShards = 32
	// shardTimeout is how long a call is repeated while its shard has no leader.
	shardTimeout = 30 * time.Second
	retryDelay   = 100 * time.Millisecond
)

// Cluster is implemented by *cluster.Node.
type Cluster interface {
	Router() shard.Router
	ListDataNodes() []shard.NodeID
	GetCloneID() uint64
	OpenChainReader(id shard.ID, isSource bool) archive.Reader
	ClaimChain(ctx context.Context, id shard.ID) error
	PlanRestarts(ctx context.Context) ([]*cluster.ShardRestart, error)
	RestartShard(ctx context.Context, restart *cluster.ShardRestart) error
	WaitForRebuild(ctx context.Context, restart *cluster.ShardRestart) bool
}

// LedgerPolicy says what to do about a ledger that may be incomplete.
type LedgerPolicy int

// The values of LedgerPolicy.
const (
	// RequireArchive fails with ErrUnverifiedLedger.
	RequireArchive LedgerPolicy = iota
	// TrustNewestCopy takes the operator's word that the disks and the remaining copies are complete.
	TrustNewestCopy
	// RevokeAllDevices makes the users of each rolled-back shard recover their accounts, whether or not it is complete.
	RevokeAllDevices
)

// ErrUnverifiedLedger means that a rolled-back shard may lack a revocation or a removal.
var ErrUnverifiedLedger = errors.New("the ledger may be incomplete")

// Options configures Recover.
type Options struct {
	// Sources have ledgers of a release before 0.4.0, besides those of the running nodes.
	Sources []ledger.Source
	Policy  LedgerPolicy
	// IncludesAllShards treats every shard as rolled back, fenced or not.
	IncludesAllShards bool
	// KeepsDisks continues the nodes' state instead of failing with ErrOtherCluster.
	KeepsDisks bool
	// AcceptsLostSegments turns the records of lost segments into gaps. Each Policy but RequireArchive implies it.
	AcceptsLostSegments bool
	// IsDryRun ends the run before its first change.
	IsDryRun bool
	// ReadTime is the clock that the incarnation follows. The default is time.Now.
	ReadTime func() time.Time
	// Progress, if set, receives a line for each step.
	Progress io.Writer
}

// resumption is one run of Recover.
type resumption struct {
	Options
	cluster     Cluster
	router      shard.Router
	layout      shard.Layout
	incarnation uint64
	// openTime is the earliest at which a shard may serve in incarnation.
	openTime time.Time

	// mutex guards the remaining fields and Progress while the shards of a step run concurrently.
	mutex sync.Mutex
	// rolledBack has the shards that are fenced.
	rolledBack map[shard.ID]*rolledBackShard
	// hasLostHistory means that a receipt has shown the archive to lack part of the history.
	hasLostHistory bool
	// archivedIncarnation is the latest that, according to any shard's chain, all chains have had.
	archivedIncarnation uint64
}

type rolledBackShard struct {
	plan *ledger.ReplayPlan
	// head is that of the chain which the shard continues.
	head archive.Chunk
	// copies are those that plan has accepted. isArchived means that the ledger of head is among them.
	copies        []ledger.Copy
	isArchived    bool
	hasLostLedger bool
}

// Recover restarts the shards that cannot elect a leader. It then replays the ledgers of the fenced shards, reconciles
// accounts and groups, and lifts the fences. It returns the new incarnation, or zero if no shard was fenced.
func Recover(ctx context.Context, cluster Cluster, options Options) (incarnation uint64, err error) {
	options.Progress = cmp.Or(options.Progress, io.Discard)
	if options.ReadTime == nil {
		options.ReadTime = time.Now
	}
	newRun := func() *resumption {
		return &resumption{
			Options: options, cluster: cluster, router: cluster.Router(), layout: cluster.Router().Layout(),
			rolledBack: map[shard.ID]*rolledBackShard{},
		}
	}
	if restartCount, err := newRun().restartShards(ctx); err != nil || options.IsDryRun && restartCount > 0 {
		return 0, err
	}
	for {
		incarnation, err = newRun().resumeShards(ctx)
		if err == nil && !options.IsDryRun && (options.AcceptsLostSegments || options.Policy != RequireArchive) {
			return incarnation, newRun().acceptLostSegments(ctx)
		} else if !errors.Is(err, errOutdatedInspection) {
			return incarnation, err
		}
	}
}

func (r *resumption) resumeShards(ctx context.Context) (incarnation uint64, err error) {
	if err := r.findRolledBackShards(ctx); err != nil {
		return 0, err
	} else if len(r.rolledBack) == 0 {
		r.printProgress("No shard is fenced")
		return 0, nil
	} else if err := r.checkLedgers(ctx); err != nil || r.IsDryRun {
		return 0, err
	}
	for _, step := range []func(context.Context) error{
		r.claimChains, r.beginIncarnation, r.replayLedgers, r.repeatIndexedRemovals, r.restoreGroups,
		r.rebuildIndexes, r.restoreAccounts, r.liftFences, r.waitForArchive, r.recordArchivedIncarnation,
	} {
		if err := step(ctx); err != nil {
			return 0, err
		}
	}
	return r.incarnation, nil
}

func listNodeSources(cluster Cluster) (sources []ledger.Source) {
	for _, node := range cluster.ListDataNodes() {
		sources = append(sources, ledger.NodeSource{Router: cluster.Router(), NodeID: node})
	}
	return sources
}

// FindDeployment returns the deployment ID of the cluster's nodes.
func FindDeployment(ctx context.Context, cluster Cluster) (string, error) {
	return retryCall(ctx, func() (string, error) { return ledger.FindDeployment(ctx, listNodeSources(cluster)) })
}

func (r *resumption) printProgress(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.Progress, format+"\n", arguments...)
}

func (r *resumption) listRolledBack(kinds ...shard.Kind) []shard.ID {
	return slices.DeleteFunc(r.layout.ListShards(kinds...), func(id shard.ID) bool { return r.rolledBack[id] == nil })
}

// visitShards calls visit concurrently, and returns the errors of all shards.
func visitShards(ids []shard.ID, visit func(shard.ID) error) error {
	var visits errgroup.Group
	visits.SetLimit(maxConcurrentShards)
	failures := make([]error, len(ids))
	for index, id := range ids {
		visits.Go(func() error {
			if err := visit(id); err != nil {
				failures[index] = fmt.Errorf("%s: %w", id, err)
			}
			return nil
		})
	}
	return errors.Join(append(failures, visits.Wait())...)
}

// retryCall repeats call through elections and overload.
func retryCall[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for deadline := time.Now().Add(shardTimeout); ; {
		reply, err := call()
		isRetryable := errors.Is(err, shard.ErrNotApplied) || errors.Is(err, shard.ErrOutcomeUnknown)
		if !isRetryable || time.Now().After(deadline) || !shard.SleepContext(ctx, retryDelay) {
			return reply, err
		}
	}
}

func (r *resumption) controlLedger(ctx context.Context, id shard.ID, command *ledgerpb.Command) (*ledgerpb.Status, error) {
	return retryCall(ctx, func() (*ledgerpb.Status, error) { return ledger.Control.Call(ctx, r.router, id, command) })
}

func (r *resumption) findRolledBackShards(ctx context.Context) error {
	ids, isManualCopy := r.layout.ListShards(shard.KindAccount, shard.KindGroup), false
	inspect := func(command *ledgerpb.Command) error {
		return visitShards(ids, func(id shard.ID) error {
			status, err := r.controlLedger(ctx, id, command)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			position := max(status.GetState().GetPosition(), status.GetState().GetLostPosition())
			r.incarnation = max(r.incarnation, korvelv1.GetIncarnation(position), status.GetState().GetClaimedIncarnation())
			if cause := shard.RollbackCause(status.GetRollbackCause()); cause != "" {
				r.rolledBack[id] = &rolledBackShard{}
				r.hasLostHistory = r.hasLostHistory || cause == shard.CauseLostHistory || ledger.HasLostHistory(status.State)
				isManualCopy = isManualCopy || cause == shard.CauseBehindLedger || cause == shard.CauseMissingLedger
			}
			return err
		})
	}
	// A data directory holds many shards, and one that lost less than a second may not have noticed.
	if err := inspect(&ledgerpb.Command{}); err != nil || !isManualCopy && !r.hasLostHistory && !r.IncludesAllShards || r.IsDryRun {
		return err
	}
	return inspect(&ledgerpb.Command{Body: &ledgerpb.Command_Fence{Fence: string(shard.CauseOperator)}})
}

func (r *resumption) beginIncarnation(ctx context.Context) error {
	err := visitShards(r.layout.ListShards(shard.KindAccount), func(id shard.ID) error {
		result, err := r.executeStep(ctx, id, &servicepb.RestoreStep{Kind: servicepb.RestoreStep_GET_INCARNATION})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.incarnation = max(r.incarnation, result.GetIncarnation())
		return err
	})
	if err != nil {
		return err
	}
	if err := r.waitForUnusedPeriod(ctx, r.incarnation); err != nil {
		return err
	}
	if r.incarnation, r.openTime, err = chooseIncarnation(r.incarnation, r.ReadTime()); err != nil {
		return err
	} else if err := r.visitRolledBack(ctx, r.claimShard); err != nil {
		return err
	}
	r.printProgress("Starting incarnation %d for %d rolled-back shards", r.incarnation, len(r.rolledBack))
	return visitShards(r.layout.ListShards(shard.KindAccount), func(id shard.ID) error {
		step := r.newStep(servicepb.RestoreStep_BEGIN)
		step.IsRolledBack = r.rolledBack[id] != nil
		_, err := r.executeStep(ctx, id, step)
		return err
	})
}

// liftFences opens the groups first, because a gateway serves no device before its account's shard opens.
func (r *resumption) liftFences(ctx context.Context) error {
	if !shard.SleepContext(ctx, r.openTime.Sub(r.ReadTime())) {
		return ctx.Err()
	}
	for _, kind := range []shard.Kind{shard.KindGroup, shard.KindAccount} {
		err := visitShards(r.listRolledBack(kind), func(id shard.ID) error {
			command := &ledgerpb.Command{Body: &ledgerpb.Command_OpenIncarnation{OpenIncarnation: r.incarnation}}
			status, err := r.controlLedger(ctx, id, command)
			if status.GetRollbackCause() != "" {
				return fmt.Errorf("another run has started an incarnation after %d", r.incarnation)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForArchive returns once the archive has each shard's new incarnation. A shard serves only then.
func (r *resumption) waitForArchive(ctx context.Context) error {
	err := visitShards(r.listRolledBack(shard.KindAccount, shard.KindGroup), func(id shard.ID) error {
		_, err := retryCall(ctx, func() (*ledgerpb.Status, error) {
			status, err := ledger.Control.Call(ctx, r.router, id, &ledgerpb.Command{})
			switch {
			case err != nil || status.State.IsReplicated:
				return status, err
			case status.RollbackCause != "":
				return nil, fmt.Errorf("the shard is fenced again: %s", status.RollbackCause)
			}
			return nil, fmt.Errorf("%w: the archive has yet to store the shard's ledger", shard.ErrOutcomeUnknown)
		})
		return err
	})
	return err
}

// recordArchivedIncarnation lets a later run notice that only some of the chains were rolled back.
func (r *resumption) recordArchivedIncarnation(ctx context.Context) (err error) {
	if len(r.rolledBack) == r.layout.AccountShardCount+r.layout.GroupShardCount {
		err = r.visitRolledBack(ctx, func(ctx context.Context, id shard.ID) error {
			tick := &ledgerpb.Tick{IsCheckpoint: true, ArchivedIncarnation: r.incarnation}
			_, err := r.controlLedger(ctx, id, &ledgerpb.Command{Body: &ledgerpb.Command_Tick{Tick: tick}})
			return err
		})
	}
	if err == nil {
		r.printProgress("All shards are serving")
	}
	return err
}
