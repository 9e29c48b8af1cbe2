package account

import (
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
)

// legacyFormatVersion is the FormatVersion of release 0.2.0.
const legacyFormatVersion = 2

// getWrittenFormatVersion returns the FormatVersion of the release that has proposed the command.
func (t *transaction) getWrittenFormatVersion() uint32 {
	if t.store.GetCommandVersion() < shard.Version3 {
		return legacyFormatVersion
	}
	return FormatVersion
}

// isListedAsPending reports whether account has a row in tablePending. Release 0.2.0 listed no deactivation.
func (t *transaction) isListedAsPending(account *accountpb.Account) bool {
	if t.store.GetCommandVersion() < shard.Version3 {
		return hasPendingRevocation(account)
	}
	return IsPending(account)
}

// selectReplayStore gives a command from the ledger the rules under which it was first applied. With other rules it
// could be refused, and the replay would then revoke all devices of its user.
func selectReplayStore(store shard.Store, command *accountpb.Command) shard.Store {
	if command.FormatVersion <= legacyFormatVersion {
		return shard.WithCommandVersion(store, shard.Version2)
	}
	return store
}
