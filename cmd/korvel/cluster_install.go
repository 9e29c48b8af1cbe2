package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/deployment"
)

// installOptions holds the flags of the commands that can install the files that they write.
type installOptions struct {
	isEnabled      bool
	sshCommand     string
	replacesConfig bool
}

func (o *installOptions) addSSHFlag(command *cobra.Command) {
	command.Flags().StringVar(&o.sshCommand, "ssh", "ssh", "`command` that reaches a host as root, or as a user with sudo and no password")
}

func addInstallFlags(command *cobra.Command) *installOptions {
	options := &installOptions{}
	options.addSSHFlag(command)
	command.Flags().BoolVar(&options.isEnabled, "install", false, `then run "korvel cluster install"`)
	return options
}

func (o *installOptions) installNodes(command *cobra.Command, directory deployment.Directory, ids ...shard.NodeID) error {
	sshCommand := strings.Fields(o.sshCommand)
	if len(sshCommand) == 0 {
		return errors.New("--ssh is empty")
	}
	options := deployment.InstallOptions{SSHCommand: sshCommand, ReplacesConfig: o.replacesConfig}
	return directory.InstallNodes(command.Context(), options, ids, command.OutOrStdout())
}

func newClusterInstallCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "install DIRECTORY [NODE_ID...]", Args: cobra.MinimumNArgs(1),
		Short: "Copy the nodes' files to their hosts through ssh, and start or reload them with systemd",
	}
	options := &installOptions{}
	options.addSSHFlag(command)
	command.Flags().BoolVar(&options.replacesConfig, "replace-config", false,
		"also replace each host's node.toml, which a running node reads at its next start; the former one stays as a numbered backup")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		ids, err := parseNodeIDs(arguments[1:])
		if err != nil {
			return err
		}
		return options.installNodes(command, deployment.Directory(arguments[0]), ids...)
	}
	return command
}

func newKubernetesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "kubernetes DIRECTORY IMAGE", Short: "Print the nodes' Kubernetes manifests, with their secrets", Args: cobra.ExactArgs(2),
		Example: "  korvel cluster kubernetes prod registry.example.com/korvel:0.4.0 | kubectl apply -n chat --server-side -f -",
	}
	volumeSize := command.Flags().String("volume-size", "100Gi", "`size` of each data node's volume")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		manifests, err := deployment.Directory(arguments[0]).BuildKubernetesManifests(arguments[1], *volumeSize)
		if err == nil {
			_, err = command.OutOrStdout().Write(manifests)
		}
		return err
	}
	return command
}
