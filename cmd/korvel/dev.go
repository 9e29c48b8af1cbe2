package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/operator/deployment"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
)

func newDevCommand() *cobra.Command {
	var options localcluster.Options
	var isLoadTest bool
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster and a development sign-in issuer until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.UseDefaultQuotas = !isLoadTest
			if options.Directory != "" {
				options.Configure = func(config *node.Config) { keepSettings(deployment.Directory(options.Directory), config) }
			}
			cluster, err := localcluster.Start(command.Context(), options)
			if err != nil {
				return err
			}
			printClusterAddresses(command.OutOrStdout(), cluster)
			select {
			case <-command.Context().Done():
			case <-cluster.Failed():
			}
			return cluster.Close()
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", 3, "number of data nodes")
	flags.IntVar(&options.GatewayCount, "gateways", 0, "number of additional gateway-only nodes")
	flags.IntVar(&options.FirstPort, "port", 0, "client port of the first node, which the other nodes follow; the peer, console, "+
		"metrics and issuer ports start 100, 200, 300 and 400 higher (default: free ports)")
	flags.StringVar(&options.Directory, "directory", "", "keep data, keys and logs in this directory and reuse them (default: temporary)")
	addLoadTestFlag(command, &isLoadTest)
	return command
}

// keepSettings replaces config by the node's existing file, except for the keys that the flags determine.
func keepSettings(directory deployment.Directory, config *node.Config) {
	edited, err := node.ReadConfig(directory.GetConfigPath(config.NodeID))
	if err != nil {
		return // The node is new. localcluster.Start has already refused an invalid file.
	}
	edited.GatewayOnly, edited.Listen, edited.DataDirectory = config.GatewayOnly, config.Listen, config.DataDirectory
	edited.Cluster.ClientAddress, edited.Cluster.InitialMembers = config.Cluster.ClientAddress, config.Cluster.InitialMembers
	edited.SignIn.IssuerURL = config.SignIn.IssuerURL
	if config.Quotas == node.LoadTestQuotas || edited.Quotas == node.LoadTestQuotas {
		edited.Quotas = config.Quotas
	}
	*config = *edited
}

func printClusterAddresses(output io.Writer, cluster *localcluster.Cluster) {
	for _, n := range cluster.Nodes() {
		console := "console https://" + n.WebAddress
		if n.IsGatewayOnly() {
			console = "gateway-only"
		}
		fmt.Fprintf(output, "node %d: clients %s, %s, metrics http://%s/metrics\n", n.ID, n.ClientAddress, console, n.OperationsAddress)
	}
	fmt.Fprintf(output, "sign-in issuer: %s (checks no password)\ndata and logs: %s\nclient profile: %s\n",
		cluster.IssuerURL(), cluster.Directory(), cluster.ProfilePath())
	fmt.Fprintln(output, "The cluster is ready. Press Ctrl-C to stop it.")
}
