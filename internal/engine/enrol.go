package engine

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Enrol creates the account of config.User with this as its first device. When it returns, other
// users can add the user to groups. After a failure or crash, call it again with the same store.
func Enrol(ctx context.Context, config Config) (*Device, error) {
	return foundInnerGroup(ctx, config, false)
}

// Recover is Enrol for a user who has lost every device. It revokes them all, and resyncs each of
// the user's groups. It returns once it has joined them all. Earlier messages are reported as gaps.
func Recover(ctx context.Context, config Config) (*Device, error) {
	return foundInnerGroup(ctx, config, true)
}

func foundInnerGroup(ctx context.Context, config Config, isRecovery bool) (*Device, error) {
	d, err := openIncompleteEnrolment(config)
	if err != nil {
		return nil, err
	} else if d != nil {
		return d.completeEnrolment(ctx)
	}
	d, err = connectUnenrolled(ctx, config, isRecovery)
	if err != nil {
		return nil, err
	}
	err = d.submitEnrolment(ctx, isRecovery)
	if errors.Is(err, failure.ErrApprovalRequired) {
		if err = d.waitForApproval(ctx, err); err == nil {
			err = d.submitEnrolment(ctx, isRecovery) // The first token may be too old by now.
		}
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d.completeEnrolment(ctx)
}

// openIncompleteEnrolment returns the connected device of an attempt that failed after it had created the account, or nil.
func openIncompleteEnrolment(config Config) (*Device, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	stored, err := account.ReadStored(config.Store)
	if err != nil || !stored.GetIsEnrolmentIncomplete() || !isStoreOfUser(stored, config.User) {
		return nil, err
	}
	d, err := loadDevice(config, config.Store)
	if err == nil {
		d.Connect()
	}
	return d, err
}

// HoldsRecoveredDevice reports whether Recover has created the device in source, for user.
func HoldsRecoveredDevice(source store.Store, user string) bool {
	stored, err := account.ReadStored(source)
	return err == nil && isStoreOfUser(stored, user) && stored.RecoveryCount > 0
}

func isStoreOfUser(stored *storepb.Account, user string) bool {
	return user != "" && (stored.GetUser() == user || stored.GetRequestedUser() == user)
}

// completeEnrolment returns d once the user can be invited and d can read every new message, or closes it.
func (d *Device) completeEnrolment(ctx context.Context) (*Device, error) {
	err := d.account.FillPool(ctx)
	if err == nil {
		err = d.groups.RejoinEvictingGroups(ctx)
	}
	if err == nil {
		err = d.account.WaitForSeal(ctx)
	}
	if err == nil {
		err = d.groups.ReplaceStaleLeaves(ctx)
	}
	if err == nil {
		d.account.ClearIncompleteEnrolment()
		d.account.SaveState()
	}
	if err == nil { // Close would wait for this write too.
		err = d.writer.Flush(context.WithoutCancel(ctx))
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// connectUnenrolled returns a connected device with a new key, or with that of an interrupted attempt. A recovery
// does not reuse the key of a link request, which the account lists already.
func connectUnenrolled(ctx context.Context, config Config, isRecovery bool) (*Device, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	} else if config.User == "" {
		return nil, fmt.Errorf("%w: Config.User is empty", failure.ErrInvalidArgument)
	}
	stored, err := account.ReadStored(config.Store)
	if err != nil {
		return nil, err
	} else if len(stored.GetInnerGroup()) > 0 {
		return nil, fmt.Errorf("%w: the store holds a device of user %q", failure.ErrAlreadyEnrolled, stored.User)
	} else if !isStoreOfUser(stored, config.User) || isRecovery && len(stored.JoinRequest) > 0 {
		stored = &storepb.Account{
			FormatVersion: persist.StoreFormatVersion, User: config.User, DeviceKeySeed: generateRandomBytes(ed25519.SeedSize),
		}
	}
	stored.DeviceName = config.Name
	d := newDevice(config, stored)
	d.Connect()
	if err := d.waitForService(ctx); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// waitForService returns once the device has the service's time and public keys.
func (d *Device) waitForService(ctx context.Context) error {
	hello, err := d.session.WaitForHello(ctx)
	if err != nil {
		return err
	}
	return d.account.ApplyHello(hello)
}

func generateRandomBytes(count int) []byte {
	output := make([]byte, count)
	rand.Read(output)
	return output
}

// callWithSignIn sends the request that build makes from a fresh token for action on subject. It
// signs in again if the account's revocation count is not the known one.
func (d *Device) callWithSignIn(
	ctx context.Context, action korvelv1.SignIn_Action, subject ID, build func(*korvelv1.SignIn) *korvelv1.Request,
) (response *korvelv1.Response, err error) {
	err = d.useSignIn(ctx, action, subject[:], func(signIn *korvelv1.SignIn) (err error) {
		for isSwitched := false; ; isSwitched = true {
			if err = d.writer.Flush(ctx); err == nil {
				response, err = d.session.CallWithPriority(ctx, build(signIn))
			}
			refusal, _ := errors.AsType[*korvelv1.Error](err)
			if refusal.GetCode() != korvelv1.Error_PERMISSION_DENIED || refusal.User == "" || isSwitched {
				return err
			} else if err := d.switchUser(ctx, refusal.User); err != nil {
				return err
			}
		}
	})
	return response, err
}

// switchUser reconnects an unenrolled device with the ID of the account that Config.User means.
func (d *Device) switchUser(ctx context.Context, user string) error {
	d.Disconnect()
	d.account.SetUser(user)
	d.Connect()
	return d.waitForService(ctx)
}

func (d *Device) useSignIn(
	ctx context.Context, action korvelv1.SignIn_Action, subject []byte, use func(*korvelv1.SignIn) error,
) (err error) {
	if d.config.SignIn == nil {
		return fmt.Errorf("%w: Config.SignIn is nil", failure.ErrInvalidArgument)
	}
	var challenge []byte
	for revocationCount := d.account.GetRevocationCount(); ; {
		signIn := &korvelv1.SignIn{RevocationCount: revocationCount, Salt: slices.Concat(challenge, generateRandomBytes(16))}
		signIn.IdToken, err = d.config.SignIn(ctx, korvelv1.ComputeSignInNonce(action, subject, revocationCount, signIn.Salt))
		if err != nil {
			return fmt.Errorf("signing in: %w", err)
		}
		err = use(signIn)
		refusal, _ := errors.AsType[*korvelv1.Error](err)
		if challenge == nil && len(refusal.GetSignInChallenge()) > 0 {
			challenge = refusal.SignInChallenge
			continue
		} else if refusal.GetCode() != korvelv1.Error_STALE_SIGN_IN || refusal.RevocationCount <= revocationCount {
			return err
		}
		revocationCount = refusal.RevocationCount
	}
}

func (d *Device) submitEnrolment(ctx context.Context, isRecovery bool) error {
	creation, err := d.account.PrepareCreation()
	if err != nil {
		return err
	}
	tree, err := creation.Inner.Group().Tree().Marshal()
	if err != nil {
		return err
	}
	action := korvelv1.SignIn_ENROL
	if isRecovery {
		action = korvelv1.SignIn_RECOVER
	}
	response, err := d.callWithSignIn(ctx, action, d.ID(), func(signIn *korvelv1.SignIn) *korvelv1.Request {
		return &korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: &korvelv1.EnrolRequest{
			SignIn: signIn, DeviceName: d.config.Name, GroupInfo: creation.GroupInfo.Marshal(), Tree: tree,
			Credential: account.BuildCredentialRequest(creation.Epoch, creation.Epoch.SigningPublicKey()), Recover: isRecovery,
		}}}
	})
	if failure.HasCode(err, korvelv1.Error_ALREADY_EXISTS) {
		return fmt.Errorf("%w: %w", failure.ErrAlreadyEnrolled, err)
	} else if failure.HasCode(err, korvelv1.Error_NOT_FOUND) {
		return fmt.Errorf("%w: %w", failure.ErrNotEnrolled, err)
	} else if err != nil {
		return err
	}
	records := response.GetAccount().GetRecords()
	if len(records) == 0 {
		return fmt.Errorf("%w: no INNER_CREATION record", failure.ErrInvalidResponse)
	}
	record := records[len(records)-1]
	return d.account.Activate(creation, record, record.Sequence)
}
