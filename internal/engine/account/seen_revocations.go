package account

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxSeenRevocations bounds Account.seen_revocations. A restore loses only the latest revocations.
const maxSeenRevocations = 32

var errLostRevocation = fmt.Errorf("%w, and must recover the account: %w", failure.ErrRevoked, failure.ErrRevocationLost)

// findSeenRevocation returns nil if there is none.
func (a *Account) findSeenRevocation(deviceKey []byte) *storepb.SeenRevocation {
	for _, seen := range a.stored.SeenRevocations {
		if bytes.Equal(seen.DeviceKey, deviceKey) {
			return seen
		}
	}
	return nil
}

func (a *Account) recordSeenRevocation(deviceKey []byte, isReported bool) (needsSave bool) {
	seen := a.findSeenRevocation(deviceKey)
	if seen == nil {
		seen = &storepb.SeenRevocation{DeviceKey: bytes.Clone(deviceKey), Incarnation: korvelv1.GetIncarnation(a.stored.Sequence)}
		kept := a.stored.SeenRevocations[max(0, len(a.stored.SeenRevocations)-maxSeenRevocations+1):]
		a.stored.SeenRevocations = append(kept, seen)
	} else if seen.IsReported || !isReported {
		return false
	}
	seen.IsReported = isReported
	return true
}

// checkSeenRevocations stops the device if a restore has lost a revocation that it has seen. knownCount is the
// device's revocation count before it requested update. A later revocation raises the account's count above that, so
// the device also looks up each revoked sibling once after a restore.
func (a *Account) checkSeenRevocations(ctx context.Context, update *korvelv1.AccountUpdate, knownCount uint64) error {
	incarnation := korvelv1.GetIncarnation(update.GetHeadSequence())
	if incarnation == 0 {
		return nil
	}
	unverified := readLocked(a, func() []*storepb.SeenRevocation {
		return slices.DeleteFunc(slices.Clone(a.stored.SeenRevocations), func(seen *storepb.SeenRevocation) bool {
			return seen.Incarnation >= incarnation
		})
	})
	isLost := update.RevocationCount < knownCount
	if !isLost && len(unverified) > 0 {
		devices, err := a.ListDevices(ctx)
		if err != nil {
			return err
		}
		isLost = slices.ContainsFunc(devices, func(device *korvelv1.Device) bool {
			isSame := func(seen *storepb.SeenRevocation) bool { return bytes.Equal(seen.DeviceKey, device.Key) }
			return device.State == korvelv1.Device_ACTIVE && slices.ContainsFunc(unverified, isSame)
		})
	}
	if isLost {
		a.session.Stop(errLostRevocation)
		return errLostRevocation
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, seen := range unverified {
		seen.Incarnation = incarnation
	}
	return nil
}
