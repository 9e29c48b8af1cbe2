package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func (s *deviceSession) newSafetyNumberCommand() *cobra.Command {
	return s.newCommand("safety-number [USER]", "Print a user's safety number, by default the own one, and report its later changes",
		cobra.MaximumNArgs(1), s.withDevice(s.printSafetyNumber))
}

func (s *deviceSession) printSafetyNumber(ctx context.Context, arguments []string) error {
	user := s.device.User()
	if len(arguments) > 0 {
		user = arguments[0]
	}
	if err := s.device.Sync(ctx); err != nil {
		return err
	}
	number, err := s.device.GetSafetyNumber(ctx, user)
	if err != nil {
		return err
	}
	fields := []any{"user", user, "safety_number", number.Digits}
	if count := len(number.MismatchedGroups); count > 0 {
		fmt.Fprintf(s.errorOutput, "The user's leaf has another number in the %d listed groups.\n", count)
		fields = append(fields, "mismatched_groups", number.MismatchedGroups)
	}
	return s.printRecord(fields...)
}
