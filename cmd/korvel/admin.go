package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const (
	adminTokenVariable = "KORVEL_ADMIN_TOKEN"
	adminCallTimeout   = 8 * time.Second
	// jobProgressTimeout allows for reading every account of a job from shards that the job keeps busy.
	jobProgressTimeout = 30 * time.Second
	// minListBytesPerSecond covers the transfer of a list, that of the reply, and the work on its rows.
	minListBytesPerSecond = 100_000
	adminRetryDelay       = 300 * time.Millisecond
	// A call has one attempt for each node, within these bounds.
	minAdminCallAttempts, maxAdminCallAttempts = 3, 8
)

// The exit codes of korvel admin, besides 0 and 1.
const (
	adminExitInvalid = 2 + iota
	adminExitDenied
	adminExitNotFound
	adminExitUnavailable
	adminExitIncomplete
)

var adminExitCodes = map[codes.Code]int{
	codes.InvalidArgument: adminExitInvalid, codes.NotFound: adminExitNotFound,
	codes.Unauthenticated: adminExitDenied, codes.PermissionDenied: adminExitDenied,
	codes.Unavailable: adminExitUnavailable, codes.DeadlineExceeded: adminExitUnavailable,
}

var adminErrorPrefixes = map[codes.Code]string{
	codes.PermissionDenied: "sign in with an administrator's account: ",
	codes.Unavailable:      "the cluster is unavailable; check your network and repeat the command: ",
	codes.DeadlineExceeded: "the cluster did not answer in time; repeating the command is safe: ",
}

type adminError struct {
	error
	exitCode int
}

func (e adminError) ExitCode() int { return e.exitCode }

func (e adminError) Unwrap() error { return e.error }

func newAdminError(exitCode int, format string, arguments ...any) error {
	return adminError{fmt.Errorf(format, arguments...), exitCode}
}

func getAdminExitCode(err error) int {
	if coded, found := errors.AsType[exitCodeError](err); found {
		return coded.ExitCode()
	} else if err != nil {
		return 1
	}
	return 0
}

// adminSession is the state of one korvel admin command.
type adminSession struct {
	clientSession
	token  string
	client korvelgrpc.AdminClient
	// connection is that of client, unless operatorConfigPath is set.
	connection *signedInConnection
	// operatorConfigPath, if set, replaces the profile and the sign-in.
	operatorConfigPath string
}

func newAdminCommand() *cobra.Command {
	s := &adminSession{}
	command := &cobra.Command{
		Use:   "admin",
		Short: "Find users, revoke devices and inspect the cluster as an administrator",
		Long: "Each command signs in, unless " + adminTokenVariable + ` holds a token from "korvel admin login".
Revoking, undoing, approving and deactivating sign in again if that sign-in is not recent.

Exit codes: 0 success, 1 other failure, 2 invalid input, 3 sign-in refused, 4 not found,
5 cluster unavailable (safe to repeat), 6 revocation pending or cluster degraded.`,
		Args: checkAdminArguments(cobra.NoArgs),
		RunE: printHelp,
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return adminError{err, adminExitInvalid} })
	s.addClientFlags(command)
	command.AddCommand(s.newLoginCommand(), s.newUsersCommand(), s.newDevicesCommand(), s.newRevokeCommand(), s.newStatusCommand(), s.newJobCommand(),
		s.newApproveRecoveryCommand(), s.newRequestErasureCommand(), s.newDeactivateCommand(), s.newAuditCommand(), s.newHealthCommand())
	command.AddCommand(s.newChangeCommands()...)
	return command
}

func checkAdminArguments(check cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if err := check(command, arguments); err != nil {
			return newAdminError(adminExitInvalid, "%w; usage: %s", err, command.UseLine())
		}
		for _, argument := range arguments {
			if !utf8.ValidString(argument) {
				return newAdminError(adminExitInvalid, "argument %q is not valid UTF-8", argument)
			}
		}
		return nil
	}
}

// newSubcommand returns a command that signs in and connects before it calls run.
func (s *adminSession) newSubcommand(
	use, short string, check cobra.PositionalArgs, run func(ctx context.Context, arguments []string) error,
) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: checkAdminArguments(check), RunE: func(command *cobra.Command, arguments []string) error {
		if s.operatorConfigPath != "" {
			s.output, s.errorOutput = command.OutOrStdout(), command.ErrOrStderr()
			return s.runAsOperator(command.Context(), func() error { return run(command.Context(), arguments) })
		}
		cluster, err := s.loadProfile(command)
		if err != nil {
			return adminError{err, adminExitInvalid}
		}
		connection, err := dialAdmin(cluster)
		if err != nil {
			return adminError{err, adminExitInvalid}
		}
		defer connection.Close()
		if s.token, err = s.fetchToken(command, cluster); err != nil {
			return newSignInError(err)
		}
		signedIn := &signedInConnection{
			ClientConnInterface: connection, prompt: s.errorOutput,
			signIn: newProfileSignIn(cluster, signin.DevelopmentAdministrator, s.errorOutput),
		}
		signedIn.current.Store(&adminToken{idToken: s.token})
		s.client, s.connection = korvelgrpc.NewAdminClient(signedIn), signedIn
		return run(command.Context(), arguments)
	}}
}

func (s *adminSession) fetchToken(command *cobra.Command, cluster profile.Profile) (string, error) {
	if token := strings.TrimSpace(os.Getenv(adminTokenVariable)); token != "" && command.Name() != "login" {
		return token, nil
	}
	return admin.ObtainBoundToken(command.Context(), newProfileSignIn(cluster, signin.DevelopmentAdministrator, s.errorOutput))
}

// computeCallTimeout adds the time for a list's bytes, or for those of the largest job's devices.
func computeCallTimeout(request any) time.Duration {
	message, _ := request.(proto.Message)
	byteCount := proto.Size(message)
	if query, _ := request.(*korvelv1.GetRevocationJobRequest); query.GetListsDevices() {
		byteCount = korvelv1.MaxFrameBytes / 4
	} else if query != nil {
		return jobProgressTimeout
	}
	return adminCallTimeout + time.Duration(byteCount/minListBytesPerSecond)*time.Second
}

// retryAdminCall repeats a call whose node is down or silent, and gives its error an exit code.
func retryAdminCall(ctx context.Context, request any, maxAttempts int, invoke func(context.Context) error) error {
	for attempt := 1; ; attempt++ {
		attemptContext, cancel := context.WithTimeout(ctx, computeCallTimeout(request))
		err := invoke(attemptContext)
		cancel()
		exitCode, found := adminExitCodes[status.Code(err)]
		if !found {
			return err
		}
		if admin.IsStaleSignIn(err) {
			return adminError{staleSignInError{errors.New(status.Convert(err).Message())}, exitCode}
		}
		if status.Code(err) == codes.Unauthenticated && os.Getenv(adminTokenVariable) != "" {
			return newAdminError(exitCode, `%s; renew %s with "korvel admin login"`, status.Convert(err).Message(), adminTokenVariable)
		}
		if exitCode != adminExitUnavailable || attempt == maxAttempts || ctx.Err() != nil {
			return newAdminError(exitCode, "%s%s", adminErrorPrefixes[status.Code(err)], status.Convert(err).Message())
		}
		time.Sleep(adminRetryDelay)
	}
}
