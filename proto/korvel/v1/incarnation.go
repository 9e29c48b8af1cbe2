package korvelv1

// incarnationShift leaves each incarnation about 69 billion values of a counter.
const incarnationShift = 36

// GetIncarnation returns the incarnation in the high bits of a sequence, a membership version, a revocation count or a
// credential epoch. It is zero until the first restore, and each restore raises it.
func GetIncarnation(counter uint64) uint64 { return counter >> incarnationShift }

// ComputeIncarnationStart returns the lowest value of a counter in incarnation.
func ComputeIncarnationStart(incarnation uint64) uint64 { return incarnation << incarnationShift }

// MaxSkippedUsers bounds LeaseRepairRequest.SkippedUsers.
const MaxSkippedUsers = 64

// MaxSeenRemovals bounds LeaseRepairRequest.SeenRemovals.
const MaxSeenRemovals = 1024
