package traffic

// Cause says why bytes are sent to a device.
type Cause uint8

// The causes.
const (
	// CauseOther is responses that concern no group's records, such as KeyPackages.
	CauseOther Cause = iota
	// CauseMessage is new messages, and the responses to sends.
	CauseMessage
	// CauseCommit is new commits and proposals that are neither refreshes nor repairs, and the responses to them.
	CauseCommit
	// CauseRefresh is new commits that replace a leaf, invitations, and the responses that a revocation waits for.
	CauseRefresh
	// CauseRepair is new commits with recovery entries, and the reads that prepare or use those entries.
	CauseRepair
	// CauseCatchUp is the records that a connection gets from its backlog, and all other reads of a group.
	CauseCatchUp
	// CauseCount is the number of causes.
	CauseCount
)

// String returns the label of c in metrics.
func (c Cause) String() string {
	return [CauseCount]string{"other", "message", "commit", "refresh", "repair", "catch_up"}[c]
}
