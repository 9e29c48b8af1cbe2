package engine

// DropEarlierEpochs deletes every derivation epoch but the current one, as maintenance does once no leaf needs them.
func (d *Device) DropEarlierEpochs() (droppedCount int, err error) {
	err = d.account.update(func() error {
		for _, epoch := range d.keyring.Epochs() {
			if epoch != d.keyring.Current() {
				d.account.dropEpochs([][]byte{epoch.ID()})
				droppedCount++
			}
		}
		return nil
	})
	return droppedCount, err
}
