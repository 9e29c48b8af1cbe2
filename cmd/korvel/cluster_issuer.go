package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/operator/deployment"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/node"
)

const manualDeliveryAdvice = "repeat the command with --resume, or install the *.pem files of a data node and send it SIGHUP"

// errUnreachable means that the directory has new keys, and that no node was contacted.
var errUnreachable = errors.New("the new keys are only in the directory")

// newIssuerCommand applies change to the directory, delivers the keys, and then calls finish, which may be nil.
func newIssuerCommand(
	name, description string, change func(pki.Directory) error, finish func(*cobra.Command, *cluster.Node, *credential.IssuerList) error,
) *cobra.Command {
	command := &cobra.Command{Use: name + " DIRECTORY", Short: description, Args: cobra.ExactArgs(1)}
	isResumed := command.Flags().Bool("resume", false, "continue an interrupted run, without changing the keys again")
	install := addInstallFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory := deployment.Directory(arguments[0])
		if !*isResumed {
			if err := directory.RenewSecrets(change); err != nil {
				return err
			}
		}
		keys, err := directory.GetSecrets().LoadServiceKeys()
		if err != nil {
			return err
		}
		isConnected := false
		err = node.RunAsOperator(command.Context(), directory.GetOperatorConfigPath(), func(client *cluster.Node) error {
			isConnected = true
			err := node.DeliverIssuerKeys(command.Context(), client, keys, command.OutOrStdout())
			if err != nil || finish == nil {
				return err
			}
			return finish(command, client, keys.List)
		})
		if install.isEnabled { // The delivery is first, because it does not wait for a host that is down.
			installErr := install.installNodes(command, directory)
			if installErr == nil && !isConnected && finish == nil {
				return nil
			}
			return errors.Join(err, installErr)
		}
		if err != nil && !isConnected {
			return fmt.Errorf("%w: %w; %s", errUnreachable, err, manualDeliveryAdvice)
		}
		return err
	}
	return command
}

func newRotateIssuerCommand() *cobra.Command {
	command := newIssuerCommand("rotate-issuer-key", "Make the nodes sign credentials with the next issuer key", pki.Directory.RotateIssuer, nil)
	rotate := command.RunE
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		err := rotate(command, arguments)
		if errors.Is(err, errUnreachable) && !command.Flags().Changed("resume") { // The directory may be on an offline machine.
			fmt.Fprintf(command.OutOrStdout(), "Not finished: %v.\n", err)
			return nil
		}
		return err
	}
	return command
}

func newDistrustIssuersCommand() *cobra.Command {
	return newIssuerCommand("distrust-issuer-keys", "After a leak, replace the issuer key and remove the leaves that any earlier key has forged",
		pki.Directory.DistrustIssuers, reportLeafAudits)
}

func reportLeafAudits(command *cobra.Command, client *cluster.Node, list *credential.IssuerList) error {
	if len(list.ListKeys(credential.KeyDistrusted)) == 0 {
		return errors.New("the directory distrusts no issuer key: repeat the command without --resume")
	}
	audit, err := node.WaitForLeafAudits(command.Context(), client, list, command.ErrOrStderr())
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Checked %d leaves in %d groups: %d forged, %d unverifiable.\n",
		audit.LeafCount, audit.GroupCount, audit.ForgedCount, audit.UnverifiableCount)
	for _, finding := range audit.Findings {
		fmt.Fprintf(command.OutOrStdout(), "Group %x had a forged leaf of user %q.\n", finding.GroupId, finding.User)
	}
	return nil
}
