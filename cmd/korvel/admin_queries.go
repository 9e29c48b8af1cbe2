package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/service/admin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (s *adminSession) newLoginCommand() *cobra.Command {
	return s.newSubcommand("login", "Sign in and print a token for "+adminTokenVariable, cobra.NoArgs,
		func(ctx context.Context, _ []string) error {
			if _, err := s.client.GetClusterHealth(ctx, &korvelv1.GetClusterHealthRequest{}); err != nil {
				return err
			}
			if s.useJSON {
				return s.printJSON(map[string]string{"token": s.token})
			}
			return s.printTable([][]any{{s.token}})
		})
}

func checkListArguments(limit *uint32) cobra.PositionalArgs {
	return cobra.MatchAll(cobra.MaximumNArgs(1), func(*cobra.Command, []string) error {
		if *limit == 0 {
			return errors.New("--limit is 0, expected at least 1")
		}
		return nil
	})
}

// describeHolder returns "" if the ID user is the account's present name.
func describeHolder(user, name string, isNameReassigned bool) string {
	if isNameReassigned {
		return "former holder of " + name
	} else if name != user {
		return "signs in as " + name
	}
	return ""
}

func formatNamedDevice(name string, key []byte) string {
	return strings.TrimSpace(name + " " + abbreviateDeviceKey(key))
}

func (s *adminSession) newUsersCommand() *cobra.Command {
	request := &korvelv1.FindUsersRequest{}
	command := s.newSubcommand("users [PREFIX]", "List the users whose names have a word that starts with PREFIX",
		checkListArguments(&request.Limit), func(ctx context.Context, arguments []string) error {
			request.Prefix = strings.Join(arguments, "")
			response, err := s.client.FindUsers(ctx, request)
			if err != nil {
				return err
			}
			var rows [][]any
			for _, match := range response.Matches {
				row := []any{match.User}
				if note := describeHolder(match.User, match.Name, match.IsNameReassigned); note != "" {
					row = append(row, note)
				}
				rows = append(rows, row)
			}
			if len(rows) == int(request.Limit) {
				fmt.Fprintf(s.errorOutput, "The list stops at --limit %d.\n", request.Limit)
			} else if len(rows) == 0 && request.Prefix != "" && !request.IncludesSubstrings {
				fmt.Fprintln(s.errorOutput, "No user matches. --substring also searches inside the words of a name.")
			} else if len(rows) == 0 {
				fmt.Fprintln(s.errorOutput, "No user matches.")
			}
			return s.printResult(response, rows)
		})
	command.Flags().BoolVar(&request.IncludesSubstrings, "substring", false, "also match PREFIX inside a word")
	command.Flags().BoolVar(&request.PendingOnly, "pending", false, "only users with a revocation that is not done")
	command.Flags().Uint32Var(&request.Limit, "limit", admin.MaxPageSize, "maximum number of users")
	return command
}

func (s *adminSession) newDevicesCommand() *cobra.Command {
	return s.newSubcommand("devices USER", "List a user's devices", cobra.ExactArgs(1),
		func(ctx context.Context, arguments []string) error {
			summary, err := s.client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: arguments[0]})
			if err != nil {
				return err
			}
			return s.printAccount(summary)
		})
}

func (s *adminSession) printAccount(summary *korvelv1.AccountSummary) error {
	rows := [][]any{{"ID", "NAME", "STATE", "ADDED", "LAST SEEN", "APPROVED BY"}}
	for _, device := range summary.Devices {
		lastSeen := formatUnixMilliseconds(device.LastSeenUnixMs)
		if device.Connected {
			lastSeen = "now"
		}
		rows = append(rows, append([]any{
			abbreviateDeviceKey(device.Key), device.Name, formatEnumValue(device.State),
			formatUnixMilliseconds(device.CreatedUnixMs), lastSeen, cmp.Or(abbreviateDeviceKey(device.ApprovedBy), "-"),
		}, describeErasure(device.Erasure)...))
	}
	if summary.IsNameReassigned {
		rows = append(rows, []any{fmt.Sprintf("Former holder: %q now belongs to another person.", summary.Name)})
	} else if summary.Name != summary.User {
		rows = append(rows, []any{fmt.Sprintf("The account %q belongs to %q.", summary.User, summary.Name)})
	}
	if end := summary.RecoveryHoldEndUnixMs; end > 0 {
		rows = append(rows, []any{fmt.Sprintf("A recovery needs approval until %s.", formatUnixMilliseconds(end))})
	}
	if summary.Deactivated {
		rows = append(rows, []any{fmt.Sprintf("The account is deactivated. Groups that have yet to remove it: %d.", summary.GroupCount)})
	}
	return s.printResult(summary, rows)
}

func (s *adminSession) newDeactivateCommand() *cobra.Command {
	var isConfirmed bool
	checkConfirmation := func(*cobra.Command, []string) error {
		if !isConfirmed {
			return errors.New("deactivation cannot be undone and needs --yes")
		}
		return nil
	}
	command := s.newSubcommand("deactivate USER", "Permanently revoke all of a user's devices and remove the user from every group",
		cobra.MatchAll(cobra.ExactArgs(1), checkConfirmation), func(ctx context.Context, arguments []string) error {
			summary, err := s.client.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: arguments[0]})
			if err != nil {
				return err
			}
			return s.printAccount(summary)
		})
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the deactivation")
	return command
}

func (s *adminSession) newAuditCommand() *cobra.Command {
	var limit uint32
	command := s.newSubcommand("audit [USER]", "Print the audit log, newest first", checkListArguments(&limit),
		func(ctx context.Context, arguments []string) error {
			log, err := s.readAuditLog(ctx, strings.Join(arguments, ""), limit)
			if err != nil {
				return err
			}
			rows := [][]any{{"TIME", "USER", "ACTION", "DEVICE", "BY"}}
			for _, entry := range log.Entries {
				actor := "service"
				if entry.Administrator != "" {
					actor = "administrator " + entry.Administrator
				} else if len(entry.ActorDeviceKey) > 0 {
					actor = "device " + formatNamedDevice(entry.ActorDeviceName, entry.ActorDeviceKey)
				}
				if entry.JobId != "" {
					actor += ", job " + entry.JobId
				}
				if entry.ForeignUser != "" && entry.Administrator == "" {
					actor = fmt.Sprintf("user %s of %s", entry.ForeignUser, entry.ForeignOrganization)
				} else if entry.ForeignUser != "" {
					actor += fmt.Sprintf(" of %s, for user %s", entry.ForeignOrganization, entry.ForeignUser)
				}
				action := formatEnumValue(entry.Action)
				if userCount := entry.RemovedUserCount + entry.ReinstatedUserCount; userCount > 0 {
					action += fmt.Sprintf(": %d in group %x", userCount, entry.GroupId)
				}
				if len(entry.AffectedUsers) > 0 {
					action += " (" + strings.Join(entry.AffectedUsers, ", ") + ")"
				}
				user := entry.User
				if note := describeHolder(user, entry.UserName, entry.IsNameReassigned); note != "" {
					user += " (" + note + ")"
				}
				rows = append(rows, []any{
					formatUnixMilliseconds(entry.UnixMs), user, action, formatNamedDevice(entry.DeviceName, entry.DeviceKey), actor,
				})
			}
			return s.printResult(log, rows)
		})
	command.Flags().Uint32Var(&limit, "limit", 100, "maximum number of entries")
	return command
}

func (s *adminSession) readAuditLog(ctx context.Context, user string, limit uint32) (*korvelv1.ReadAuditLogResponse, error) {
	log, request := &korvelv1.ReadAuditLogResponse{}, &korvelv1.ReadAuditLogRequest{User: user}
	for ; limit > 0; limit -= request.Limit {
		request.Limit = min(limit, admin.MaxPageSize)
		page, err := s.client.ReadAuditLog(ctx, request)
		if err != nil {
			return nil, err
		}
		if log.Entries = append(log.Entries, page.Entries...); len(page.Entries) < int(request.Limit) {
			break
		}
		request.BeforeCursor = page.Entries[len(page.Entries)-1].Cursor
	}
	return log, nil
}

func (s *adminSession) newHealthCommand() *cobra.Command {
	return s.newSubcommand("health", "Show the nodes and the shards that need attention", cobra.NoArgs,
		func(ctx context.Context, _ []string) error {
			health, err := s.client.GetClusterHealth(ctx, &korvelv1.GetClusterHealthRequest{})
			if err != nil {
				return err
			}
			rows, healthyCount := [][]any{{"NODE", "ADDRESS", "ZONE", "LIVENESS", "DRAINING", "REPLICAS", "LEADERS", "VERSION"}}, 0
			for _, node := range health.Nodes {
				rows = append(rows, []any{
					node.Id, node.Address, cmp.Or(node.Zone, "-"), node.Liveness, node.Draining, node.ReplicaCount, node.LeaderCount,
					cmp.Or(node.Version, "-"),
				})
			}
			for _, shard := range health.Shards {
				if shard.WaitReason == "" {
					healthyCount++
				} else {
					rows = append(rows, []any{
						fmt.Sprintf("shard %s, leader %d, replicas %d: %s", shard.Id, shard.Leader, shard.Replicas, shard.WaitReason),
					})
				}
			}
			rows = append(rows, []any{fmt.Sprintf("%d of %d shards are healthy.", healthyCount, len(health.Shards))})
			if err := s.printResult(health, rows); err != nil || health.Healthy {
				return err
			}
			return newAdminError(adminExitIncomplete, "the cluster is degraded")
		})
}
