package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"korvel.example/korvel/internal/service/admin/devicelist"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// revocationTarget is one device that a command revokes or watches.
type revocationTarget struct {
	user     string
	selector string
	// line and listed are set for a row of a file.
	line   int
	listed *korvelv1.DeviceReference
	// status is the latest one received, and err is the failure of the latest call.
	status *korvelv1.RevocationStatus
	err    error
	// needsRecovery is set if the user has no other active device.
	needsRecovery bool
}

// listFile is the --file of a command that otherwise takes a user and one value as arguments.
type listFile struct {
	path, valueColumn string
	*devicelist.List
	savedUnixMs int64
}

// checkArguments reads the file, so that an invalid one needs no sign-in.
func (f *listFile) checkArguments(_ *cobra.Command, arguments []string) error {
	switch {
	case f.path == "" && len(arguments) == 2:
		return nil
	case f.path != "" && len(arguments) == 0:
		return f.readRows()
	}
	return fmt.Errorf("expected either USER and %s, or --file", strings.ToUpper(f.valueColumn))
}

func (f *listFile) readRows() error {
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, devicelist.MaxFileBytes+1))
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	f.savedUnixMs = max(info.ModTime().UnixMilli(), 1) // Zero would accept a device of any age.
	if f.List, err = devicelist.Parse(content, f.valueColumn); err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	return nil
}

// convertRowError gives the refusal of one row, which may be nil, an exit code.
func convertRowError(refusal *korvelv1.Error) error {
	switch {
	case refusal == nil:
		return nil
	case refusal.Code == korvelv1.Error_NOT_FOUND:
		return newAdminError(adminExitNotFound, "%s", refusal.Message)
	case refusal.Code.IsRetryable():
		return newAdminError(adminExitUnavailable, "repeat the command: %s", refusal.Message)
	}
	return newAdminError(adminExitInvalid, "%s", refusal.Message)
}

// joinFailures puts unknown users and devices last, because the first failure chooses the exit code.
func joinFailures(failures []error) error {
	var others, notFound []error
	for _, err := range failures {
		if getAdminExitCode(err) == adminExitNotFound {
			notFound = append(notFound, err)
		} else {
			others = append(others, err)
		}
	}
	return errors.Join(append(others, notFound...)...)
}

type devicePredicate = func(*korvelv1.Device) bool

var isRevoked, isUnrevoked devicePredicate = devicelist.IsRevoked, devicelist.IsUnrevoked

// selectingClient adds the typed device to the requests that act on a revoked one, so that the service checks their key.
type selectingClient struct {
	korvelgrpc.AdminClient
	selector string
}

func (c selectingClient) UndoMembershipChanges(
	ctx context.Context, request *korvelv1.UndoMembershipChangesRequest, options ...grpc.CallOption,
) (*korvelv1.UndoMembershipChangesResponse, error) {
	request.Selector = c.selector
	return c.AdminClient.UndoMembershipChanges(ctx, request, options...)
}

func (c selectingClient) DecideReview(
	ctx context.Context, request *korvelv1.DecideReviewRequest, options ...grpc.CallOption,
) (*korvelv1.UndoMembershipChangesResponse, error) {
	request.Selector = c.selector
	return c.AdminClient.DecideReview(ctx, request, options...)
}

// selectDeviceKey is devicelist.SelectDevice with an exit code.
func selectDeviceKey(devices []*korvelv1.Device, selector string, isPreferred devicePredicate) ([]byte, error) {
	key, err := devicelist.SelectDevice(devices, selector, isPreferred)
	refusal, _ := errors.AsType[*korvelv1.Error](err)
	return key, convertRowError(refusal)
}
