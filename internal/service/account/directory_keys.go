package account

import (
	"bytes"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
)

// A directory key is a folded name or a subject digest. The shard to which it hashes records each other shard whose
// index may have it, so a lookup can skip an unavailable shard without that record. No record is ever deleted.
// See journal/directory-keys.md.

func buildNameKey(name string) []byte {
	return bytes.TrimSuffix(buildNamePrefix(name)[1:], []byte(termEnd))
}

// ListRequestKeys returns the directory keys that request looks up.
func ListRequestKeys(request *servicepb.LookupRequest) [][]byte {
	return append([][]byte{buildNameKey(request.Name)}, request.SubjectDigests...)
}

// ListAccountKeys returns the directory keys of the account user with binding.
func ListAccountKeys(user string, binding *servicepb.Binding) [][]byte {
	keys := slices.CompactFunc([][]byte{buildNameKey(user), buildNameKey(binding.Name)}, bytes.Equal)
	if len(binding.SubjectDigest) > 0 {
		keys = append(keys, binding.SubjectDigest)
	}
	return keys
}

// ListShardKeys returns the directory keys of all the shard's accounts. It requires ShardState.IsIndexed.
func ListShardKeys(reader shard.Reader) (keys [][]byte) {
	for index, separator := range map[table]string{tableName: termEnd, tableSubject: ""} {
		reader.Scan(index.buildKey(nil), (index + 1).buildKey(nil), func(key, user []byte) bool {
			keys = append(keys, bytes.Clone(key[1:len(key)-len(user)-len(separator)]))
			return true
		})
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

func buildDirectoryRowKey(sourceIndex uint32, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32(tableDirectoryKey.buildKey(nil), sourceIndex), key...)
}

func buildDirectoryMarkKey(sourceIndex uint32) []byte {
	return binary.BigEndian.AppendUint32(tableDirectoryMark.buildKey(nil), sourceIndex)
}

// SelectMissingKeys returns the keys of request that the shard has no record of. IsComplete reports whether it has had
// a complete copy from the source since its own latest rollback, which may have lost records.
func SelectMissingKeys(reader shard.Reader, request *servicepb.DirectoryKeys) (*servicepb.DirectoryKeys, error) {
	mark, isMarked := reader.Get(buildDirectoryMarkKey(request.SourceIndex))
	missing := &servicepb.DirectoryKeys{SourceIndex: request.SourceIndex}
	missing.IsComplete = isMarked && binary.BigEndian.Uint64(mark) >= GetShardState(reader).RollbackIncarnation
	for _, key := range request.Keys {
		if _, found := reader.Get(buildDirectoryRowKey(request.SourceIndex, key)); !found {
			missing.Keys = append(missing.Keys, key)
		}
	}
	return missing, nil
}

func (t *transaction) saveDirectoryKeys(request *servicepb.DirectoryKeys) {
	for _, key := range request.Keys {
		t.store.Set(buildDirectoryRowKey(request.SourceIndex, key), nil)
	}
	if request.IsComplete {
		t.store.Set(buildDirectoryMarkKey(request.SourceIndex), encodeUint64(request.Incarnation))
	}
}
