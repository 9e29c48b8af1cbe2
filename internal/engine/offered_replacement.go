package engine

import (
	"errors"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// After a revocation a sibling uploads one Replacement, which other members commit in all groups. See
// journal/replacement.md.

// resolveReplacements returns those of offered that apply to another member's leaf, one for each.
func (t *transaction) resolveReplacements(offered []*korvelv1.Replacement) (resolved []pendingchange.Replacement, _ error) {
	isCovered := map[mls.LeafIndex]bool{t.mls.OwnIndex(): true}
	for _, candidate := range offered {
		replacement, err := pendingchange.ResolveReplacement(t.mls.Public(), candidate)
		if err != nil && !errors.Is(err, pendingchange.ErrInvalid) {
			return nil, err
		} else if err == nil && !isCovered[replacement.Removed] {
			isCovered[replacement.Removed], resolved = true, append(resolved, replacement)
		}
	}
	return resolved, nil
}

// prepareReplacements builds a commit of the own leaf and of offered. If one of them makes it invalid, it takes a half
// that is valid, and the service offers the others again. It returns errStateChanged if there is none.
func (t *transaction) prepareReplacements(offered []*korvelv1.Replacement, generation account.Generation) (*submission, error) {
	resolved, err := t.resolveReplacements(offered)
	if err != nil {
		return nil, err
	}
	for parts := [][]pendingchange.Replacement{resolved}; len(parts) > 0 && len(resolved) > 0; parts = parts[1:] {
		prepared, err := t.prepareHandshake(planReplacements(parts[0]), nil, generation)
		if !failure.IsAny(err, mls.ErrInvalidKeyPackage, mls.ErrDuplicateKey, mls.ErrInvalidLeaf) || failure.IsTransient(err) {
			return prepared, err
		} else if half := len(parts[0]) / 2; half > 0 {
			parts = append(parts, parts[0][:half], parts[0][half:])
		} else {
			t.group.device.config.Logger.Warn("replacement is invalid", "group", t.group.id, "error", err)
		}
	}
	return nil, errStateChanged
}

func planReplacements(replacements []pendingchange.Replacement) commitPlan {
	plan, changes := commitPlan{needsPath: true}, make([]*korvelv1.PendingChange, len(replacements))
	for index, replacement := range replacements {
		plan.remove = append(plan.remove, pendingchange.ReadUser(replacement.KeyPackage.Leaf))
		plan.add, changes[index] = append(plan.add, replacement.KeyPackage), replacement.Change
	}
	plan.authenticatedData = pendingchange.EncodeCarried(changes)
	return plan
}
