package servicepb

// MaxCredentialsPerQuery bounds a CredentialQuery, each element of which can need a scan of its account's log.
const MaxCredentialsPerQuery = 256

var (
	// JudgeCredentials is served by account shards.
	JudgeCredentials = NewStub[CredentialQuery, CredentialVerdicts](FirstServiceMethod + 70)
	// GetLeafAudit is served by group shards.
	GetLeafAudit = NewStub[Empty, LeafAudit](FirstServiceMethod + 71)
)
