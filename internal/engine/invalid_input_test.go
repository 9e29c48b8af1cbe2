package engine_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestUserNamedTwiceIsAddedOnce(t *testing.T) {
	h := newHarness(t)
	creator, member, other := h.enrolUser(), h.enrolUser(), h.enrolUser()
	group := h.createGroup(creator, other)
	var change engine.Change
	for range 2 {
		claimed, err := creator.ClaimKeyPackage(h.ctx, member.User())
		h.requireNoError(err)
		change.Add = append(change.Add, claimed)
	}
	if _, err := creator.Commit(h.ctx, group, change); !errors.Is(err, engine.ErrInvalidArgument) {
		t.Errorf("Commit of two KeyPackages of one user returned %v, expected ErrInvalidArgument", err)
	}
	h.requireSuccess(creator.AddMembers(h.ctx, group, member.User(), member.User(), strings.ToLower(member.User())))
	h.requireSuccess(creator.ReplaceMembers(h.ctx, group, member.User(), member.User()))
	h.requireDelivery(group, creator, member)
}

func TestCreationOfATakenIDReturnsErrGroupExists(t *testing.T) {
	h := newHarness(t)
	creator, outsider := h.enrolUser(), h.enrolUser()
	group, err := creator.CreateGroup(h.ctx)
	h.requireNoError(err)
	for _, err := range []error{creator.CreateGroupWithID(h.ctx, group), outsider.CreateGroupWithID(h.ctx, group)} {
		if !errors.Is(err, engine.ErrGroupExists) {
			t.Errorf("CreateGroupWithID returned %v, expected ErrGroupExists", err)
		}
	}
}

func TestDeviceRefusesAKeyPackageWithALongLifetime(t *testing.T) {
	h := newHarness(t)
	creator, member := h.enrolUser(), h.enrolUser()
	group, err := creator.CreateGroup(h.ctx)
	h.requireNoError(err)
	secrets, err := member.ExportSecrets()
	h.requireNoError(err)
	epoch := secrets.Keyring.Current()
	keyPackage, _, err := mls.NewKeyPackage(ciphersuite.Default(), mls.KeyPackageOptions{Leaf: mls.LeafOptions{
		Credential: mls.NewBasicCredential(epoch.Credential()), SignatureKey: epoch.ExportSigningKey(),
		Lifetime: mls.NewLifetime(time.Now(), korvelv1.MaxKeyPackageLifetime),
	}})
	h.requireNoError(err)
	_, err = creator.Commit(h.ctx, group, engine.Change{Add: []*engine.KeyPackage{{Data: keyPackage.Marshal()}}})
	if !errors.Is(err, mls.ErrInvalidKeyPackage) || !strings.Contains(err.Error(), "not_before") {
		t.Errorf("Commit returned %v, expected the device's refusal of the lifetime", err)
	}
}
