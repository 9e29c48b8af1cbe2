package account

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/protocol/username"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const subjectDigestBytes = 16

// ComputeSubjectDigest returns Binding.SubjectDigest. issuerURL contains no zero byte.
func ComputeSubjectDigest(issuerURL, subject string) []byte {
	return computeDigest([]byte(issuerURL + "\x00" + subject))[:subjectDigestBytes]
}

// ListSubjectDigests returns the digests that identify the user of signIn. An account that is bound by sub
// thereby moves to the provider's subject_claim at its next sign-in, whatever its name.
func ListSubjectDigests(signIn *servicepb.VerifiedSignIn) [][]byte {
	if len(signIn.StandardSubjectDigest) == 0 {
		return [][]byte{signIn.Binding.SubjectDigest}
	}
	return [][]byte{signIn.Binding.SubjectDigest, signIn.StandardSubjectDigest}
}

func isBoundTo(entry *servicepb.DirectoryEntry, signIn *servicepb.VerifiedSignIn) bool {
	return containsKey(ListSubjectDigests(signIn), entry.Binding.SubjectDigest)
}

// awaitsBinding reports whether entry has a spelling of the name in signIn, and no binding that the
// provider of signIn still accepts.
func awaitsBinding(entry *servicepb.DirectoryEntry, signIn *servicepb.VerifiedSignIn) bool {
	if scope := entry.Binding.ScopeDigest; len(scope) > 0 && bytes.Equal(scope, signIn.Binding.ScopeDigest) {
		return false // The subject has survived whatever raised the version.
	}
	isOwnProvider := entry.Organization == signIn.Organization
	if entry.Binding.Version == 0 {
		isOwnProvider = signIn.IsFromFirstProvider
	}
	return isOwnProvider && entry.Binding.Version < signIn.Binding.Version && HoldsName(entry, signIn.Binding.Name)
}

// HoldsName reports whether name is a spelling of the present name of entry.
func HoldsName(entry *servicepb.DirectoryEntry, name string) bool {
	return !entry.IsNameReassigned && username.AreEqual(entry.Binding.Name, name)
}

// IsOwner reports whether signIn selects the account of entry, which may be nil. A provider may
// give two spellings of a name to two users, so binding by another spelling also needs an active device.
func IsOwner(entry *servicepb.DirectoryEntry, signIn *servicepb.VerifiedSignIn, hasActiveDevice bool) bool {
	if entry == nil {
		return false
	}
	return isBoundTo(entry, signIn) ||
		awaitsBinding(entry, signIn) && (hasActiveDevice || entry.Binding.Name == signIn.Binding.Name)
}

// NewOtherUserError refuses signIn for the account of user.
func NewOtherUserError(signIn *servicepb.VerifiedSignIn, user string) *korvelv1.Error {
	return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
		"sign_in has the token of %q, who does not own the account %q; "+
			"the nodes' sign_in.user_claim selects the claim that holds a user's name", signIn.Binding.Name, user)
}

// SelectOwnAccount returns the user ID that belongs to signIn, or an unused one if none does. entries are
// those of all shards for its name and subject.
func SelectOwnAccount(entries []*servicepb.DirectoryEntry, signIn *servicepb.VerifiedSignIn) (string, error) {
	name := signIn.Binding.Name
	index := slices.IndexFunc(entries, func(entry *servicepb.DirectoryEntry) bool { return isBoundTo(entry, signIn) })
	if index < 0 {
		index = slices.IndexFunc(entries, func(entry *servicepb.DirectoryEntry) bool { return IsOwner(entry, signIn, false) })
	}
	if index >= 0 {
		return entries[index].User, nil
	}
	isTaken := map[string]bool{}
	for _, entry := range entries {
		isTaken[username.Fold(entry.User)] = true
		// In both cases, nothing shows that the name has passed to another person.
		mayBeOwner := awaitsBinding(entry, signIn) ||
			signIn.IsNamePermanent && entry.Organization == signIn.Organization && HoldsName(entry, name)
		if mayBeOwner && entry.IsDeactivated {
			return "", newDeactivatedError(entry.User)
		} else if mayBeOwner {
			return "", korvelv1.Errorf(korvelv1.Error_ALREADY_EXISTS,
				"name %q differs from that of user %q only in case or Unicode form", name, entry.User)
		}
	}
	user := name
	for number := 2; isTaken[username.Fold(user)]; number++ {
		user = username.AppendNumber(name, number)
	}
	return user, CheckUser(user)
}

// IsCreationLost reports whether account, which may be nil, exists only because a group has listed it after a restore.
func IsCreationLost(account *accountpb.Account) bool {
	return account.GetHeadSequence() > 0 && account.GetCredentialEpoch() == 0 && account.GetBinding() == nil
}

// checkSignIn refuses the token of anybody but an existing account's owner. revokeDevice checks its device.
func (t *transaction) checkSignIn(command *accountpb.Command) error {
	if command.SignIn == nil {
		return nil
	}
	if command.SignIn.ClaimsLostAccount && IsCreationLost(GetAccount(t.store, t.caller.User)) {
		t.unboundSignIn = command.SignIn
		return nil
	}
	entry := GetDirectoryEntry(t.store, t.caller.User)
	isAboutTheft := command.GetRevoke() != nil || command.GetDecideReview() != nil || command.GetRequestErasure() != nil
	if entry != nil && !IsOwner(entry, command.SignIn, isAboutTheft) {
		return NewOtherUserError(command.SignIn, t.caller.User)
	}
	if entry != nil && command.SignIn.NeedsApprovalToBind && !isBoundTo(entry, command.SignIn) {
		t.unboundSignIn = command.SignIn
	}
	return nil
}

func (e *editor) recordSignIn(signIn *servicepb.VerifiedSignIn) {
	if signIn.IsBindingUnpublished {
		return
	}
	if e.IsNameReassigned && e.store.GetCommandVersion() >= shard.Version3 { // The name may have returned to its owner.
		e.IsNameReassigned, e.isModified = false, true
	}
	e.setBinding(signIn.Binding)
}

// setBinding requires an existing account.
func (e *editor) setBinding(binding *servicepb.Binding) {
	if binding == nil || proto.Equal(binding, e.Binding) {
		return
	}
	previous := buildDirectoryEntry(e.user, e.Account)
	if e.change.PreviousSequence > 0 {
		e.change.IsRebound = true
		for _, key := range e.listIndexKeys(previous) {
			e.store.Delete(key)
		}
	}
	e.IsNameReassigned = e.IsNameReassigned && username.AreEqual(previous.Binding.Name, binding.Name)
	e.Binding, e.isModified = binding, true
	e.addToIndex(buildDirectoryEntry(e.user, e.Account))
}

func (e *editor) reassignName(name string) {
	if e.HeadSequence > 0 && HoldsName(buildDirectoryEntry(e.user, e.Account), name) {
		e.IsNameReassigned, e.isModified = true, true
	}
}
