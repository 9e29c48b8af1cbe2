package engine_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (h *harness) getErasureState(sibling, target *fixture.Device) korvelv1.Erasure_State {
	h.Helper()
	devices, err := sibling.ListDevices(h.ctx)
	h.requireNoError(err)
	index := slices.IndexFunc(devices, func(device *korvelv1.Device) bool { return engine.ID(device.Key) == target.ID() })
	return devices[index].Erasure.GetState()
}

func (h *harness) requireErasureState(sibling, target *fixture.Device, expected korvelv1.Erasure_State) {
	h.Helper()
	if state := h.getErasureState(sibling, target); state != expected {
		h.Fatalf("the erasure's state is %s, expected %s", state, expected)
	}
}

// requireLockoutWithoutErasure opens the closed device, which asks the service for a notice.
func (h *harness) requireLockoutWithoutErasure(d *fixture.Device) {
	h.Helper()
	reopened, err := engine.Open(d.Config)
	if err == nil {
		err = errors.Join(getError(reopened.ListDevices(h.ctx)), reopened.Close())
	}
	h.requireErrorIs(err, engine.ErrRevoked)
	if account, err := d.Config.Store.Get("account"); account == nil {
		h.Fatalf("the store has no account (error %v), expected an unerased store", err)
	}
}

// readRefusal authenticates as d, and returns the refusal.
func (h *harness) readRefusal(d *fixture.Device, confirmation []byte) *korvelv1.Error {
	h.Helper()
	ended := make(chan error, 1)
	handler := transport.Handler{ErasureConfirmation: confirmation, Ended: func(err error) { ended <- err }}
	defer d.Config.Client.OpenSession(d.User(), d.PrivateKey(), handler).Close()
	select {
	case err := <-ended:
		refusal, _ := errors.AsType[*korvelv1.Error](err)
		return refusal
	case <-h.ctx.Done():
		h.Fatal("the authentication was not refused")
		return nil
	}
}

func readDirectoryFiles(h *harness, directory string) (content []byte) {
	entries, err := os.ReadDir(directory)
	h.requireNoError(err)
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		h.requireNoError(err)
		content = append(content, data...)
	}
	return content
}

func TestRunningDeviceErasesItsFilesOnRequest(t *testing.T) {
	h := newHarness(t)
	directory := t.TempDir()
	disk, err := store.OpenSQLite(filepath.Join(directory, "store"), make([]byte, store.KeyBytes))
	h.requireNoError(err)
	defer disk.Close()
	phone, colleague := h.enrolUser(), h.enrolUser()
	laptop := h.linkDevice(phone, withStore(disk))
	group := h.createGroup(laptop, colleague)
	h.requireSuccess(colleague.Send(h.ctx, group, make([]byte, 200_000)))
	h.requireNoError(laptop.Sync(h.ctx))

	h.requireErrorIs(phone.RequestErasure(h.ctx, laptop.ID()), engine.ErrInvalidArgument)
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	h.waitUntil("the laptop is locked out", func() bool { return laptop.Err() != nil })
	h.requireErasureState(phone, laptop, korvelv1.Erasure_UNSPECIFIED)
	before := readDirectoryFiles(h, directory)
	if len(before) < 200_000 || !bytes.Contains(before, []byte("inbox/")) {
		t.Fatalf("the files have %d bytes before the request, expected the unread message", len(before))
	}

	h.requireNoError(phone.RequestErasure(h.ctx, laptop.ID()))
	h.waitUntil("the erasure is confirmed", func() bool { return h.getErasureState(phone, laptop) == korvelv1.Erasure_CONFIRMED })
	h.requireErrorIs(getError(laptop.Receive(h.ctx)), engine.ErrErased)
	h.requireNoError(laptop.Close())
	// Values are encrypted, so the test looks for their names, and counts the bytes that could be ciphertext.
	after := readDirectoryFiles(h, directory)
	for _, name := range []string{"inbox/", "account", "keyring/", "state/"} {
		if bytes.Contains(after, []byte(name)) {
			t.Errorf("the erased files contain %q", name)
		}
	}
	if count := len(after) - bytes.Count(after, []byte{0}); count > 4096 {
		t.Errorf("the erased files have %d non-zero bytes, expected only the schema", count)
	}
	h.requireErrorIs(getError(engine.Open(laptop.Config)), engine.ErrErased)
	h.requireNoError(phone.RequestErasure(h.ctx, laptop.ID()))
	h.requireErasureState(phone, laptop, korvelv1.Erasure_CONFIRMED)
}

func TestClosedDeviceIsErasedAtItsNextStart(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	for _, knowsRevocation := range []bool{false, true} {
		laptop := h.linkDevice(phone, withStore(store.NewMemory()))
		h.requireNoError(laptop.Close())
		h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
		if knowsRevocation {
			h.requireLockoutWithoutErasure(laptop)
		}
		h.requireNoError(phone.RequestErasure(h.ctx, laptop.ID()))
		_ = h.readRefusal(laptop, make([]byte, ed25519.SignatureSize)) // A gateway cannot confirm.
		h.requireErasureState(phone, laptop, korvelv1.Erasure_PENDING)

		if reopened, err := engine.Open(laptop.Config); !knowsRevocation {
			h.requireNoError(err)
			h.requireErrorIs(getError(reopened.ListDevices(h.ctx)), engine.ErrRevoked)
			h.requireNoError(reopened.Close())
		}
		h.waitUntil("the store is erased", func() bool {
			// A loaded machine may exceed the timeout of one check.
			return errors.Is(getError(engine.Open(laptop.Config)), engine.ErrErased)
		})
		h.requireNoError(laptop.Config.Store.Scan("", func(key string, _ []byte) error {
			if key != "lockout" {
				return errors.New("the store still has " + key)
			}
			return nil
		}))
	}
}

func TestRevocationOfTheRequesterCancelsAnErasure(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	laptop, tablet := h.linkDevice(phone), h.linkDevice(phone, withStore(store.NewMemory()))
	h.requireNoError(tablet.Close())
	h.requireSuccess(laptop.Revoke(h.ctx, tablet.ID()))
	h.requireNoError(laptop.RequestErasure(h.ctx, tablet.ID()))
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	h.requireErasureState(phone, tablet, korvelv1.Erasure_CANCELLED)
	h.requireLockoutWithoutErasure(tablet)
	h.requireNoError(phone.RequestErasure(h.ctx, tablet.ID()))
	h.requireErasureState(phone, tablet, korvelv1.Erasure_PENDING)
}

func TestErasureStaysPendingWhileAnyRequesterIsActive(t *testing.T) {
	for _, revokedIndex := range []int{0, 1} {
		t.Run(fmt.Sprint("requester ", revokedIndex), func(t *testing.T) {
			h := newHarness(t)
			desktop := h.enrolUser()
			laptop, requesters := h.linkDevice(desktop), []*fixture.Device{h.linkDevice(desktop), h.linkDevice(desktop)}
			h.requireNoError(laptop.Close())
			h.requireSuccess(desktop.Revoke(h.ctx, laptop.ID()))
			for _, requester := range requesters {
				h.requireNoError(requester.RequestErasure(h.ctx, laptop.ID()))
			}
			h.requireSuccess(desktop.Revoke(h.ctx, requesters[revokedIndex].ID()))
			h.requireErasureState(desktop, laptop, korvelv1.Erasure_PENDING)
			h.requireSuccess(desktop.Revoke(h.ctx, requesters[1-revokedIndex].ID()))
			h.requireErasureState(desktop, laptop, korvelv1.Erasure_CANCELLED)
		})
	}
}

func TestRecoveryNeitherErasesNorPermitsAnErasure(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser(withStore(store.NewMemory()))
	h.requireNoError(phone.Close())
	recovered := h.startDevice(engine.Recover, phone.User())
	for _, requester := range []*fixture.Device{recovered, h.linkDevice(recovered)} {
		if err := requester.RequestErasure(h.ctx, phone.ID()); korvelv1.GetErrorCode(err) != korvelv1.Error_PERMISSION_DENIED {
			t.Fatalf("RequestErasure returned %v, expected PERMISSION_DENIED", err)
		}
	}
	h.requireLockoutWithoutErasure(phone)
}

func TestErasureNeedsItsOwnSignIn(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	var revocationToken string
	laptop := h.linkDevice(phone, func(config *engine.Config) {
		signIn := config.SignIn
		config.SignIn = func(ctx context.Context, nonce string) (token string, err error) {
			if revocationToken != "" {
				return revocationToken, nil
			}
			return signIn(ctx, nonce)
		}
	})
	h.requireSuccess(laptop.Revoke(h.ctx, phone.ID()))
	id := phone.ID()
	token, err := phone.Config.SignIn(h.ctx, korvelv1.ComputeSignInNonce(korvelv1.SignIn_REVOKE, id[:], 1, nil))
	h.requireNoError(err)
	revocationToken = token
	if err := laptop.RequestErasure(h.ctx, phone.ID()); korvelv1.GetErrorCode(err) != korvelv1.Error_PERMISSION_DENIED {
		t.Fatalf("RequestErasure returned %v, expected PERMISSION_DENIED", err)
	}
	h.requireErasureState(laptop, phone, korvelv1.Erasure_UNSPECIFIED)
}

func TestGatewayCannotForgeAnErasureNotice(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	laptop, tablet := h.linkDevice(phone), h.linkDevice(phone, withStore(store.NewMemory()))
	h.requireNoError(tablet.Close())
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	h.requireNoError(phone.RequestErasure(h.ctx, laptop.ID()))
	h.requireSuccess(phone.Revoke(h.ctx, tablet.ID()))

	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	h.requireNoError(err)
	forger, err := credential.NewIssuer(privateKey)
	h.requireNoError(err)
	forgedNotice, err := forger.SignErasureNotice(tablet.User(), tablet.ID())
	h.requireNoError(err)
	keys := []credential.ListedKey{{Key: publicKey, State: credential.KeyActive}}
	forgedList, err := (&credential.IssuerList{Version: 1 << 40, SenderKey: publicKey, Keys: keys}).Sign(privateKey)
	h.requireNoError(err)
	siblingNotice := h.readRefusal(laptop, nil).ErasureNotice
	if len(siblingNotice) == 0 {
		t.Fatal("the laptop's refusal has no notice")
	}
	for _, notice := range [][]byte{siblingNotice, forgedNotice} {
		var editCount atomic.Int32
		tablet.Config.Client = h.startEditingProxy(func(frame *korvelv1.ServerFrame) {
			if frame.Hello != nil {
				frame.Hello.IssuerList = forgedList
			}
			for _, response := range frame.Responses {
				if refusal := response.GetError(); refusal != nil {
					refusal.ErasureNotice = notice
					editCount.Add(1)
				}
			}
		}).client
		h.waitUntil("the tablet has received the notice", func() bool {
			h.requireLockoutWithoutErasure(tablet)
			return editCount.Load() > 1
		})
	}
}
