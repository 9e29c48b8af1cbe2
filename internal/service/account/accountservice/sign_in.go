package accountservice

import (
	"errors"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/protocol/username"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// verifySignIn checks that the token is the caller's and binds action, deviceKey and the
// revocation count, which Apply compares with the account's.
func (c deviceCall) verifySignIn(
	signIn *korvelv1.SignIn, action korvelv1.SignIn_Action, deviceKey []byte,
) (*servicepb.VerifiedSignIn, error) {
	identity, err := c.config.SignIn.VerifyToken(c.ctx, signIn.GetIdToken())
	switch {
	case errors.Is(err, signin.ErrProviderUnavailable):
		return nil, &korvelv1.Error{Code: korvelv1.Error_UNAVAILABLE, Message: err.Error(), RetryAfterMs: 1000}
	case err != nil:
		return nil, korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "sign_in: %v", err)
	case identity.Nonce != korvelv1.ComputeSignInNonce(action, deviceKey, signIn.GetRevocationCount(), signIn.GetSalt()):
		return nil, korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
			"sign_in has a token whose nonce does not bind action %s on device %x", action, deviceKey)
	}
	if err := account.CheckUser(identity.User); err != nil {
		return nil, err
	}
	verified := buildVerifiedSignIn(identity)
	entry, err := c.readDirectoryEntry(c.caller.User)
	if err != nil {
		return nil, err
	}
	isOwner := account.IsOwner(entry, verified, false)
	isRenamed := isOwner && !account.HoldsName(entry, verified.Binding.Name)
	if action != korvelv1.SignIn_ENROL && action != korvelv1.SignIn_LINK && action != korvelv1.SignIn_RECOVER {
		if isRenamed {
			go c.claimNameInBackground(verified)
		}
		return verified, nil // They never wait for another shard, and Apply or verifyOwner checks the binding.
	} else if isRenamed {
		return verified, c.claimName(c.ctx, verified)
	} else if isOwner {
		return verified, nil
	}
	return verified, c.checkOwnAccount(verified, action)
}

func buildVerifiedSignIn(identity *signin.Identity) *servicepb.VerifiedSignIn {
	verified := &servicepb.VerifiedSignIn{
		Binding: &servicepb.Binding{
			SubjectDigest: account.ComputeSubjectDigest(identity.IssuerURL, identity.Subject),
			Version:       identity.BindingVersion, Name: identity.User,
		},
		Organization: identity.Organization, IsFromFirstProvider: identity.IsFromFirstProvider,
		IsNamePermanent: identity.User == identity.Subject,
	}
	if identity.SubjectClaim != "" {
		binding, scope := verified.Binding, identity.IssuerURL+" "+identity.SubjectClaim
		verified.StandardSubjectDigest = binding.SubjectDigest
		verified.IsNamePermanent = verified.IsNamePermanent || identity.User == identity.ClaimedSubject
		binding.SubjectDigest = account.ComputeSubjectDigest(scope, identity.ClaimedSubject)
		binding.ScopeDigest = account.ComputeSubjectDigest(scope, "")
	}
	// Only at the original provider does a permanent name identify the owner of an unbound account.
	verified.NeedsApprovalToBind = !verified.IsNamePermanent || identity.BindingVersion > 1
	return verified
}

// checkRecoverable refuses a recovery that would revoke nothing and create the account user. It passes an account
// whose creation a restore has lost and that a group has reported, which has no index row.
func (c deviceCall) checkRecoverable(entries []*servicepb.DirectoryEntry, user, name string) error {
	if slices.ContainsFunc(entries, func(entry *servicepb.DirectoryEntry) bool { return entry.User == user }) {
		return nil
	}
	mayBeLost, err := readLinearizably(c.ctx, c.service, func(reader shard.Reader) (bool, error) {
		return user == c.caller.User && account.GetAccount(reader, user) != nil, nil
	})
	if mayBeLost || err != nil {
		return err
	}
	return korvelv1.Errorf(korvelv1.Error_NOT_FOUND,
		"the sign-in of %q owns no account, so no device was revoked: ask the help desk to revoke lost devices, and enrol", name)
}

// checkOwnAccount returns nil if the caller names the account that belongs to signIn or will be created for it.
func (c deviceCall) checkOwnAccount(signIn *servicepb.VerifiedSignIn, action korvelv1.SignIn_Action) error {
	name := signIn.Binding.Name
	request := &servicepb.LookupRequest{Name: name, SubjectDigests: account.ListSubjectDigests(signIn)}
	entries, err := lookUpInAllShards(c.ctx, c.router, request)
	if err != nil {
		return err
	}
	user, err := account.SelectOwnAccount(entries, signIn)
	if err == nil && action == korvelv1.SignIn_RECOVER {
		err = c.checkRecoverable(entries, user, name)
	}
	if err != nil {
		return err
	} else if user != c.caller.User {
		refusal := account.NewOtherUserError(signIn, c.caller.User)
		if username.AreEqual(c.caller.User, name) || username.AreEqual(c.caller.User, user) {
			refusal.User = user
		}
		return refusal
	}
	if action == korvelv1.SignIn_LINK {
		return nil
	}
	if !slices.ContainsFunc(entries, func(entry *servicepb.DirectoryEntry) bool { return entry.User == user }) {
		err := c.requestReservation(&servicepb.Binding{SubjectDigest: signIn.Binding.SubjectDigest, Name: user})
		if err != nil {
			return err
		}
	}
	return c.markFormerHolders(c.ctx, entries, signIn)
}
