package shard

// Version numbers the formats and rules of the replicated state: log entries, what Apply writes for them,
// ledger entries and the data directory. A leader stamps each entry with the cluster's version, and
// every later program applies that entry as the stamp's release did.
type Version uint8

// The versions, each with the release that introduced it.
const (
	Version2 Version = 2 // 0.2.0. Its entries, and those of 0.1.0, have no stamp.
	Version3 Version = 3 // 0.3.0
	Version4 Version = 4 // 0.4.0

	// LatestVersion is the highest version that this program applies.
	LatestVersion = Version4
)

// WithCommandVersion returns store with another result of GetCommandVersion, for the replay of an earlier command.
func WithCommandVersion(store Store, version Version) Store { return versionedStore{store, version} }

type versionedStore struct {
	Store
	version Version
}

func (s versionedStore) GetCommandVersion() Version { return s.version }
