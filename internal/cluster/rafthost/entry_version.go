package rafthost

import (
	"bytes"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// entryHeader and a shard.Version start the data of an entry. The header is an overlong varint, with which
// no entry of shard.Version2 starts.
const entryHeader = "\x80\x00"

// highestStampKey is the row of the highest stamp that a shard has applied. It is absent up to shard.Version4.
var highestStampKey = []byte{shard.ReservedPrefix, 'V'}

// errOutdatedProgram stops a node that has logged entries of a later version before it has learnt of the finalization.
var errOutdatedProgram = errors.New("start a later release on this data directory, which is intact")

// cutEntryVersion splits the data of an entry into its encoded commands and its stamp.
func cutEntryVersion(data []byte) (commands []byte, version shard.Version) {
	if stamped, hasHeader := bytes.CutPrefix(data, []byte(entryHeader)); hasHeader && len(stamped) > 0 {
		return stamped[1:], shard.Version(stamped[0])
	}
	return data, shard.Version2
}

// SetClusterVersion sets the lowest stamp of the entries that this node proposes.
func (h *Host) SetClusterVersion(version shard.Version) { h.clusterVersion.Store(uint32(version)) }

// selectStamp never returns less than for an earlier entry of the shard, although this node may
// learn of a higher cluster version later than the previous leader did.
func (r *replica) selectStamp() shard.Version {
	return shard.Version(max(r.host.clusterVersion.Load(), r.highestStamp.Load()))
}

// applyStamp precedes the commands of each entry, and the empty entry with which a term starts.
func (r *replica) applyStamp(stamp shard.Version) error {
	store, highest := r.applier.store, shard.Version4
	if stored, found := store.Get(highestStampKey); found {
		highest = shard.Version(stored[0])
	}
	if required := max(stamp, highest); required > r.host.config.MaxVersion {
		return fmt.Errorf("entry %d of shard %s needs cluster version %d, but this program supports at most %d; %w",
			r.applier.state.Applied.Index, r.id, required, r.host.config.MaxVersion, errOutdatedProgram)
	}
	if stamp > highest {
		store.Set(highestStampKey, []byte{byte(stamp)})
	}
	store.commandVersion = stamp
	r.highestStamp.Store(uint32(max(stamp, highest)))
	return nil
}

// NeedsConversion reports whether opening the data directory would make it unusable for the release that wrote it.
func NeedsConversion(config HostConfig) bool {
	var actual diskFormat
	found, _ := durable.ReadJSON(config.DataFS, config.getPath(formatFileName), &actual) // OpenHost handles an error.
	return found && actual.Version < diskFormatVersion
}
