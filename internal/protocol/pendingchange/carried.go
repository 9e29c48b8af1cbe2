package pendingchange

import (
	"errors"
	"fmt"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Carried is one element of a commit's CarriedChanges.
type Carried struct {
	Change
	// Users are those whose leaves the change adds, removes or replaces.
	Users []string
	// IsUnendorsed marks a LeafReplacement that the removed leaf has not signed.
	IsUnendorsed bool
	// Err wraps ErrInvalid if the change does not account for any proposal.
	Err error
}

// VerifyCarried judges each change that a verified commit lists. previous is the epoch that the commit ended. No user
// is in two valid changes. The error is a failure to read the tree.
func VerifyCarried(previous *mls.PublicGroup, incarnation uint64, summary *mls.CommitSummary) ([]Carried, error) {
	listed := ParseCarried(summary.AuthenticatedData)
	if len(listed) == 0 || summary.External {
		return nil, nil
	}
	effects := listEffects(summary)
	// Each valid change has a proposal, so this bounds the signatures that a member can be made to verify.
	results := make([]Carried, min(len(listed), len(summary.Proposals)))
	for index := range results {
		result := &results[index]
		if result.Change, result.Err = Parse(listed[index]); result.Err != nil {
			continue
		}
		switch result.Kind.(type) {
		case *korvelv1.ChangeContent_Edit:
			if result.Users, result.Err = effects.matchEdit(result.GetEdit()); result.Err == nil {
				result.Err = result.VerifyEdit(previous, incarnation)
			}
		case *korvelv1.ChangeContent_Replacement:
			result.Err = effects.verifyReplacement(previous, result)
		default:
			result.Err = fmt.Errorf("%w: unknown kind", ErrInvalid)
		}
		if result.Err == nil {
			result.Err = effects.claimUsers(result.Users)
		} else if !errors.Is(result.Err, ErrInvalid) {
			return nil, result.Err
		}
	}
	return results, nil
}

// commitEffects indexes the Adds and Removes that a commit has by value.
type commitEffects struct {
	// addedUsers is keyed by KeyPackageRef.
	addedUsers     map[string]string
	added, removed map[string]*mls.LeafChange
	isClaimed      map[string]bool
}

func listEffects(summary *mls.CommitSummary) *commitEffects {
	e := &commitEffects{map[string]string{}, map[string]*mls.LeafChange{}, map[string]*mls.LeafChange{}, map[string]bool{}}
	isProposedByService := map[mls.LeafIndex]bool{}
	for _, entry := range summary.Proposals {
		if entry.Proposal.Type == mls.ProposalRemove && entry.Sender.Type == mls.SenderExternal {
			isProposedByService[entry.Proposal.Removed] = true
		}
	}
	for index, addition := range summary.Added {
		user := ReadUser(addition.New)
		e.addedUsers[string(addition.KeyPackage.Ref())], e.added[user] = user, &summary.Added[index]
	}
	for index, removal := range summary.Removed {
		user := ReadUser(removal.Old)
		e.removed[user], e.isClaimed[user] = &summary.Removed[index], isProposedByService[removal.Index]
	}
	return e
}

// matchEdit returns the users of edit, if the commit has all of it and replaces none of their leaves.
func (e *commitEffects) matchEdit(edit *korvelv1.MembershipEdit) (users []string, _ error) {
	for _, user := range edit.GetRemovedUsers() {
		if e.removed[user] == nil || e.added[user] != nil {
			return nil, fmt.Errorf("%w: the commit does not remove user %q", ErrInvalid, user)
		}
		users = append(users, user)
	}
	for _, reference := range edit.GetKeyPackageRefs() {
		user, found := e.addedUsers[string(reference)]
		if !found || e.removed[user] != nil {
			return nil, fmt.Errorf("%w: the commit adds no new member with KeyPackage %.32x", ErrInvalid, reference)
		}
		users = append(users, user)
	}
	return users, nil
}

func (e *commitEffects) claimUsers(users []string) error {
	for _, user := range users {
		if e.isClaimed[user] {
			return fmt.Errorf("%w: the proposal for user %q has another author", ErrInvalid, user)
		}
	}
	for _, user := range users {
		e.isClaimed[user] = true
	}
	return nil
}

// ReadUser returns "" for a leaf that no validated tree has.
func ReadUser(leaf *mls.LeafNode) string {
	if parsed, err := credential.Parse(leaf.Credential.Identity); err == nil {
		return parsed.User
	}
	return ""
}
