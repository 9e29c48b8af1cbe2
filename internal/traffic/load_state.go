package traffic

// LoadState says whether a node's work should move to its peers.
type LoadState int32

// The states.
const (
	LoadNormal LoadState = iota
	// LoadRecovering means that the node leads no shard, keeps its devices and takes no more.
	LoadRecovering
	// LoadShedding means that devices also leave it, gradually, until its queues are as short as its peers'.
	LoadShedding
)
