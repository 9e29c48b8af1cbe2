package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/service/admin/devicelist"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	adminPollInterval = 200 * time.Millisecond
	adminConcurrency  = 32
)

// revocationGoal reports whether a revocation has reached the stage that a command waits for.
type revocationGoal func(*korvelv1.RevocationStatus) bool

func (s *adminSession) newRevokeCommand() *cobra.Command {
	var watch bool
	var timeout time.Duration
	list := &listFile{valueColumn: devicelist.DeviceColumn}
	command := s.newSubcommand("revoke {USER DEVICE | --file FILE}",
		"Revoke devices, by name or ID, and wait until they are locked out and no restore can reverse that", list.checkArguments,
		func(ctx context.Context, arguments []string) error {
			if list.path != "" {
				return s.revokeList(ctx, list, watch, timeout)
			}
			target := &revocationTarget{user: arguments[0], selector: arguments[1]}
			target.status, target.err = s.revokeTarget(ctx, target)
			goal := (*korvelv1.RevocationStatus).GetAcknowledged
			if watch {
				goal = (*korvelv1.RevocationStatus).GetDone
			}
			return s.followTargets(ctx, []*revocationTarget{target}, goal, timeout)
		})
	command.Flags().StringVar(&list.path, "file", "", "CSV file with one user and device per line")
	command.Flags().StringVar(&s.operatorConfigPath, "operator-config", "",
		"while the sign-in provider is down: authenticate with the certificate of this operator.toml `file`")
	addWatchFlags(command, &watch, &timeout)
	return command
}

func addWatchFlags(command *cobra.Command, watch *bool, timeout *time.Duration) {
	command.Flags().BoolVar(watch, "watch", false, "print progress until every group is done")
	command.Flags().DurationVar(timeout, "timeout", 15*time.Minute, "maximum time to wait; the revocation continues afterwards")
}

func (s *adminSession) revokeTarget(ctx context.Context, target *revocationTarget) (*korvelv1.RevocationStatus, error) {
	summary, err := s.client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: target.user})
	if err != nil {
		return nil, err
	}
	key, err := selectDeviceKey(summary.Devices, target.selector, isUnrevoked)
	if err != nil {
		return nil, err
	}
	status, err := s.client.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: target.user, Selector: target.selector, DeviceKey: key})
	if err != nil {
		return nil, err
	}
	target.needsRecovery = needsRecovery(summary, map[string]bool{string(key): true})
	return status, nil
}

// updateRecoveryNeeds clears needsRecovery for the users who have recovered while the command waited.
func (s *adminSession) updateRecoveryNeeds(ctx context.Context, targets []*revocationTarget) {
	var calls errgroup.Group
	calls.SetLimit(adminConcurrency)
	for _, target := range targets {
		if target.needsRecovery && target.err == nil {
			calls.Go(func() error {
				summary, err := s.client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: target.user})
				target.needsRecovery = err != nil || needsRecovery(summary, nil)
				return nil
			})
		}
	}
	_ = calls.Wait() // After an error the warning stays.
}

// needsRecovery reports whether the account is in use and has no active device besides revokedKeys.
func needsRecovery(summary *korvelv1.AccountSummary, revokedKeys map[string]bool) bool {
	return !summary.Deactivated && !devicelist.HasActiveDevice(summary.Devices, revokedKeys)
}

func (s *adminSession) findRevokedKey(ctx context.Context, user, selector string) ([]byte, error) {
	targets, err := s.listRevocations(ctx, user, []string{selector})
	if err != nil {
		return nil, err
	}
	return targets[0].status.DeviceKey, nil
}

func (s *adminSession) newStatusCommand() *cobra.Command {
	var watch bool
	var timeout time.Duration
	command := s.newSubcommand("status USER [DEVICE]",
		"Show a user's revocations, with each pending group and its reason", cobra.RangeArgs(1, 2),
		func(ctx context.Context, arguments []string) error {
			targets, err := s.listRevocations(ctx, arguments[0], arguments[1:])
			if err != nil {
				return err
			}
			if !watch {
				timeout = 0
			}
			return s.followTargets(ctx, targets, (*korvelv1.RevocationStatus).GetDone, timeout)
		})
	addWatchFlags(command, &watch, &timeout)
	return command
}

// listRevocations returns the revocations of user, or only that of selectors[0] if there is one.
func (s *adminSession) listRevocations(
	ctx context.Context, user string, selectors []string,
) (targets []*revocationTarget, err error) {
	summary, err := s.client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: user})
	var selectedKey []byte
	if err == nil && len(selectors) > 0 {
		selectedKey, err = selectDeviceKey(summary.Devices, selectors[0], isRevoked)
	}
	if err != nil {
		return nil, err
	}
	names := map[string]string{}
	for _, device := range summary.Devices {
		names[string(device.Key)] = device.Name
	}
	for _, status := range summary.Revocations {
		if key := string(status.DeviceKey); selectedKey == nil || key == string(selectedKey) {
			targets = append(targets, &revocationTarget{
				user: user, selector: names[key], status: status, needsRecovery: needsRecovery(summary, nil),
			})
		}
	}
	if len(targets) == 0 {
		return nil, newAdminError(adminExitNotFound, "user %q has no matching revoked device", user)
	}
	return targets, nil
}

func updateTargets(targets []*revocationTarget, call func(*revocationTarget) (*korvelv1.RevocationStatus, error)) {
	var calls errgroup.Group
	calls.SetLimit(adminConcurrency)
	for _, target := range targets {
		calls.Go(func() error {
			status, err := call(target)
			target.status, target.err = cmp.Or(status, target.status), err
			return nil
		})
	}
	_ = calls.Wait() // Each error is in its target.
}

func selectWaitingTargets(targets []*revocationTarget, goal revocationGoal) (waiting []*revocationTarget) {
	for _, target := range targets {
		if target.status != nil && !goal(target.status) && (target.err == nil || getAdminExitCode(target.err) == adminExitUnavailable) {
			waiting = append(waiting, target)
		}
	}
	return waiting
}

// followTargets polls until every target has reached goal or timeout elapses, and prints the results.
func (s *adminSession) followTargets(
	ctx context.Context, targets []*revocationTarget, goal revocationGoal, timeout time.Duration,
) error {
	// After an interrupt, the command still prints the current state.
	callContext := context.WithoutCancel(ctx)
	pollTargets := func(isSkipped revocationGoal, isFinal bool) {
		updateTargets(selectWaitingTargets(targets, isSkipped), func(target *revocationTarget) (*korvelv1.RevocationStatus, error) {
			status, err := s.client.GetRevocation(callContext, &korvelv1.GetDeviceRevocationRequest{
				User: target.user, DeviceKey: target.status.DeviceKey,
				ListPending: isFinal && (s.useJSON || !goal(target.status)), CountChanges: isFinal,
			})
			if errors.Is(err, errClusterReplaced) {
				target.status = nil
			} else if getAdminExitCode(err) == adminExitNotFound {
				target.status = nil
				return nil, newAdminError(adminExitIncomplete, "a restore has lost the revocation, so the device has access again; revoke it again")
			} else if err == nil && target.status.IsReported && !status.IsReported {
				target.status = nil
				return nil, newAdminError(adminExitIncomplete, "a restore has lost the report and its recovery hold; revoke the device again")
			}
			return status, err
		})
	}
	previousProgress := ""
	for deadline := time.Now().Add(timeout); ctx.Err() == nil && time.Now().Before(deadline) &&
		len(selectWaitingTargets(targets, goal)) > 0; {
		if progress := summarizeTargets(targets); progress != previousProgress {
			previousProgress = progress
			fmt.Fprintln(s.errorOutput, progress)
		}
		time.Sleep(adminPollInterval)
		pollTargets(goal, false)
	}
	pollTargets(func(*korvelv1.RevocationStatus) bool { return false }, true)
	s.updateRecoveryNeeds(callContext, targets)
	err := s.printTargets(targets)
	s.printNextSteps(targets)
	return cmp.Or(err, checkTargets(targets, goal))
}

func (s *adminSession) printNextSteps(targets []*revocationTarget) {
	for _, target := range targets {
		if target.needsRecovery && target.status != nil {
			fmt.Fprintf(s.errorOutput,
				"Warning: user %q has no active device left, and must recover the account by signing in on a new one.\n", target.user)
		}
		if review := target.status.GetReview(); review.GetIsOpen() {
			fmt.Fprintf(s.errorOutput, "Device %s of user %q: %s\n",
				abbreviateDeviceKey(review.DeviceKey), target.user, describeOpenReview(review, `"korvel admin review".`))
		}
		if target.status.GetMembershipChangeCount() > 0 {
			fmt.Fprintf(s.errorOutput, `Device %s of user %q changed memberships. Review them with "korvel admin changes".`+"\n",
				abbreviateDeviceKey(target.status.DeviceKey), target.user)
		}
	}
}

func summarizeTargets(targets []*revocationTarget) string {
	var enforced, acknowledged, refreshed, evicted, pending, unsealed uint32
	for _, target := range targets {
		if target.status.GetEnforced() {
			enforced++
		}
		if target.status.GetAcknowledged() {
			acknowledged++
		}
		refreshed += target.status.GetRefreshedCount()
		evicted += target.status.GetEvictedCount()
		pending += target.status.GetPendingCount()
		unsealed += target.status.GetUnsealedCount()
	}
	return fmt.Sprintf("%d of %d devices locked out; groups: %d refreshed, %d evicted, %d pending, %d unsealed; %d acknowledged",
		enforced, len(targets), refreshed, evicted, pending, unsealed, acknowledged)
}

func checkTargets(targets []*revocationTarget, goal revocationGoal) error {
	var failures []error
	for _, target := range targets {
		if target.err == nil {
			continue
		}
		err := fmt.Errorf("user %q, device %q: %w", target.user, target.selector, target.err)
		if target.line > 0 {
			err = fmt.Errorf("line %d, %w", target.line, err)
		}
		failures = append(failures, err)
	}
	if waiting := selectWaitingTargets(targets, goal); len(waiting) > 0 {
		failures = append(failures, newAdminError(adminExitIncomplete, "%d of %d revocations are pending", len(waiting), len(targets)))
	}
	return joinFailures(failures)
}

func describeState(status *korvelv1.RevocationStatus) string {
	switch {
	case status == nil:
		return "failed"
	case status.Done:
		return "done"
	case status.Acknowledged:
		return "locked out"
	case status.Enforced:
		return "locked out, unacknowledged"
	}
	return "recorded"
}

func describeSeal(isSealed bool) string {
	if isSealed {
		return "sealed"
	}
	return "unsealed"
}

func (s *adminSession) printTargets(targets []*revocationTarget) error {
	if s.useJSON {
		return s.printTargetsAsJSON(targets)
	}
	rows := [][]any{{"USER", "DEVICE", "ID", "STATE", "REFRESHED", "EVICTED", "PENDING", "SEAL", "REVIEW", "MEMBERSHIP CHANGES"}}
	var pendingRows [][]any
	for _, target := range targets {
		status := target.status
		rows = append(rows, []any{target.user, target.selector, abbreviateDeviceKey(status.GetDeviceKey()), describeState(status),
			status.GetRefreshedCount(), status.GetEvictedCount(), status.GetPendingCount(), describeSeal(status.GetSealed()),
			describeReview(status.GetReview()), describeChangeCount(status)})
		for _, group := range status.GetPending() {
			reason := formatEnumValue(group.Reason)
			if target.needsRecovery && group.Reason == korvelv1.PendingGroup_AWAITING_SIBLING {
				reason = "awaiting recovery"
			}
			pendingRows = append(pendingRows, []any{
				target.user, target.selector, hex.EncodeToString(group.GroupId), reason, describeSeal(group.Sealed),
			})
		}
	}
	if len(pendingRows) > 0 {
		rows = append(append(rows, nil, []any{"USER", "DEVICE", "PENDING GROUP", "REASON", "SEAL"}), pendingRows...)
	}
	return s.printTable(rows)
}

func (s *adminSession) printTargetsAsJSON(targets []*revocationTarget) error {
	for _, target := range targets {
		object := convertProtoMessage(target.status)
		object["user"], object["device"] = target.user, target.selector
		if target.err != nil {
			object["error"] = target.err.Error()
		}
		if err := s.printJSON(object); err != nil {
			return err
		}
	}
	return nil
}
