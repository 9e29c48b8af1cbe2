package runner

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/report"
	"korvel.example/korvel/internal/sim/workload"
)

const (
	// replacementOverheadBytes is what a replaced leaf adds beside its KeyPackage: the Remove and the Welcome's entry.
	replacementOverheadBytes = 170
	// pathCiphertextBytes is what any other leaf adds to the update path of a blank tree.
	pathCiphertextBytes = 82
)

// replacementBudget divides the quotas among a known number of commits. It is safe for concurrent use.
type replacementBudget struct {
	mutex                                                    sync.Mutex
	remainingBytes, remainingLeafCount, remainingCommitCount int
}

// takeLeaves returns how many of leafCount leaves fit in an equal share of the remaining quotas, and charges them.
func (b *replacementBudget) takeLeaves(leafCount, bytesPerLeaf, commitBytes int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	shareBytes := b.remainingBytes/b.remainingCommitCount - commitBytes
	leafCount = min(leafCount, shareBytes/bytesPerLeaf, b.remainingLeafCount/b.remainingCommitCount)
	b.remainingCommitCount--
	if leafCount <= 0 {
		return 0
	}
	b.remainingLeafCount -= leafCount
	b.remainingBytes -= commitBytes + leafCount*bytesPerLeaf
	return leafCount
}

// replaceLeaves performs the stolen device action replace_leaves, if the workload has it. It runs in set-up, because
// it can take longer than the measured phase. A test cluster's quotas are raised, so the device applies the default.
func (r *revocation) replaceLeaves(ctx context.Context) error {
	if !slices.Contains(r.StolenDeviceActions, workload.ActionReplaceLeaves) {
		return nil
	}
	w, budget := r.worker, replacementBudget{
		remainingBytes: account.DefaultBytesPerDay, remainingLeafCount: account.DefaultReplacementsPerDay,
		remainingCommitCount: len(r.Groups),
	}
	var groups []*plan.Group
	for _, id := range r.Groups {
		groups = append(groups, w.plan.FindGroup(uint64(id)))
	}
	// The small groups leave the rest of their shares to the large ones.
	slices.SortStableFunc(groups, func(a, b *plan.Group) int { return len(a.Members) - len(b.Members) })
	bytesPerLeaf := len(w.keyPackages[r.User].Data) + replacementOverheadBytes
	name := fmt.Sprintf("replace leaves in groups of user %d", r.User)
	return runStep(ctx, w, name, 1, groups, func(ctx context.Context, group *plan.Group) error {
		users := r.listReplaceableUsers(group)
		// The own leaf, the path and the GroupInfo are about as large as a leaf for each level of the tree.
		commitBytes := bits.Len(uint(len(group.Members)))*bytesPerLeaf + len(group.Members)*pathCiphertextBytes
		users = users[:budget.takeLeaves(len(users), bytesPerLeaf-pathCiphertextBytes, commitBytes)]
		if len(users) == 0 {
			return nil
		}
		w.metrics.addToCounter(report.CounterReplacedLeaves, float64(len(users)))
		return w.retryCall(ctx, func() error {
			_, err := r.firstDevice.ReplaceMembers(ctx, w.buildGroupID(group.ID), users...)
			return err
		})
	})
}

// listReplaceableUsers returns the members in random order, so that any prefix blanks as many parents as possible. It
// omits revoked users, whose siblings must stay in the state that the workload names.
func (r *revocation) listReplaceableUsers(group *plan.Group) (users []string) {
	p := r.worker.plan
	for _, index := range p.NewRandom(fmt.Sprint("replaced leaves ", r.User), group.ID).Perm(len(group.Members)) {
		if user := int(group.Members[index]); !p.IsRevoked(user) {
			users = append(users, p.FormatUserName(user))
		}
	}
	return users
}
