package engine_test

import (
	"sync"
	"testing"

	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// P3: the laptop has approved the accomplice, and both are revoked. Their ratchets are tried on every sealed epoch that
// the phone sends, whichever device it names and whether or not the service accepts it.
func TestRevokedRatchetsOpenNoLaterSealedEpoch(t *testing.T) {
	const ratchetStepCount, innerEpochCount = 8, 12
	h := newHarness(t)
	p := h.startProxy()
	phone := h.enrolUser(p.configureDevice)
	laptop, tablet := h.linkDevice(phone), h.linkDevice(phone)
	accomplice := h.linkDevice(laptop)
	laptopState, accompliceState := h.readStoredAccount(h.createStoreBackup(laptop)), h.readStoredAccount(h.createStoreBackup(accomplice))
	laptop.Disconnect()
	accomplice.Disconnect()
	tablet.Disconnect()
	h.requireNoError(phone.Sync(h.ctx))

	var mutex sync.Mutex
	var sealedEpochs []*korvelv1.SealedEpoch
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		sealedEpochs = append(sealedEpochs, request.GetRevoke().GetInnerCommit().CloneVT().GetSealedEpochs()...)
		sealedEpochs = append(sealedEpochs, request.GetInnerCommit().CloneVT().GetSealedEpochs()...)
	}))
	opensAnyEpoch := func(stolen *storepb.Account) bool {
		secret := virtualclient.CatchUpSecret(stolen.CatchUpSecret)
		for range ratchetStepCount {
			for _, sealed := range sealedEpochs {
				for innerEpoch := range uint64(innerEpochCount) {
					if _, err := virtualclient.OpenSealedEpoch(secret.DeriveKey(), sealed.Ciphertext, nil, innerEpoch); err == nil {
						return true
					}
				}
			}
			secret = secret.Advance(1)
		}
		return false
	}
	checkPhase := func(phase string, isLaptopActive, isAccompliceActive bool) {
		h.requireNoError(phone.StartDerivationEpoch(h.ctx))
		mutex.Lock()
		defer mutex.Unlock()
		if len(sealedEpochs) == 0 {
			t.Errorf("%s: the phone has sent no sealed epoch", phase)
		}
		if isOpened := opensAnyEpoch(laptopState); isOpened != isLaptopActive {
			t.Errorf("%s: the laptop opens an epoch: %t, expected %t", phase, isOpened, isLaptopActive)
		}
		if isOpened := opensAnyEpoch(accompliceState); isOpened != isAccompliceActive {
			t.Errorf("%s: the accomplice opens an epoch: %t, expected %t", phase, isOpened, isAccompliceActive)
		}
		sealedEpochs = nil
	}
	checkPhase("before the revocations", true, true)
	h.revokeDevice(phone, laptop)
	checkPhase("after the first revocation", false, true)
	h.revokeDevice(phone, accomplice)
	checkPhase("after the second revocation", false, false)
}
