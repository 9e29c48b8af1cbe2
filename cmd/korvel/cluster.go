package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/operator/deployment"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Create and rotate a cluster's configuration, certificates and keys",
		Long:  "Create and rotate a cluster's configuration, certificates and keys. These commands only write files in DIRECTORY.",
		Args:  cobra.NoArgs,
		RunE:  printHelp,
	}
	command.AddCommand(
		newClusterCreateCommand(),
		newAddNodeCommand(),
		newRemoveNodeCommand(),
		newSetInitialMembersCommand(),
		newClusterUpgradeCommand(),
		newRotateCommand("renew-certificates", "Issue a new certificate for every node", nil),
		newRotateCommand("rotate-authority", "Issue every node's certificate from the next certificate authority",
			pki.Directory.RotateAuthority),
		newRotateCommand("rotate-issuer-key", "Sign credentials with the next issuer key", pki.Directory.RotateIssuer),
	)
	return command
}

func newClusterCreateCommand() *cobra.Command {
	template := node.Config{DataDirectory: "/var/lib/korvel", RuntimeDirectory: "/run/korvel"}
	var isLoadTest bool
	var archiveLocation string
	command := &cobra.Command{
		Use:   "create DIRECTORY HOST[:PORT][@ZONE]...",
		Short: "Write the secrets of a new cluster and the files of its nodes",
		Example: "  korvel cluster create prod a.example.com@1 b.example.com@2 c.example.com@3 " +
			"--archive https://s3.example.com/korvel --issuer-url https://id.example.com --client-id korvel",
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			var hosts []deployment.Host
			for _, argument := range arguments[1:] {
				host, err := deployment.ParseHost(argument)
				if err != nil {
					return err
				}
				hosts = append(hosts, host)
			}
			var err error
			if template.Archive, err = parseArchiveLocation(archiveLocation); err != nil {
				return err
			}
			if isLoadTest {
				template.Quotas = node.LoadTestQuotas
			}
			if template.SignIn.AllowDevelopmentIssuer {
				template.SignIn.OrganizationClaim = signin.DevelopmentOrganizationClaim
				template.SignIn.Organization = korvelv1.DefaultOrganization
			}
			directory := deployment.Directory(arguments[0])
			if err := directory.Create(hosts, template); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Install each %s as /etc/korvel on its host. Back up %s.\n",
				filepath.Join(arguments[0], "node-N"), directory.GetSecrets())
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&template.SignIn.IssuerURL, "issuer-url", "", "`URL` of the OIDC provider (required)")
	flags.StringVar(&template.SignIn.ClientID, "client-id", "", "OIDC client ID (required)")
	flags.StringVar(&template.SignIn.UserClaim, "user-claim", "",
		`claim that holds the user's name: "sub" (default), or "preferred_username" for Keycloak and Entra ID`)
	flags.StringVar(&template.SignIn.AdministratorValue, "administrator-group",
		"", "value of the groups claim that makes a user an administrator")
	flags.StringSliceVar(&template.SignIn.RequiredACR, "required-acr", nil,
		`authentication levels that need a second factor, or "any" to accept every sign-in (required)`)
	flags.StringVar(&template.SignIn.ACRClaim, "acr-claim", "", `claim that holds the level: "acr" (default), or "acrs" for Entra ID`)
	flags.BoolVar(&template.SignIn.AllowDevelopmentIssuer, "allow-development-issuer", false,
		"for load tests only: accept tokens of the development issuer, which checks no password")
	addLoadTestFlag(command, &isLoadTest)
	flags.StringVar(&archiveLocation, "archive", "", archiveUsage)
	flags.IntVar(&template.Cluster.AccountShards, "account-shards", 0, "number of account shards, which cannot change (default 8)")
	flags.IntVar(&template.Cluster.GroupShards, "group-shards", 0, "number of group shards, which cannot change (default 16)")
	flags.IntVar(&template.Cluster.ReplicationFactor, "replication-factor", 0, "replicas of each shard (default 3)")
	return command
}

func newAddNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add-node DIRECTORY HOST[:PORT][@ZONE]", Short: "Write the files of one more node", Args: cobra.ExactArgs(2),
	}
	gatewayOnly := command.Flags().Bool("gateway-only", false, "serve devices but store no data")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		host, err := deployment.ParseHost(arguments[1])
		if err != nil {
			return err
		}
		directory := deployment.Directory(arguments[0])
		id, err := directory.AddNode(host, *gatewayOnly)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Install %s as /etc/korvel on the host. The node joins when it starts.\n",
				filepath.Dir(directory.GetConfigPath(id)))
		}
		return err
	}
	return command
}

func newRotateCommand(name, description string, rotate func(pki.Directory) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " DIRECTORY", Short: description, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			err := deployment.Directory(arguments[0]).RenewSecrets(rotate)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(),
					"Install each node's *.pem files and send it SIGHUP. Finish on all nodes before the next rotation.")
			}
			return err
		},
	}
}
