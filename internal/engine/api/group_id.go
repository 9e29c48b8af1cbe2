package api

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// GroupID identifies a group.
type GroupID [korvelv1.GroupIDBytes]byte

// NewGroupID returns a random GroupID.
func NewGroupID() (id GroupID) {
	rand.Read(id[:])
	return id
}

// ParseGroupID decodes the result of GroupID.String.
func ParseGroupID(text string) (GroupID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != korvelv1.GroupIDBytes {
		return GroupID{}, fmt.Errorf("%w: group ID %q is not %d hexadecimal digits",
			failure.ErrInvalidArgument, text, 2*korvelv1.GroupIDBytes)
	}
	return GroupID(decoded), nil
}

// String returns id in hexadecimal.
func (id GroupID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id GroupID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *GroupID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseGroupID(string(text))
	return err
}

// CheckContext refuses the context of another group.
func CheckContext(id GroupID, groupContext *mls.GroupContext) error {
	if !bytes.Equal(groupContext.GroupID, id[:]) {
		return fmt.Errorf("%w: group_id is %x, expected %s", mls.ErrWrongGroup, groupContext.GroupID, id)
	}
	return nil
}
