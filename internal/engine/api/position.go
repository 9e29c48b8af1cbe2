package api

// Position locates an accepted record in its group's log.
type Position struct {
	// Epoch is the epoch in which the record was sent.
	Sequence, Epoch uint64
}
