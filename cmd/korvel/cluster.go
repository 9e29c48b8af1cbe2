package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/cluster"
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
		Long:  "Create and rotate a cluster's configuration, certificates and keys. Only install, --install and the commands for issuer keys contact a host.",
		Args:  cobra.NoArgs,
		RunE:  printHelp,
	}
	command.AddCommand(
		newClusterCreateCommand(),
		newClusterInstallCommand(),
		newKubernetesCommand(),
		newAddNodeCommand(),
		newRemoveNodeCommand(),
		newSetAddressCommand(),
		newSetInitialMembersCommand(),
		newClusterUpgradeCommand(),
		newRotateCommand("renew-certificates", "Issue a new certificate for every node", nil),
		newRotateCommand("rotate-authority", "Issue every node's certificate from the next certificate authority",
			pki.Directory.RotateAuthority),
		newRotateIssuerCommand(),
		newDistrustIssuersCommand(),
	)
	return command
}

func newClusterCreateCommand() *cobra.Command {
	template := node.Config{DataDirectory: "/var/lib/korvel", RuntimeDirectory: "/run/korvel"}
	var isLoadTest bool
	var archiveLocation, provider string
	var userCount int
	var allowsZoneMajority bool
	command := &cobra.Command{
		Use:   "create DIRECTORY HOST[:PORT][@ZONE]...",
		Short: "Write the secrets of a new cluster and the files of its nodes",
		Example: "  korvel cluster create prod a.example.com@1 b.example.com@2 c.example.com@3 " +
			"--archive https://s3.example.com/korvel --issuer-url https://id.example.com --client-id korvel",
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			var hosts []deployment.Host
			var zones []string
			for _, argument := range arguments[1:] {
				host, err := deployment.ParseHost(argument)
				if err != nil {
					return err
				}
				hosts, zones = append(hosts, host), append(zones, host.Zone)
			}
			err := cluster.CheckInitialZones(zones, template.Cluster.ReplicationFactor)
			if err != nil && !allowsZoneMajority {
				return fmt.Errorf("%w; use three or more zones of equal size, or pass --allow-zone-majority", err)
			}
			if template.Archive, err = parseArchiveLocation(archiveLocation); err != nil {
				return err
			}
			accountShardCount, groupShardCount, err := deployment.ComputeShardCounts(userCount)
			if err != nil {
				return fmt.Errorf("--users: %w", err)
			} else if command.Flags().Changed("users") {
				template.Cluster.AccountShards, template.Cluster.GroupShards = accountShardCount, groupShardCount
			}
			if provider == "keycloak" {
				err = deployment.ApplyKeycloakDefaults(&template.SignIn)
			} else if provider != "" {
				err = fmt.Errorf(`--provider is %q, expected "keycloak" or none`, provider)
			}
			if err != nil {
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
			fmt.Fprintf(command.OutOrStdout(), "Install each %s as /etc/korvel on its host, as \"korvel cluster install\" does. Back up %s.\n",
				filepath.Join(arguments[0], "node-N"), directory)
			if provider == "" {
				return nil
			}
			realmPath, err := directory.WriteKeycloakRealm(hosts, template.SignIn)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Import %s into Keycloak.\n", realmPath)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&template.SignIn.IssuerURL, "issuer-url", "", "`URL` of the OIDC provider (required)")
	flags.StringVar(&provider, "provider", "", `"keycloak" sets the client ID, claims, group and level, and writes a realm that has them`)
	flags.IntVar(&userCount, "users", 300_000, "expected number of users, which sets the shard counts")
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
	flags.BoolVar(&allowsZoneMajority, "allow-zone-majority", false, "accept zones of which one holds a majority of each shard")
	command.MarkFlagsMutuallyExclusive("users", "account-shards")
	command.MarkFlagsMutuallyExclusive("users", "group-shards")
	return command
}

func newAddNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add-node DIRECTORY HOST[:PORT][@ZONE]", Short: "Write the files of one more node", Args: cobra.ExactArgs(2),
	}
	gatewayOnly := command.Flags().Bool("gateway-only", false, "serve devices but store no data")
	install := addInstallFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		host, err := deployment.ParseHost(arguments[1])
		if err != nil {
			return err
		}
		directory := deployment.Directory(arguments[0])
		id, err := directory.AddNode(host, *gatewayOnly)
		if err == nil && install.isEnabled {
			return install.installNodes(command, directory, id)
		} else if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Install %s as /etc/korvel on the host. The node joins when it starts.\n",
				filepath.Dir(directory.GetConfigPath(id)))
		}
		return err
	}
	return command
}

func newRotateCommand(name, description string, rotate func(pki.Directory) error) *cobra.Command {
	command := &cobra.Command{Use: name + " DIRECTORY", Short: description, Args: cobra.ExactArgs(1)}
	install := addInstallFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory := deployment.Directory(arguments[0])
		err := directory.RenewSecrets(rotate)
		if err == nil && install.isEnabled {
			return install.installNodes(command, directory)
		} else if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "Install each node's *.pem files and send it SIGHUP, as \"korvel cluster install\" does. "+
				"Finish on all nodes before the next rotation.")
		}
		return err
	}
	return command
}
