package main

import (
	"context"

	"github.com/spf13/cobra"
)

func (s *deviceSession) newSummariesCommand() *cobra.Command {
	return s.newCommand("summaries", "List the groups with up to five members each, without waiting for the network", cobra.NoArgs,
		s.withDevice(s.listGroupSummaries))
}

func (s *deviceSession) listGroupSummaries(context.Context, []string) error {
	summaries, err := s.device.ListGroupSummaries()
	if err != nil {
		return err
	}
	for _, summary := range summaries {
		err := s.printRecord("group", summary.ID, "member_count", summary.MemberCount, "some_members", summary.SomeMembers)
		if err != nil {
			return err
		}
	}
	return nil
}
