package virtualclient

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
)

// The expected values restate the draft's formulas without the package's derivation functions.
func TestLeafDerivationFollowsDraft(t *testing.T) {
	laptop, phone, tablet := createSiblings(t)
	_, shared := phone.joinPeerGroup()
	before := laptop.inner.Group()
	innerCommit := phone.commitInner(t, InnerChange{}, tablet).Commit
	_, emulatorSecret, err := processAsPeer(t, before, innerCommit).SafeExportSecret(0x667A)
	requireError(t, err, nil)

	s, groupID := innerSuite, shared.Context().GroupID
	epochID := s.DeriveSecret(emulatorSecret, "Epoch ID")
	secret := s.DeriveSecret(emulatorSecret, "Base Secret")
	secret = s.ExpandWithLabel(secret, "tree", []byte("right"), 32) // the tablet is leaf 2 of 4
	secret = s.ExpandWithLabel(secret, "tree", []byte("left"), 32)
	secret = s.ExpandWithLabel(secret, "vc operation init", []byte{2}, 32)
	secret = s.DeriveSecret(s.DeriveSecret(secret, "VC Operation Ratchet"), "VC Operation Secret")
	operationContext := wire.AppendVector(append(wire.AppendVector(nil, epochID), 0, 0, 0, 2, 0, 0, 0, 1, 2), groupID)
	secret = s.ExpandWithLabel(secret, "vc operation", operationContext, 32)
	secret = s.ExpandWithLabel(s.Extract(nil, secret), "vc target operation", wire.AppendVector([]byte{0, 1}, groupID), 32)
	expectedKey := s.DeriveKeyPair(s.DeriveSecret(secret, "Encryption Key")).Public

	infoSecret, infoContext := s.DeriveSecret(emulatorSecret, "Encryption Key"), wire.AppendVector(nil, expectedKey)
	ciphertext := mustSucceed(s.Seal(s.ExpandWithLabel(infoSecret, "key", infoContext, 16),
		s.ExpandWithLabel(infoSecret, "nonce", infoContext, 12), epochID, []byte{0, 0, 0, 2, 0, 0, 0, 1, 0}))
	expectedInfo := wire.AppendVector(wire.AppendVector(nil, epochID), ciphertext)

	leaf := mustSucceed(mustSucceed(tablet.keyring.Commit(Generation{epochID, 1}, shared, mls.CommitOptions{})).Group.OwnLeaf())
	if info, _ := leaf.Extensions.FindComponent(0x667A); !bytes.Equal(leaf.EncryptionKey, expectedKey) || !bytes.Equal(info, expectedInfo) {
		t.Fatalf("leaf has key %x and DerivationInfo %x, expected %x and %x", leaf.EncryptionKey, info, expectedKey, expectedInfo)
	}
}

func TestParallelOutOfOrderGenerationsLeaveNoRetainedSecret(t *testing.T) {
	const generationCount, workerCount = 3000, 8
	_, phone, tablet := createSiblings(t)
	sender, receiver := phone.keyring.Current(), tablet.keyring.Current()
	order := rand.New(rand.NewPCG(1, 2)).Perm(generationCount)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < generationCount; index += workerCount {
				operation := &Operation{
					EpochID: sender.ID(), Type: OperationLeafNode, Leaf: sender.OwnIndex(), Generation: uint32(order[index]),
				}
				if !bytes.Equal(mustSucceed(receiver.deriveOperationSecret(operation, nil)), mustSucceed(sender.deriveOperationSecret(operation, nil))) {
					t.Errorf("secrets of generation %d differ", operation.Generation)
				}
				tablet.keyring.Consume(operation)
				if index%101 == 0 && tablet.keyring.SaveChanges(tablet.saveRecords) != nil {
					t.Error("SaveChanges failed")
				}
			}
		})
	}
	workers.Wait()
	tablet.saveAndReload(t)
	ratchet := tablet.keyring.Current().tree.ratchets[ratchetID{sender.OwnIndex(), OperationLeafNode}]
	if ratchet.nextGeneration != generationCount || len(ratchet.retained) != 0 {
		t.Fatalf("stored ratchet is at generation %d with %d retained secrets", ratchet.nextGeneration, len(ratchet.retained))
	}
}

func TestFailedSaveIsRepeated(t *testing.T) {
	_, phone, _ := createSiblings(t)
	phone.saveAndReload(t)
	droppedID := phone.keyring.Epochs()[0].ID()
	phone.keyring.DropEpoch(droppedID)
	addedID := phone.commitInner(t, InnerChange{}).Epoch.ID()
	errDiskFull := errors.New("disk is full")
	failSave := func([]Record) error { return errDiskFull }
	requireError(t, phone.keyring.SaveChanges(failSave), errDiskFull)
	requireError(t, phone.keyring.SaveChanges(phone.saveRecords), nil)
	requireError(t, phone.keyring.SaveChanges(failSave), nil)
	phone.saveAndReload(t)
	if phone.keyring.FindEpoch(droppedID) != nil || !bytes.Equal(phone.keyring.Current().ID(), addedID) {
		t.Fatal("store does not reflect DropEpoch and AddEpoch")
	}
}

func TestOperationPreconditions(t *testing.T) {
	_, phone, _ := createSiblings(t)
	certified, transferred := phone.keyring.Current(), phone.keyring.Epochs()[0]
	uncertified := mustSucceed(phone.inner.Commit(InnerChange{})).Epoch
	phone.keyring.AddEpoch(uncertified)
	for expected, generation := range map[error]Generation{
		nil:                {certified.ID(), MaxGenerations - 1},
		ErrGenerationLimit: {certified.ID(), MaxGenerations},
		ErrNoCredential:    {uncertified.ID(), 0},
		ErrNotEpochMember:  {transferred.ID(), 0},
		ErrUnknownEpoch:    {[]byte("unknown"), 0},
	} {
		_, err := phone.keyring.CreateGroup(generation, []byte("group"), nil)
		requireError(t, err, expected)
	}
	_, err := phone.keyring.CreateKeyPackages(Generation{certified.ID(), 0},
		KeyPackageOptions{Count: MaxKeyPackagesPerUpload, LastResort: true})
	requireError(t, err, ErrMalformed)
}
