package rafthost

import (
	"fmt"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// diskFormatVersion is the version that this program writes. It also reads the earlier ones.
const diskFormatVersion = 4

type diskFormat struct {
	Version int          `json:"version"`
	NodeID  shard.NodeID `json:"node_id"`
}

// checkFormatFile refuses the directory of another node or a later version. It
// reports whether the format file is intact and has the current version.
func (s *storage) checkFormatFile() (isCurrent bool, err error) {
	var actual diskFormat
	if found, err := s.config.readMetadata(formatFileName, &actual); !found {
		return false, err
	}
	if actual.Version > diskFormatVersion || actual.NodeID != s.nodeID {
		return false, fmt.Errorf("found format version %d of node %d, expected version 1 to %d of node %d",
			actual.Version, actual.NodeID, diskFormatVersion, s.nodeID)
	}
	return actual.Version == diskFormatVersion, nil
}

// repairFormatFile writes the format file if it is missing, damaged or of an earlier version.
func (s *storage) repairFormatFile() error {
	if isCurrent, err := s.checkFormatFile(); isCurrent || err != nil {
		return err
	}
	return durable.WriteJSON(s.config.DataFS, s.config.getPath(formatFileName), diskFormat{diskFormatVersion, s.nodeID})
}
