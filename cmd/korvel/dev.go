package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/localcluster"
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
	flags.IntVar(&options.ClientPort, "port", 0, "client port of the first node; the others follow it (default: free ports)")
	flags.StringVar(&options.Directory, "directory", "", "keep data, keys and logs in this directory and reuse them (default: temporary)")
	addLoadTestFlag(command, &isLoadTest)
	return command
}

func printClusterAddresses(output io.Writer, cluster *localcluster.Cluster) {
	for _, node := range cluster.Nodes() {
		fmt.Fprintf(output, "node %d: clients %s, console https://%s, metrics http://%s/metrics\n",
			node.ID, node.ClientAddress, node.WebAddress, node.OperationsAddress)
	}
	fmt.Fprintf(output, "sign-in issuer: %s (checks no password)\ndata and logs: %s\nclient profile: %s\n",
		cluster.IssuerURL(), cluster.Directory(), cluster.ProfilePath())
	fmt.Fprintln(output, "The cluster is ready. Press Ctrl-C to stop it.")
}
