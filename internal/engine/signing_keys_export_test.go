package engine

// DropEarlierEpochs deletes every derivation epoch but the current one.
func (d *Device) DropEarlierEpochs() (droppedCount int, err error) {
	return d.account.DropEarlierEpochs()
}
