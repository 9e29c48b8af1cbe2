package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (s *deviceSession) newAccountCommands() []*cobra.Command {
	return []*cobra.Command{
		s.newCommand("enrol USER NAME", "Create an account with this device as its first", cobra.ExactArgs(2), s.startWith(device.Enrol)),
		s.newCommand("link USER NAME", "Print a link code and wait until a sibling approves it",
			cobra.ExactArgs(2), s.startWith(s.linkDevice)),
		s.newCommand("recover USER NAME", "Revoke every earlier device and rejoin all groups", cobra.ExactArgs(2), s.recoverAccount),
		s.newCommand("approve CODE", "Add the device that shows CODE", cobra.ExactArgs(1), s.withDevice(s.approveLink)),
		s.newCommand("approve-recovery CODE", "Let the device that shows CODE recover the account, which revokes this one",
			cobra.ExactArgs(1), s.withDevice(s.approveRecovery)),
		s.newCommand("erase", "Delete the keys and messages of this revoked device", cobra.NoArgs, s.eraseStore),
		s.newCommand("list", "List the account's devices", cobra.NoArgs, s.withDevice(s.listDevices)),
		s.newCommand("revoke DEVICE", "Revoke a device, by name or ID, and refresh every group",
			cobra.ExactArgs(1), s.withTarget(isUnrevoked, s.revokeDevice)),
		s.newRequestErasureCommand(),
		s.newSafetyNumberCommand(),
		s.newCommand("status DEVICE", "Show a revocation and its pending groups", cobra.ExactArgs(1),
			s.withTarget(isRevoked, s.showRevocation)),
		s.newCommand("sync", "Catch up, finish pending revocations and print the state digest", cobra.NoArgs, s.withDevice(s.syncDevice)),
	}
}

func (s *deviceSession) startWith(start func(context.Context, device.Config) (*device.Device, error)) deviceAction {
	return func(ctx context.Context, arguments []string) (err error) {
		s.config.User, s.config.Name = arguments[0], arguments[1]
		if s.device, err = start(ctx, s.config); err != nil {
			return err
		}
		return s.printRecord("device", s.device.ID().String())
	}
}

// withTarget resolves the first argument to one of the account's devices.
func (s *deviceSession) withTarget(isPreferred devicePredicate, run func(context.Context, device.ID) error) deviceAction {
	return s.withDevice(func(ctx context.Context, arguments []string) error {
		target, err := s.findTarget(ctx, arguments[0], isPreferred)
		if err != nil {
			return err
		}
		return run(ctx, target)
	})
}

func (s *deviceSession) findTarget(ctx context.Context, selector string, isPreferred devicePredicate) (device.ID, error) {
	devices, err := s.device.ListDevices(ctx)
	if err != nil {
		return device.ID{}, err
	}
	key, err := selectDeviceKey(devices, selector, isPreferred)
	if err != nil {
		return device.ID{}, err
	}
	return device.ID(key), nil
}

func (s *deviceSession) linkDevice(ctx context.Context, config device.Config) (*device.Device, error) {
	link, err := device.BeginLink(ctx, config)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(s.errorOutput, `On another of your devices, run "korvel device approve" with this code:`)
	if err := s.printRecord("code", link.Code()); err != nil {
		link.Close()
		return nil, err
	}
	return link.Wait(ctx)
}

func (s *deviceSession) recoverAccount(ctx context.Context, arguments []string) error {
	s.config.ShowRecoveryCode = func(code string) {
		fmt.Fprintln(s.errorOutput, "A device of this account was reported as lost, so the recovery waits for approval.\n"+
			`Give this code to the help desk, or to "korvel device approve-recovery" on one of your devices:`)
		_ = s.printRecord("code", code) // The error of Recover names the code too.
	}
	if err := s.startWith(recoverOrResume)(ctx, arguments); err != nil {
		return err
	}
	if err := s.finishRevocations(ctx); err != nil {
		return err
	}
	return s.device.Sync(ctx) // A revocation is also done in a group that has evicted the user.
}

// recoverOrResume opens the store's device if a recovery has created it and no device has been linked since.
func recoverOrResume(ctx context.Context, config device.Config) (*device.Device, error) {
	recovered, cause := device.Recover(ctx, config)
	if !errors.Is(cause, device.ErrAlreadyEnrolled) || !engine.HoldsRecoveredDevice(config.Store, config.User) {
		return recovered, cause
	}
	recovered, err := device.Open(config)
	if err != nil {
		return nil, err
	}
	devices, err := recovered.ListDevices(ctx)
	if err == nil && slices.ContainsFunc(devices, func(listed *korvelv1.Device) bool {
		return listed.State == korvelv1.Device_ACTIVE && device.ID(listed.Key) != recovered.ID()
	}) {
		err = cause
	}
	if err != nil {
		return nil, errors.Join(err, recovered.Close())
	}
	return recovered, nil
}

func (s *deviceSession) approveRecovery(ctx context.Context, arguments []string) error {
	return s.device.ApproveRecovery(ctx, arguments[0])
}

// eraseStore refuses an active device, which would stay in the account without its keys.
func (s *deviceSession) eraseStore(ctx context.Context, _ []string) error {
	err := s.withDevice(func(ctx context.Context, _ []string) error { return s.device.SyncAccount(ctx) })(ctx, nil)
	if errors.Is(err, device.ErrNotEnrolled) {
		err = engine.CheckUnfinishedLink(ctx, engine.Config{Client: s.config.Client, Store: s.config.Store})
	}
	switch {
	case err == nil:
		id := s.device.ID()
		return fmt.Errorf("the device is active; first run: korvel device revoke %s", abbreviateDeviceKey(id[:]))
	case !errors.Is(err, device.ErrRevoked) && !errors.Is(err, device.ErrDeactivated) && !errors.Is(err, device.ErrNotEnrolled):
		return err
	case s.device != nil:
		return s.device.Erase()
	}
	return store.Erase(s.config.Store)
}

func (s *deviceSession) approveLink(ctx context.Context, arguments []string) error {
	id, err := s.device.ApproveLink(ctx, arguments[0])
	if err != nil {
		return err
	}
	return s.printRecord("device", id.String())
}

func (s *deviceSession) listDevices(ctx context.Context, _ []string) error {
	devices, err := s.device.ListDevices(ctx)
	if err != nil {
		return err
	}
	for _, entry := range devices {
		row := []any{abbreviateDeviceKey(entry.Key), formatEnumValue(entry.State), entry.Name}
		if len(entry.ApprovedBy) > 0 {
			row = append(row, fmt.Sprintf("approved by %s at %s", abbreviateDeviceKey(entry.ApprovedBy), formatUnixMilliseconds(entry.ApprovedUnixMs)))
		}
		if err := s.printResult(entry, [][]any{append(row, describeErasure(entry.Erasure)...)}); err != nil {
			return err
		}
	}
	return nil
}

func (s *deviceSession) revokeDevice(ctx context.Context, target device.ID) error {
	status, err := s.device.Revoke(ctx, target)
	if err != nil {
		return err
	}
	if target == s.device.ID() {
		return s.printSelfRevocation(status)
	}
	if err := s.finishRevocation(ctx, target); err != nil {
		return err
	}
	return s.showRevocation(ctx, target)
}

// finishRevocation keeps the device online until the revocation of target is done.
func (s *deviceSession) finishRevocation(ctx context.Context, target device.ID) error {
	progress := rate.Sometimes{Interval: time.Second}
	status, err := s.device.WatchRevocation(ctx, target, func(status *korvelv1.RevocationStatus) {
		progress.Do(func() {
			fmt.Fprintln(s.errorOutput, "Pending groups:", status.PendingCount, "unsealed:", status.UnsealedCount,
				"locked out:", status.Enforced, "acknowledged:", status.Acknowledged)
		})
	})
	if errors.Is(err, device.ErrRevocationLost) {
		return fmt.Errorf("the device may have access again, so revoke it again: %w", err)
	} else if err != nil && !status.GetAcknowledged() {
		return fmt.Errorf("the revocation is recorded but not acknowledged, and some groups may still be pending: %w", err)
	} else if err != nil {
		return fmt.Errorf("the device is revoked, but some groups may still be pending: %w", err)
	}
	// A device with a full disk revokes, but cannot upload.
	if err := s.device.SyncAccount(ctx); err != nil && !errors.Is(s.device.Err(), device.ErrStorage) {
		return fmt.Errorf("the revocation is done, but new KeyPackages may be missing: %w", err)
	}
	return nil
}

// printSelfRevocation omits the stages and group counts, which the service no longer tells this device.
func (s *deviceSession) printSelfRevocation(status *korvelv1.RevocationStatus) error {
	if s.useJSON {
		object := convertProtoMessage(status)
		return s.printJSON(map[string]any{"device_key": object["device_key"], "revocation_count": object["revocation_count"]})
	}
	return s.printTable([][]any{{"revoked", true}, {"pending", "unknown; ask a sibling or the help desk"}})
}

func (s *deviceSession) showRevocation(ctx context.Context, target device.ID) error {
	status, err := s.device.GetRevocation(ctx, target)
	if err != nil {
		return err
	}
	return s.printRevocation(status)
}

func (s *deviceSession) printRevocation(status *korvelv1.RevocationStatus) error {
	rows := [][]any{
		{"locked out", status.Enforced}, {"sealed", status.Sealed}, {"acknowledged", status.Acknowledged}, {"done", status.Done},
		{"refreshed", status.RefreshedCount}, {"evicted", status.EvictedCount}, {"pending", status.PendingCount},
		{"unsealed", status.UnsealedCount}, {"membership changes", describeChangeCount(status)}, {"review", describeReview(status.Review)},
	}
	for _, group := range status.Pending {
		rows = append(rows, []any{fmt.Sprintf("%x", group.GroupId), formatEnumValue(group.Reason), describeSeal(group.Sealed)})
	}
	if status.Review.GetIsOpen() {
		fmt.Fprintln(s.errorOutput, describeOpenReview(status.Review, "korvel device review "+abbreviateDeviceKey(status.DeviceKey)))
	}
	if status.GetMembershipChangeCount() > 0 {
		fmt.Fprintf(s.errorOutput, "The device changed memberships, which a revocation does not undo. See: korvel device changes %s\n",
			abbreviateDeviceKey(status.DeviceKey))
	}
	return s.printResult(status, rows)
}

// finishRevocations keeps the device online until each of the account's revocations is done.
func (s *deviceSession) finishRevocations(ctx context.Context) error {
	devices, err := s.device.ListDevices(ctx)
	for _, entry := range devices {
		if err == nil && entry.State == korvelv1.Device_REVOKED {
			_, err = s.device.WatchRevocation(ctx, device.ID(entry.Key), nil)
		}
	}
	return err
}

func (s *deviceSession) syncDevice(ctx context.Context, _ []string) error {
	if err := s.finishRevocations(ctx); err != nil {
		return err
	}
	if err := s.device.Sync(ctx); err != nil {
		return err
	}
	digest, err := s.device.ComputeStateDigest()
	if err != nil {
		return err
	}
	return s.printRecord("digest", fmt.Sprintf("%x", digest))
}
