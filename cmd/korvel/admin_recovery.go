package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/service/admin/devicelist"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (s *adminSession) newApproveRecoveryCommand() *cobra.Command {
	const description = "Let the new device that shows CODE recover the account; verify who is asking first"
	list := &listFile{valueColumn: devicelist.CodeColumn}
	command := s.newSubcommand("approve-recovery {USER CODE | --file FILE}", description, list.checkArguments,
		func(ctx context.Context, arguments []string) error {
			if list.path != "" {
				return s.approveList(ctx, list)
			}
			request := &korvelv1.ApproveAccountRecoveryRequest{
				User: arguments[0], RecoveryCode: arguments[1], RequestedUnixMs: time.Now().UnixMilli(),
			}
			summary, err := s.client.ApproveRecovery(ctx, request)
			if err != nil {
				return err
			}
			message := fmt.Sprintf("Approved. User %q must sign in again on that device within an hour.", summary.User)
			return s.printResult(summary, [][]any{{message}})
		})
	command.Flags().StringVar(&list.path, "file", "", "CSV file with one user and code per line; only for users who have no active device")
	command.Flags().StringVar(&s.operatorConfigPath, "operator-config", "",
		"authenticate with the certificate of this operator.toml; only for an account whose organization a restore has lost")
	return command
}

func (s *adminSession) approveList(ctx context.Context, list *listFile) error {
	response, err := s.client.ApproveRecoveries(ctx, &korvelv1.ApproveRecoveriesRequest{Rows: list.Rows})
	if err != nil {
		return err
	}
	rows, rowCounts := [][]any{{"LINE", "USER", "STATE"}}, map[string]int{}
	var failures []error
	for index, result := range response.Results {
		user, state := list.Rows[index].User, "approved"
		if result.Error != nil {
			state, failures = "failed", append(failures, fmt.Errorf("line %d, user %q: %w", list.Lines[index], user, convertRowError(result.Error)))
		} else if result.IsRecovered {
			state = "recovered"
		}
		rowCounts[state]++
		rows = append(rows, []any{list.Lines[index], user, state})
	}
	err = s.printResult(response, rows)
	fmt.Fprintf(s.errorOutput, "Rows: %d approved, %d recovered already, %d failed. Approved users must sign in again within an hour.\n",
		rowCounts["approved"], rowCounts["recovered"], rowCounts["failed"])
	return cmp.Or(err, joinFailures(failures))
}
