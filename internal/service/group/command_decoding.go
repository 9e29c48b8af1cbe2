package group

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	fieldCommit = wirefield.FindNumber(&grouppb.Command{}, "commit")
	fieldRecord = wirefield.FindNumber(&grouppb.Commit{}, "record")
	fieldTree   = wirefield.FindNumber(&grouppb.Commit{}, "tree")
	fieldBody   = wirefield.FindNumber(&korvelv1.Record{}, "body")
)

// decodeCommand leaves the body and the tree row of a commit in encoded, since the store copies them anyway.
func (v *View) decodeCommand(encoded []byte) *grouppb.Command {
	command := &grouppb.Command{}
	if err := wirefield.DecodeExcept(command, encoded, func(_ protowire.Number, value []byte) error {
		commit := &grouppb.Commit{}
		command.Body = &grouppb.Command_Commit{Commit: commit}
		return decodeCommit(commit, value)
	}, fieldCommit); err != nil {
		v.recordError(fmt.Errorf("%w: command: %w", ErrUnreadable, err))
	}
	return command
}

func decodeCommit(commit *grouppb.Commit, encoded []byte) error {
	return wirefield.DecodeExcept(commit, encoded, func(number protowire.Number, value []byte) error {
		if number == fieldTree {
			commit.Tree = value
			return nil
		}
		commit.Record = &korvelv1.Record{}
		return wirefield.DecodeExcept(commit.Record, value, func(_ protowire.Number, body []byte) error {
			commit.Record.Body = body
			return nil
		}, fieldBody)
	}, fieldRecord, fieldTree)
}
