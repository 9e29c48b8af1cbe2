// Package restore returns a cluster to service after some of its shards were rolled back (P9).
//
// Every step is an idempotent log command, and fences are lifted last. So a run that fails can be repeated.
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

// LedgerPolicy says what to do about a ledger that may be incomplete.
type LedgerPolicy int

// The values of LedgerPolicy.
const (
	// RequireMajority fails with ErrUnverifiedLedger.
	RequireMajority LedgerPolicy = iota
	// TrustNewestCopy takes the operator's word that the newest copy is complete.
	TrustNewestCopy
	// RevokeAllDevices makes the users of the shard recover their accounts.
	RevokeAllDevices
)

// ErrUnverifiedLedger means that a rolled-back shard may lack a revocation or a removal.
var ErrUnverifiedLedger = errors.New("the ledger may be incomplete")

// Options configures Resume.
type Options struct {
	// Sources have copies of the ledgers besides those of the running nodes.
	Sources []ledger.Source
	Policy  LedgerPolicy
	// IncludesAllShards treats every shard as rolled back, fenced or not.
	IncludesAllShards bool
	// IsTrial marks the cluster as a trial restore, whose receipts do not fence production. Every shard must be fenced.
	IsTrial bool
	// Progress, if set, receives a line for each step.
	Progress io.Writer
}

// resumption is one run of Resume.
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
	// hasLostHistory means that a receipt has shown the ledgers of the nodes to be rolled back too.
	hasLostHistory bool
	// commonIncarnation is the highest result of ledger.ReplayPlan.GetCommonIncarnation.
	commonIncarnation uint64
}

type rolledBackShard struct {
	plan          *ledger.ReplayPlan
	chains        []clusterChain
	hasLostLedger bool
}

// Resume replays the ledgers of the fenced shards, reconciles accounts and groups, and lifts the fences.
// Every shard needs a leader. It returns the new incarnation, or zero if no shard is fenced.
func Resume(ctx context.Context, cluster Cluster, options Options) (incarnation uint64, err error) {
	// Replicas that are older than the archive elect no leader unasked.
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer cluster.AcceptRollbacks(context.WithoutCancel(ctx)) // No step waits for the placement shard.
	defer requests.Wait()
	defer cancel()
	requests.Go(func() {
		for isActive := true; isActive; isActive = shard.SleepContext(ctx, retryDelay) {
			cluster.AcceptRollbacks(ctx)
		}
	})
	for {
		incarnation, err = attemptResume(ctx, cluster, options)
		if !errors.Is(err, errOutdatedInspection) {
			return incarnation, err
		}
	}
}

func attemptResume(ctx context.Context, cluster Cluster, options Options) (incarnation uint64, err error) {
	if err := checkDeployments(ctx, cluster, options.Sources); err != nil {
		return 0, err
	}
	options.Sources = append(listNodeSources(cluster), options.Sources...)
	options.Progress = cmp.Or(options.Progress, io.Discard)
	r := &resumption{
		Options: options, cluster: cluster, router: cluster.Router(), layout: cluster.Router().Layout(),
		rolledBack: map[shard.ID]*rolledBackShard{},
	}
	if err := r.findRolledBackShards(ctx); err != nil {
		return 0, err
	} else if len(r.rolledBack) == 0 {
		r.printProgress("No shard is fenced")
		return 0, nil
	} else if r.IsTrial && len(r.rolledBack) < r.layout.AccountShardCount+r.layout.GroupShardCount {
		return 0, errors.New("some shards are serving, so this cluster is not a trial that was just restored")
	}
	for _, step := range []func(context.Context) error{
		r.printCopyAges, r.checkLedgers, r.beginIncarnation, r.replayLedgers, r.repeatIndexedRemovals, r.restoreGroups,
		r.rebuildIndexes, r.restoreAccounts, r.replaceChains, r.liftFences, r.waitForCopies,
	} {
		if err := step(ctx); err != nil {
			return 0, err
		}
	}
	return r.incarnation, nil
}

func checkDeployments(ctx context.Context, cluster Cluster, sources []ledger.Source) error {
	deploymentID, err := FindDeployment(ctx, cluster)
	for index := 0; err == nil && index < len(sources); index++ {
		err = ledger.CheckDeployment(ctx, sources[index], deploymentID)
	}
	return err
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
				r.hasLostHistory = r.hasLostHistory || cause == shard.CauseLostHistory
				isManualCopy = isManualCopy || cause == shard.CauseBehindLedger || cause == shard.CauseMissingLedger
			}
			return err
		})
	}
	// A data directory holds many shards, and one that lost less than a second may not have noticed.
	if err := inspect(&ledgerpb.Command{}); err != nil || !isManualCopy && !r.hasLostHistory && !r.IncludesAllShards {
		return err
	}
	return inspect(&ledgerpb.Command{Body: &ledgerpb.Command_Fence{Fence: string(shard.CauseOperator)}})
}

func (r *resumption) beginIncarnation(ctx context.Context) error {
	err := visitShards(r.layout.ListShards(shard.KindAccount, shard.KindGroup), func(id shard.ID) (err error) {
		var result *servicepb.RestoreResult
		if id.Kind() == shard.KindAccount {
			result, err = r.executeStep(ctx, id, &servicepb.RestoreStep{Kind: servicepb.RestoreStep_GET_INCARNATION})
		}
		newest := ledger.FindCopies(ctx, id, r.Sources).GetNewestHead()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.incarnation = max(r.incarnation, result.GetIncarnation(), korvelv1.GetIncarnation(newest.GetPosition()))
		return err
	})
	if err != nil {
		return err
	}
	if err := r.waitForUnusedPeriod(ctx, r.incarnation); err != nil {
		return err
	}
	if r.incarnation, r.openTime, err = chooseIncarnation(r.incarnation, time.Now()); err != nil {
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
	if !shard.SleepContext(ctx, time.Until(r.openTime)) {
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

// waitForCopies returns once a majority of each shard's nodes have a copy in the new incarnation, which the next resume
// needs. A shard serves only then.
func (r *resumption) waitForCopies(ctx context.Context) error {
	err := visitShards(r.listRolledBack(shard.KindAccount, shard.KindGroup), func(id shard.ID) error {
		_, err := retryCall(ctx, func() (*ledgerpb.Status, error) {
			status, err := ledger.Control.Call(ctx, r.router, id, &ledgerpb.Command{})
			switch {
			case err != nil || status.State.IsReplicated:
				return status, err
			case status.RollbackCause != "":
				return nil, fmt.Errorf("the shard is fenced again: %s", status.RollbackCause)
			}
			return nil, fmt.Errorf("%w: a majority of the shard's nodes have yet to store its ledger", shard.ErrOutcomeUnknown)
		})
		return err
	})
	if err == nil {
		r.printProgress("All shards are serving")
	}
	return err
}
