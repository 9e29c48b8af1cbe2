package engine

// GetBacklogSequences returns the sequence up to which the device has applied or queued a group's log, and
// the head that it knows.
func (d *Device) GetBacklogSequences(id GroupID) (received, head uint64) {
	g := d.findGroup(id)
	return g.getQueuedSequence(), g.getView().Head
}
