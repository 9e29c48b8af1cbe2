package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/servicepb"
)

func newQuotaCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "quota USER", Short: "Show or change a user's daily quotas, with the operator's certificate", Args: cobra.ExactArgs(1),
		Example: "  korvel quota provisioning@example.com --memberships-per-day 5000000",
	}
	flags := command.Flags()
	configPath := flags.String("config", "/etc/korvel/node.toml", "configuration `file` of the operator or of a data node")
	bytesPerDay := flags.Uint64("bytes-per-day", 0, "new quota of bytes sent; 0 selects the cluster's default")
	membershipsPerDay := flags.Uint64("memberships-per-day", 0, "new quota of memberships created; 0 selects the cluster's default")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		request := &servicepb.SetQuotaRequest{}
		if flags.Changed("bytes-per-day") {
			request.BytesPerDay = bytesPerDay
		}
		if flags.Changed("memberships-per-day") {
			request.MembershipsPerDay = membershipsPerDay
		}
		return node.RunAsOperator(command.Context(), *configPath, func(client *cluster.Node) (err error) {
			router := client.Router()
			request.User, err = accountservice.ResolveUserID(command.Context(), router, arguments[0])
			if err != nil {
				return err
			}
			id := servicepb.LocateAccount(router.Layout(), request.User)
			status, err := servicepb.SetQuota.Call(command.Context(), router, id, request)
			if err != nil {
				return err
			} else if status.Error != nil {
				return errors.New(status.Error.Message)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "bytes: %d a day, %d available\nmemberships: %d a day, %d available\n",
				status.Limit.BytesPerDay, status.Available.BytesPerDay, status.Limit.MembershipsPerDay, status.Available.MembershipsPerDay)
			return err
		})
	}
	return command
}

func addLoadTestFlag(command *cobra.Command, isLoadTest *bool) {
	command.Flags().BoolVar(isLoadTest, "load-test-quotas", false, "raise every user's quotas, so that few users can generate a large load")
}
