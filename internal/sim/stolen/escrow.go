package stolen

import (
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/escrow"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ReadDeposits gives the device the message keys that senders deposited for a group's evicted users. It
// tries its device key on every wrapped key, while Config.SearchTrialCount lasts. Call it before
// ReadGroupLog, which counts each message of an opened epoch as decrypted.
func (d *Device) ReadDeposits(id engine.GroupID, deposits []*korvelv1.DepositEscrowRequest) {
	group := d.getGroup(id)
	for _, deposit := range deposits {
		if d.depositTrialCount.Load() > d.config.SearchTrialCount {
			return
		}
		d.depositTrialCount.Add(int64(len(deposit.WrappedKeys)))
		for _, wrappedKey := range deposit.WrappedKeys {
			part := &korvelv1.GetEscrowResponse{MessageKeys: deposit.MessageKeys, WrappedKey: wrappedKey}
			if _, err := escrow.DecryptDeposit(id[:], deposit.Epoch, d.config.Secrets.DeviceKey, part); err == nil {
				group.depositedEpochs = append(group.depositedEpochs, deposit.Epoch)
			}
		}
	}
}
