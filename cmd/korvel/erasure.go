package main

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"korvel.example/korvel/device"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const requestErasureDescription = "Have a revoked device delete its keys and unread messages when it next connects"

// newErasureCommand returns the result of build, whose check of the arguments also requires --yes.
func newErasureCommand(argumentCount int, build func(cobra.PositionalArgs) *cobra.Command) *cobra.Command {
	var isConfirmed bool
	command := build(cobra.MatchAll(cobra.ExactArgs(argumentCount), func(*cobra.Command, []string) error {
		if !isConfirmed {
			return errors.New("an erasure destroys unread messages, cannot be undone and needs --yes")
		}
		return nil
	}))
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the erasure")
	return command
}

func (s *deviceSession) newRequestErasureCommand() *cobra.Command {
	return newErasureCommand(1, func(check cobra.PositionalArgs) *cobra.Command {
		return s.newCommand("request-erasure DEVICE", requestErasureDescription, check,
			s.withTarget(isRevoked, func(ctx context.Context, target device.ID) error {
				if err := s.device.RequestErasure(ctx, target); err != nil {
					return err
				}
				return s.listDevices(ctx, nil)
			}))
	})
}

func (s *adminSession) newRequestErasureCommand() *cobra.Command {
	return newErasureCommand(2, func(check cobra.PositionalArgs) *cobra.Command {
		return s.newSubcommand("request-erasure USER DEVICE", requestErasureDescription, check, s.requestErasure)
	})
}

func (s *adminSession) requestErasure(ctx context.Context, arguments []string) error {
	summary, err := s.client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: arguments[0]})
	if err != nil {
		return err
	}
	key, err := selectDeviceKey(summary.Devices, arguments[1], isRevoked)
	if err != nil {
		return err
	}
	target := summary.Devices[slices.IndexFunc(summary.Devices, func(listed *korvelv1.Device) bool { return slices.Equal(listed.Key, key) })]
	if !isRevoked(target) {
		return newAdminError(adminExitInvalid, "device %s is not revoked; revoke it first", abbreviateDeviceKey(key))
	}
	request := &korvelv1.RequestErasureRequest{
		User: arguments[0], Selector: arguments[1], DeviceKey: key,
		SignIn: &korvelv1.SignIn{RevocationCount: target.RevocationCount, Salt: []byte(rand.Text())},
	}
	err = s.connection.replaceToken(ctx, "An erasure needs a sign-in of its own.", func(ctx context.Context) (string, error) {
		return s.connection.signIn(ctx, request.ComputeAdministratorNonce())
	})
	if err != nil {
		return newSignInError(err)
	}
	if summary, err = s.client.RequestErasure(ctx, request); err != nil {
		return err
	}
	return s.printAccount(summary)
}

// describeErasure returns no column unless erasure is set.
func describeErasure(erasure *korvelv1.Erasure) []any {
	switch erasure.GetState() {
	case korvelv1.Erasure_PENDING:
		return []any{"erasure pending since " + formatUnixMilliseconds(erasure.RequestedUnixMs)}
	case korvelv1.Erasure_CONFIRMED:
		return []any{"erasure confirmed at " + formatUnixMilliseconds(erasure.ConfirmedUnixMs)}
	case korvelv1.Erasure_CANCELLED:
		return []any{"erasure cancelled by the revocation of " + abbreviateDeviceKey(erasure.RequestedBy)}
	}
	return nil
}
