package api

import (
	"fmt"

	"korvel.example/korvel/internal/engine/failure"
)

// MissingLeafError reports that user has no leaf in group.
type MissingLeafError struct {
	User  string
	Group GroupID
}

func (e *MissingLeafError) Error() string {
	return fmt.Sprintf("%v: user %q, group %s", failure.ErrNotMember, e.User, e.Group)
}

func (e *MissingLeafError) Unwrap() error { return failure.ErrNotMember }
