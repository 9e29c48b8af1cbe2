package inbox

import "fmt"

// MemberChangeKind says how a commit changed a user's membership. Its values are stored.
type MemberChangeKind uint8

// Package device describes the values.
const (
	MemberAdded MemberChangeKind = iota + 1
	MemberJoinedExternally
	MemberRemoved
	MemberRemovedByService
	MemberReplaced
	MemberResynced
	MemberEvicted
)

var memberChangeKindNames = map[MemberChangeKind]string{
	MemberAdded: "added", MemberJoinedExternally: "joined_externally", MemberRemoved: "removed",
	MemberRemovedByService: "removed_by_service", MemberReplaced: "replaced", MemberResynced: "resynced",
	MemberEvicted: "evicted",
}

// String returns the kind's name in snake case.
func (k MemberChangeKind) String() string { return memberChangeKindNames[k] }

// MarshalText implements encoding.TextMarshaler.
func (k MemberChangeKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// MemberChange is the effect of one commit on one user.
type MemberChange struct {
	User string           `json:"user"`
	Kind MemberChangeKind `json:"kind"`
}

// String returns the kind and the quoted user.
func (c MemberChange) String() string { return fmt.Sprintf("%s %q", c.Kind, c.User) }
