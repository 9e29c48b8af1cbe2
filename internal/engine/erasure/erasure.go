// Package erasure deletes the store of a locked-out device when the service has signed a notice for it. The notice is
// in the refusal of an authentication, so the package only authenticates. See journal/store-erasure.md.
//
// The notice is the issuer's signature of the user and the device key. These rules cover the attacks:
//
//   - A thief erases a sibling: the target must be revoked, and the request needs a sign-in for that device, after its
//     revocation. The revocation of all its requesters cancels an unconfirmed request.
//   - Whoever has the user's sign-in recovers the account, and erases the owner's devices: a device that stems from an
//     unapproved recovery cannot erase earlier ones.
//   - A gateway forges or redirects a notice: the device verifies it for its own key, with an active or upcoming issuer
//     key under its pinned root key.
//   - A gateway reuses an administrator's token: the token's nonce binds the erasure of one device. A gateway-only node
//     serves no console, which would choose that nonce.
//   - A gateway fakes the confirmation: the device key signs it.
package erasure

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// authenticationTimeout bounds each of the two authentications of a check.
	authenticationTimeout = 3 * time.Second
	// The interval between the checks of a Watcher doubles within these bounds.
	minCheckInterval, maxCheckInterval = 250 * time.Millisecond, 30 * time.Second
)

// Config describes a locked-out device.
type Config struct {
	Client *transport.Client
	// RootKey and IssuerKeys are those of the device's configuration.
	RootKey    ed25519.PublicKey
	IssuerKeys []ed25519.PublicKey
	// ReadAccount returns the stored account.
	ReadAccount func() (*storepb.Account, error)
	// EraseStore returns once the deletion is durable.
	EraseStore func() error
}

// checker keeps the device's key in memory, to confirm the erasure after the store has lost that key.
type checker struct {
	Config
	account *storepb.Account
	key     ed25519.PrivateKey
	// confirmation is set once the store is erased.
	confirmation []byte
}

// CheckOnce erases the store if the service has a notice. It returns only an error of EraseStore.
func CheckOnce(config Config) (isErased bool, err error) {
	c := &checker{Config: config}
	_, err = c.runCheck(context.Background())
	return c.confirmation != nil, err
}

// runCheck reports whether no further check is needed.
func (c *checker) runCheck(ctx context.Context) (isFinished bool, err error) {
	if c.account == nil {
		account, err := c.ReadAccount()
		if err != nil || account == nil {
			return true, nil // The store is already empty, or has no readable key.
		}
		c.account, c.key = account, ed25519.NewKeyFromSeed(account.DeviceKeySeed)
	}
	if c.confirmation == nil {
		hello, refusal := c.authenticate(ctx)
		device := credential.DeviceID(c.key.Public().(ed25519.PublicKey))
		if notice := refusal.GetErasureNotice(); len(notice) == 0 ||
			credential.VerifyErasureNotice(c.listIssuerKeys(hello), c.account.User, device, notice) != nil {
			return false, nil
		}
		if err := c.EraseStore(); err != nil {
			return false, err
		}
		c.confirmation = ed25519.Sign(c.key, korvelv1.BuildErasureConfirmation(c.account.User))
	}
	_, refusal := c.authenticate(ctx)
	return refusal != nil, nil
}

// authenticate returns the final refusal of a new session with the Hello of its node, or nil for any other outcome.
func (c *checker) authenticate(ctx context.Context) (*korvelv1.Hello, *korvelv1.Error) {
	ctx, cancel := context.WithTimeout(ctx, authenticationTimeout)
	defer cancel()
	outage := c.Client.WatchForOutage()
	go func() {
		select {
		case <-outage:
			cancel()
		case <-ctx.Done():
		}
	}()
	var mutex sync.Mutex
	var latestHello *korvelv1.Hello
	ended := make(chan error, 1)
	session := c.Client.OpenSession(c.account.User, c.key, transport.Handler{
		ClientVersion: korvelv1.ClientVersion, ErasureConfirmation: c.confirmation,
		CheckHello: func(hello *korvelv1.Hello) error {
			mutex.Lock()
			defer mutex.Unlock()
			latestHello = hello
			return nil
		},
		Connected: func(*korvelv1.Hello, *korvelv1.AuthenticateResponse) { cancel() },
		Ended:     func(err error) { ended <- err },
	})
	defer session.Close()
	if _, err := session.WaitForHello(ctx); errors.Is(err, transport.ErrClosed) {
		return nil, nil
	}
	select {
	case err := <-ended:
		mutex.Lock()
		defer mutex.Unlock()
		refusal, _ := errors.AsType[*korvelv1.Error](err)
		return latestHello, refusal
	case <-ctx.Done():
		return nil, nil
	}
}

// listIssuerKeys returns the keys that may sign a notice. It omits retired keys, which no honest node uses. It never
// takes the root key from hello, because a gateway chooses that.
func (c *checker) listIssuerKeys(hello *korvelv1.Hello) []ed25519.PublicKey {
	if c.IssuerKeys != nil {
		return c.IssuerKeys
	}
	rootKey := c.RootKey
	list, err := credential.VerifyIssuerList(c.account.IssuerList, rootKey)
	if err == nil {
		rootKey = list.RootKey
	} else if len(rootKey) == 0 {
		return nil
	}
	announced, err := credential.VerifyIssuerList(hello.GetIssuerList(), rootKey)
	if err == nil && (list == nil || announced.Replaces(list)) {
		list = announced
	}
	if list == nil {
		return nil
	}
	return list.ListKeys(credential.KeyUpcoming, credential.KeyActive)
}

// Watcher repeats the check, because an erasure is requested after the revocation. The zero value is ready for use.
type Watcher struct {
	once   sync.Once
	cancel context.CancelFunc
	checks sync.WaitGroup
}

// Start does not block. It has no effect after Start or Stop.
func (w *Watcher) Start(config Config, reportError func(error)) {
	w.once.Do(func() {
		var ctx context.Context
		ctx, w.cancel = context.WithCancel(context.Background())
		w.checks.Go(func() {
			// Stop does not cancel the first check, because an application may close its device at the first refusal.
			c, checkContext := &checker{Config: config}, context.WithoutCancel(ctx)
			for interval := minCheckInterval; ; interval = min(2*interval, maxCheckInterval) {
				isFinished, err := c.runCheck(checkContext)
				if err != nil {
					reportError(err)
				}
				if isFinished || backoff.Sleep(ctx, interval) != nil {
					return
				}
				checkContext = ctx
			}
		})
	})
}

// Stop returns once w no longer uses the store or the client.
func (w *Watcher) Stop() {
	w.once.Do(func() {})
	if w.cancel != nil {
		w.cancel()
	}
	w.checks.Wait()
}
