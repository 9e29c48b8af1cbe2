package accountservice

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/protocol/username"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// verifySignIn checks that the token is the caller's and binds action, deviceKey and the
// revocation count, which Apply compares with the account's. For a link, it fills in a count of 0 in signIn.
func (c deviceCall) verifySignIn(
	signIn *korvelv1.SignIn, action korvelv1.SignIn_Action, deviceKey []byte,
) (*servicepb.VerifiedSignIn, error) {
	identity, err := c.config.SignIn.VerifyToken(c.ctx, signIn.GetIdToken())
	var challenge []byte
	if errors.Is(err, signin.ErrInvalidToken) && action == korvelv1.SignIn_REVOKE {
		identity, challenge, err = c.verifyDespiteClock(signIn, err)
	}
	switch {
	case errors.Is(err, signin.ErrProviderUnavailable):
		return nil, &korvelv1.Error{Code: korvelv1.Error_UNAVAILABLE, Message: err.Error(), RetryAfterMs: 1000}
	case err != nil:
		refusal := korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "sign_in: %v", err)
		refusal.SignInChallenge = challenge
		return nil, refusal
	case identity.Nonce != korvelv1.ComputeSignInNonce(action, deviceKey, signIn.GetRevocationCount(), signIn.GetSalt()):
		return nil, korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
			"sign_in has a token whose nonce does not bind action %s on device %x", action, deviceKey)
	}
	if err := account.CheckUser(identity.User); err != nil {
		return nil, err
	}
	if action == korvelv1.SignIn_LINK && signIn.RevocationCount == 0 {
		// A new device cannot know the count. A token that is younger than the latest revocation was not used before it.
		signIn.RevocationCount, err = readThrough(c.replica.View, func(reader shard.Reader) (uint64, error) {
			return account.GetCountUnchangedSince(account.GetAccount(reader, c.caller.User), identity.NotBefore.UnixMilli()), nil
		})
		if err != nil {
			return nil, err
		}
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
		ctx, cancel := context.WithTimeout(c.ctx, publicationTimeout)
		defer cancel()
		verified.IsBindingUnpublished = !account.IsOwner(entry, verified, true) || c.publishBinding(ctx, entry, verified) != nil
		return verified, nil // They need no other shard, and Apply or verifyOwner checks the binding.
	} else if !isOwner {
		return verified, c.checkOwnAccount(verified, action)
	}
	err = c.publishBinding(c.ctx, entry, verified)
	if err == nil && isRenamed {
		err = c.claimName(c.ctx, verified)
	}
	return verified, err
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

// selectRecoveredAccount is account.SelectOwnAccount for a recovery. A sign-in that owns no account gets one whose creation
// a restore has lost, which entries may lack. It refuses a recovery that would revoke nothing.
func (c deviceCall) selectRecoveredAccount(entries []*servicepb.DirectoryEntry, signIn *servicepb.VerifiedSignIn) (string, error) {
	name := signIn.Binding.Name
	isClaimed, err := readLinearizably(c.ctx, c.service, func(reader shard.Reader) (bool, error) {
		return username.TrimNumber(c.caller.User) == name && account.IsCreationLost(account.GetAccount(reader, c.caller.User)), nil
	})
	if err != nil {
		return "", err
	}
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry *servicepb.DirectoryEntry) bool {
		isLost := username.TrimNumber(entry.User) != entry.User && len(entry.Binding.SubjectDigest) == 0 // Enrolment binds a numbered ID.
		return isLost || isClaimed && entry.User == c.caller.User
	})
	user, err := account.SelectOwnAccount(entries, signIn)
	if err != nil || listsUser(entries, user) {
		return user, err
	} else if isClaimed {
		signIn.ClaimsLostAccount = true
		return c.caller.User, nil
	}
	exact, err := lookUp.Call(c.ctx, c.router, servicepb.LocateAccount(c.router.Layout(), user), &servicepb.LookupRequest{User: user})
	if err != nil || len(exact.Entries) > 0 {
		return user, err
	}
	return "", korvelv1.Errorf(korvelv1.Error_NOT_FOUND,
		"the sign-in of %q owns no account, so no device was revoked: ask the help desk to revoke lost devices, and enrol", name)
}

func listsUser(entries []*servicepb.DirectoryEntry, user string) bool {
	return slices.ContainsFunc(entries, func(entry *servicepb.DirectoryEntry) bool { return entry.User == user })
}

// checkOwnAccount returns nil if the caller names the account that belongs to signIn or will be created for it.
func (c deviceCall) checkOwnAccount(signIn *servicepb.VerifiedSignIn, action korvelv1.SignIn_Action) error {
	name := signIn.Binding.Name
	request := &servicepb.LookupRequest{Name: name, SubjectDigests: account.ListSubjectDigests(signIn)}
	entries, err := c.lookUpInNeededShards(c.ctx, request)
	if err != nil {
		return err
	}
	selectAccount := account.SelectOwnAccount
	if action == korvelv1.SignIn_RECOVER {
		selectAccount = c.selectRecoveredAccount
	}
	user, err := selectAccount(entries, signIn)
	if err != nil {
		return err
	} else if user != c.caller.User {
		refusal := account.NewOtherUserError(signIn, c.caller.User)
		if username.AreEqual(c.caller.User, name) || username.AreEqual(c.caller.User, user) {
			refusal.User = user
		}
		return refusal
	}
	if listsUser(entries, user) {
		if err := c.publishBinding(c.ctx, nil, signIn); err != nil {
			return err
		}
	}
	if action == korvelv1.SignIn_LINK {
		return nil
	}
	if !listsUser(entries, user) {
		var calls errgroup.Group
		calls.Go(func() error {
			return c.requestReservation(&servicepb.Binding{SubjectDigest: signIn.Binding.SubjectDigest, Name: user})
		})
		calls.Go(func() error { return c.publishKeys(c.ctx, account.ListAccountKeys(user, signIn.Binding)) })
		if err := calls.Wait(); err != nil {
			return err
		}
	}
	return c.markFormerHolders(c.ctx, entries, signIn)
}
