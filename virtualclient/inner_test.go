package virtualclient

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
)

func TestRemovedFounderCannotFollowRefresh(t *testing.T) {
	laptop, phone, tablet := createSiblings(t)
	peer, shared := laptop.joinPeerGroup()
	removal := phone.commitInner(t, InnerChange{Remove: []ed25519.PublicKey{laptop.getPublicKey()}}, tablet)
	_, err := laptop.inner.ProcessCommit(removal.Commit)
	requireError(t, err, mls.ErrRemoved)
	if bytes.Equal(removal.Epoch.SigningPublicKey(), laptop.keyring.Current().SigningPublicKey()) {
		t.Fatal("signing key is unchanged after the removal")
	}
	if devices := mustSucceed(tablet.inner.Devices()); len(devices) != 2 || !devices[0].Equal(phone.getPublicKey()) {
		t.Fatalf("devices are %x, expected the phone and the tablet", devices)
	}

	refresh := phone.commitOuter(shared)
	requireSameEpoch(t, refresh.Group, processAsPeer(t, peer, refresh.Message),
		mustSucceed(tablet.keyring.ProcessCommit(shared, refresh.Message, nil)).Group)
	_, err = laptop.keyring.ProcessCommit(shared, refresh.Message, nil)
	requireError(t, err, ErrUnknownEpoch)
}

func TestSiblingsRefuseForgedExternalCommit(t *testing.T) {
	_, phone, _ := createSiblings(t)
	for name, proposals := range map[string][]*mls.Proposal{"join": nil, "replace another device": {mls.NewRemoveProposal(0)}} {
		t.Run(name, func(t *testing.T) {
			forged := mustSucceed(publishGroup(nil, phone.inner.Group()).CommitExternally(mls.ExternalCommitOptions{
				Leaf: mustSucceed(buildInnerLeaf(newTestDevice().key)), Proposals: proposals, AuthenticatedData: newEpochAAD,
			}))
			_, err := phone.inner.ProcessCommit(forged.Message)
			requireError(t, err, ErrUnauthorizedCommit)
		})
	}
}

func TestResyncedSiblingReceivesMissedEpoch(t *testing.T) {
	laptop, phone, tablet := createSiblings(t)
	_, shared := phone.joinPeerGroup()
	missed := phone.commitInner(t, InnerChange{}, laptop)
	commit := phone.commitOuter(shared)
	_, err := tablet.inner.Resync(missed.GroupInfo, nil, newTestDevice().key)
	requireError(t, err, ErrUnauthorizedCommit)

	resync := tablet.applyTransition(t, mustSucceed(tablet.inner.Resync(missed.GroupInfo, nil, tablet.key)))
	phone.applyTransition(t, mustSucceed(phone.inner.ProcessCommit(resync.Commit)))
	_, err = tablet.keyring.ProcessCommit(shared, commit.Message, nil)
	requireError(t, err, ErrUnknownEpoch)

	sealed := mustSucceed(phone.inner.SealTransfer(phone.keyring.BeginTransfer()))
	tablet.keyring.ApplyTransfer(mustSucceed(tablet.inner.OpenTransfer(sealed)))
	requireSameEpoch(t, commit.Group, mustSucceed(tablet.keyring.ProcessCommit(shared, commit.Message, nil)).Group)

	_, err = laptop.inner.OpenTransfer(sealed)
	requireError(t, err, mls.ErrWrongEpoch)
	sealed[len(sealed)-1] ^= 1
	_, err = tablet.inner.OpenTransfer(sealed)
	requireError(t, err, mls.ErrDecrypt)
}

func TestTransferOmitsEpochsThatARemovedDeviceMustNotLearn(t *testing.T) {
	laptop, phone, _ := createSiblings(t)
	previous := phone.inner
	removal := phone.commitInner(t, InnerChange{Remove: []ed25519.PublicKey{laptop.getPublicKey()}}).Epoch
	// OpenTransfer fails if the ciphertext contains a later epoch.
	laptop.keyring.ApplyTransfer(mustSucceed(laptop.inner.OpenTransfer(mustSucceed(previous.SealTransfer(phone.keyring.BeginTransfer())))))
	if laptop.keyring.FindEpoch(removal.ID()) != nil {
		t.Fatal("SealTransfer included the next epoch")
	}
}

func TestOnlyTheReplacedCopyFollowsAResync(t *testing.T) {
	_, phone, tablet := createSiblings(t)
	clone := phone.inner
	update := phone.commitInner(t, InnerChange{}, tablet)
	_, err := clone.ProcessCommit(update.Commit)
	requireError(t, err, mls.ErrMissingSecret)

	resync := mustSucceed(clone.Resync(update.GroupInfo, nil, phone.key))
	for _, follower := range []*InnerGroup{phone.inner, tablet.inner} {
		if epoch := mustSucceed(follower.ProcessCommit(resync.Commit)).Epoch; !bytes.Equal(epoch.ID(), resync.Epoch.ID()) {
			t.Fatalf("epoch_id is %x, expected %x", epoch.ID(), resync.Epoch.ID())
		}
	}
	for _, other := range []*InnerGroup{clone, tablet.inner} {
		_, err = other.openResyncSeed(resync.Commit)
		requireError(t, err, mls.ErrDecrypt)
	}
}

func TestResyncOfTheOwnLeafExcludesAPassiveCopy(t *testing.T) {
	_, phone, tablet := createSiblings(t)
	lost := phone.inner
	update := tablet.commitInner(t, InnerChange{}, phone)
	_, err := phone.inner.ProcessCommit(mustSucceed(lost.Resync(update.GroupInfo, nil, phone.key)).Commit)
	requireError(t, err, mls.ErrMissingSecret)
}

func TestCommitActions(t *testing.T) {
	laptop, phone, _ := createSiblings(t)
	processActions := func(actions ...byte) (*Transition, error) {
		aad := mls.Components{{ID: ComponentID, Data: wire.AppendVector(nil, actions)}}.Marshal()
		return phone.inner.ProcessCommit(mustSucceed(laptop.inner.Group().Commit(mls.CommitOptions{AuthenticatedData: aad})).Message)
	}
	upload := mustSucceed(laptop.keyring.CreateKeyPackages(laptop.reserveGeneration(), KeyPackageOptions{Count: 2})).Upload
	unmarked := mustSucceed(processActions(append([]byte{actionKeyPackageUpload}, upload...)...))
	if unmarked.Epoch != nil || len(unmarked.Uploads) != 1 || !bytes.Equal(unmarked.Uploads[0], upload) {
		t.Fatalf("transition is %+v, expected one upload and no derivation epoch", unmarked)
	}
	_, err := processActions(actionNewDerivationEpoch, actionNewDerivationEpoch)
	requireError(t, err, ErrMalformed)
}

func TestStateTransferNeedsNoCommitToRead(t *testing.T) {
	laptop, phone, tablet := createSiblings(t)
	peer, shared := phone.joinPeerGroup()
	commit := phone.commitOuter(shared)
	phone.keyring.Consume(commit.Operation)
	peer = processAsPeer(t, peer, commit.Message)
	peer, first, _ := peer.Encrypt([]byte("first"), nil, mls.EncryptOptions{})
	peer, second, _ := peer.Encrypt([]byte("second"), nil, mls.EncryptOptions{})
	shared, _, err := commit.Group.Decrypt(second.Message)
	requireError(t, err, nil)
	shared, _, err = shared.SafeExportSecret(0x8123)
	requireError(t, err, nil)
	outstanding := mustSucceed(phone.keyring.CreateKeyPackages(phone.reserveGeneration(), KeyPackageOptions{LastResort: true}))

	transfer := phone.keyring.BeginTransfer()
	transfer.AddGroup(shared, []byte("cursor"))
	transfer.AddGroupID([]byte("other"), nil)
	watch, received := phone.linkDevice(t, transfer, laptop, tablet)
	watch.saveAndReload(t)
	imported := mustSucceed(watch.keyring.ImportGroup(received.Groups[0], peer.Tree()))
	if string(received.Groups[0].ApplicationData) != "cursor" || !bytes.Equal(imported.MarshalState(), shared.MarshalState()) {
		t.Fatal("imported group differs from the transferred group")
	}
	_, err = watch.keyring.ImportGroup(received.Groups[1], peer.Tree())
	requireError(t, err, ErrMalformed)

	_, _, err = imported.Decrypt(first.Message)
	requireError(t, err, nil)
	_, _, err = imported.Decrypt(second.Message)
	requireError(t, err, mls.ErrKeyConsumed)
	if !watch.acceptWelcome(inviteToPeerGroup(outstanding.KeyPackages[0]).Welcome).LastResort {
		t.Fatal("transferred KeyPackage lost its last-resort extension")
	}

	peerCommit := mustSucceed(peer.Commit(mls.CommitOptions{}))
	imported = mustSucceed(watch.keyring.ProcessCommit(imported, peerCommit.Message, nil)).Group
	_, _, err = watch.keyring.Encrypt(imported, nil, nil)
	requireError(t, err, ErrNotEpochMember)
	_, _, err = watch.keyring.Encrypt(watch.commitOuter(imported).Group, nil, nil)
	requireError(t, err, nil)
}

func TestOnlyTheReplacedLeafOpensASealedEpoch(t *testing.T) {
	_, phone, tablet := createSiblings(t)
	replacedKey := phone.inner.ExportLeafKey()
	epoch := phone.commitInner(t, InnerChange{}, tablet).Epoch
	sealed, transfer := mustSucceed(epoch.SealForLeaf(replacedKey.Public, []byte("identity"))), &Transfer{}
	for _, current := range []*InnerGroup{phone.inner, tablet.inner} {
		requireError(t, transfer.AddSealedEpoch(current.ExportLeafKey(), sealed, epoch.Number()), mls.ErrDecrypt)
	}
	if err := transfer.AddSealedEpoch(replacedKey, sealed, epoch.Number()); err != nil || len(transfer.epochs) != 1 {
		t.Fatalf("the transfer has %d epochs after error %v, expected 1", len(transfer.epochs), err)
	}
}

// A link has no path, so only the Remove can take the removed device's keys out of the tree.
func TestRemoveAfterLinksLeavesNoKeyOfTheRemovedDevice(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		_, founderKey, _ := ed25519.GenerateKey(nil)
		members := []*InnerGroup{mustSucceed(CreateInnerGroup([]byte("inner"), founderKey)).Inner}
		commit := func(change InnerChange) *Transition {
			committer := members[random.IntN(len(members))]
			own := mustSucceed(committer.Commit(change))
			for index, member := range members {
				members[index] = own.Inner
				if member != committer {
					members[index] = mustSucceed(member.ProcessCommit(own.Commit)).Inner
				}
			}
			return own
		}
		for range 20 {
			if len(members) == 1 || random.IntN(3) > 0 {
				_, key, _ := ed25519.GenerateKey(nil)
				request := mustSucceed(CreateJoinRequest(key))
				joined, _, err := request.Join(commit(InnerChange{Add: request.KeyPackage}).Welcome)
				members = append(members, mustSucceed(joined, err).Inner)
				continue
			}
			index := random.IntN(len(members))
			removed := members[index].group
			members = slices.Delete(members, index, index+1)
			commit(InnerChange{Remove: []ed25519.PublicKey{mustSucceed(removed.OwnLeaf()).SignatureKey}})
			tree, secrets := mustSucceed(members[0].group.Tree().Marshal()), removed.ExportSecrets()
			privateKeys := [][]byte{secrets.EncryptionKey}
			for _, node := range secrets.PathKeys {
				privateKeys = append(privateKeys, node.Secret)
			}
			for _, key := range privateKeys {
				if bytes.Contains(tree, mustSucceed(ecdh.X25519().NewPrivateKey(key)).PublicKey().Bytes()) {
					t.Fatalf("seed %d: the tree has a key of the removed device", seed)
				}
			}
		}
	}
}
