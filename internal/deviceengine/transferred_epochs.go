package deviceengine

import "korvel.example/korvel/virtualclient"

// addTransferredEpochs adopts the epochs of transfer that the issuer has certified for this user. The sender may be a
// stolen sibling, and only a genuine credential goes stale, which lets listUnusedEpochs delete its epoch.
func (d *Device) addTransferredEpochs(transfer *virtualclient.Transfer) {
	transfer.DeleteEpochs(func(epoch *virtualclient.Epoch) bool {
		return d.keyring.FindEpoch(epoch.ID()) != nil || !d.isEpochCertified(epoch)
	})
	d.keyring.ApplyTransfer(transfer)
}

func (d *Device) isEpochCertified(epoch *virtualclient.Epoch) bool {
	_, err := d.verifyEpochCredential(epoch, epoch.Credential())
	return err == nil
}
