package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/protocol/undo"
	"korvel.example/korvel/internal/protocol/username"
	"korvel.example/korvel/internal/service/admin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// reviewDecider applies a decision, as undo.ReviewClient.DecideReview does.
type reviewDecider func(
	ctx context.Context, seen *korvelv1.Review, revokedKeys [][]byte, removed []*korvelv1.MembershipChange,
) (*korvelv1.Review, error)

func (s *adminSession) openReview(ctx context.Context, arguments []string) (*korvelv1.Review, reviewDecider, error) {
	key, err := s.findRevokedKey(ctx, arguments[0], arguments[1])
	if err != nil {
		return nil, nil, err
	}
	client := admin.NewReviewClient(selectingClient{s.client, arguments[1]}, arguments[0])
	review, err := client.GetReview(ctx, key)
	return review, client.DecideReview, err
}

func (s *deviceSession) openReview(ctx context.Context, arguments []string) (*korvelv1.Review, reviewDecider, error) {
	target, err := s.findTarget(ctx, arguments[0], isRevoked)
	if err != nil {
		return nil, nil, err
	}
	review, err := s.device.GetReview(ctx, target)
	return review, s.decideReview, err
}

func (s *deviceSession) decideReview(
	ctx context.Context, seen *korvelv1.Review, revokedKeys [][]byte, removed []*korvelv1.MembershipChange,
) (*korvelv1.Review, error) {
	var ids []device.ID
	for _, key := range revokedKeys {
		ids = append(ids, device.ID(key))
	}
	review, err := s.device.DecideReview(ctx, seen, ids, removed)
	for _, id := range ids { // The groups need this device's refresh.
		if err == nil {
			err = s.finishRevocation(ctx, id)
		}
	}
	return review, err
}

// reviewOptions are the flags of the command review.
type reviewOptions struct {
	deviceSelectors, additionSelectors []string
	listID                             string
}

func (c *changeCommands) newReviewCommand() *cobra.Command {
	options := &reviewOptions{}
	command := c.newCommand("review "+strings.Join(c.targetNames, " "),
		"List who has access through a revoked device, and decide who keeps it", cobra.ExactArgs(len(c.targetNames)),
		func(ctx context.Context, arguments []string) error { return c.runReview(ctx, arguments, options) })
	flags := command.Flags()
	flags.StringArrayVar(&options.deviceSelectors, "revoke", nil, "revoke this listed `DEVICE`; repeatable")
	flags.StringArrayVar(&options.additionSelectors, "remove", nil,
		"remove this `USER` from each listed group, or undo the one change with this ID; repeatable")
	flags.StringVar(&options.listID, "close", "", "keep the other entries of the list with this `ID`, and close the review")
	return command
}

func (c *changeCommands) runReview(ctx context.Context, arguments []string, options *reviewOptions) error {
	review, decide, err := c.openReview(ctx, arguments)
	if err != nil {
		return err
	} else if len(options.deviceSelectors)+len(options.additionSelectors)+len(options.listID) == 0 {
		return c.printReview(review)
	}
	revokedKeys, removed, err := selectReviewEntries(review, options)
	if err != nil {
		return err
	}
	if !strings.EqualFold(options.listID, computeListID(review)) { // An outdated list must not delay the revocations.
		review = &korvelv1.Review{DeviceKey: review.DeviceKey}
	}
	if review, err = decide(ctx, review, revokedKeys, removed); err != nil {
		return err
	}
	if err = c.printReview(review); err == nil && options.listID != "" && review.IsOpen {
		return newAdminError(adminExitIncomplete, "the review is still open, because the list differs from list %q", options.listID)
	}
	return err
}

func selectReviewEntries(review *korvelv1.Review, options *reviewOptions) (keys [][]byte, removed []*korvelv1.MembershipChange, _ error) {
	for _, selector := range options.deviceSelectors {
		key, err := selectDeviceKey(review.Devices, selector, isUnrevoked)
		if err != nil {
			return nil, nil, fmt.Errorf("--revoke names no single device of the review, so nothing was changed: %w", err)
		}
		keys = append(keys, key)
	}
	for _, selector := range options.additionSelectors {
		previousCount := len(removed)
		for _, addition := range review.Additions {
			if username.AreEqual(addition.User, selector) || strings.EqualFold(hex.EncodeToString(addition.Id), selector) {
				removed = append(removed, addition)
			}
		}
		if len(removed) == previousCount {
			return nil, nil, newAdminError(adminExitNotFound, "--remove %q names no user or change of the review, so nothing was changed", selector)
		}
	}
	return keys, removed, nil
}

// computeListID identifies the entries of review. It is long enough that a thief cannot produce another list with it.
func computeListID(review *korvelv1.Review) string {
	entries := undo.ListReviewEntries(review)
	slices.Sort(entries)
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(entries, "\n"))))
}

// describeReview takes the review of a status that was requested with count_changes, or nil.
func describeReview(review *korvelv1.Review) string {
	switch {
	case review == nil:
		return "unknown"
	case review.IsOpen:
		return "open"
	}
	return "closed"
}

// describeOpenReview says what review lists. command prints the whole list.
func describeOpenReview(review *korvelv1.Review, command string) string {
	additionCount := fmt.Sprint(len(review.Additions))
	if !review.IsComplete || len(review.NextCursor) > 0 || review.NeedsAdministrator {
		additionCount = "at least " + additionCount
	}
	deviceCount := len(undo.ListReviewEntries(review)) - len(review.Additions)
	return fmt.Sprintf("A review is open. Active devices that this one approved: %d. Members that it added: %s. "+
		"They keep their access until you decide: %s", deviceCount, additionCount, command)
}

func (c *changeCommands) printReview(review *korvelv1.Review) error {
	if c.useJSON {
		object := convertProtoMessage(review)
		object["list_id"] = computeListID(review)
		return c.printJSON(object)
	}
	var rows [][]any
	if review.IsOpen {
		rows = buildReviewRows(review)
	}
	for _, decision := range review.Decisions {
		decider := "administrator " + decision.Administrator
		if decision.Administrator == "" {
			decider = "device " + nameReviewedDevice(review, decision.DeviceKey)
		}
		text := fmt.Sprintf("Decided by %s at %s.", decider, formatUnixMilliseconds(decision.UnixMs))
		if review.IsOpen {
			text += " That device could be a thief's, so its decision counts only there."
		}
		rows = append(rows, []any{text})
	}
	switch {
	case !review.IsOpen:
		rows = append(rows, []any{"The review is closed."})
	case review.NeedsAdministrator:
		rows = append(rows, []any{"The review is open. Users were also added to a group that you are no longer in: ask the help desk to decide."})
	default:
		rows = append(rows, []any{fmt.Sprintf(
			"The review is open. Name the thief's entries with --revoke DEVICE and --remove USER, and keep the others with --close %s.",
			computeListID(review))})
	}
	return c.printTable(rows)
}

func buildReviewRows(review *korvelv1.Review) (rows [][]any) {
	if len(review.Devices) > 0 {
		rows = append(rows, []any{"DEVICE", "TIME", "APPROVED BY", "STATE"})
		for _, entry := range review.Devices {
			state := formatEnumValue(entry.State)
			if bytes.Equal(entry.Key, review.ReporterKey) {
				state += ", reported the theft"
			}
			rows = append(rows, []any{
				formatNamedDevice(entry.Name, entry.Key), formatUnixMilliseconds(entry.ApprovedUnixMs),
				nameReviewedDevice(review, entry.ApprovedBy), state,
			})
		}
		rows = append(rows, nil)
	}
	if len(review.Additions) > 0 {
		rows = append(rows, []any{"USER", "TIME", "ADDED BY", "GROUP", "CHANGE", "STATE"})
		for _, addition := range review.Additions {
			actor := "user " + addition.Actor
			if addition.Actor == "" {
				actor = nameReviewedDevice(review, addition.DeviceKey)
			}
			rows = append(rows, []any{
				addition.User, formatUnixMilliseconds(addition.UnixMs), actor, hex.EncodeToString(addition.GroupId),
				hex.EncodeToString(addition.Id), formatEnumValue(addition.State),
			})
		}
		rows = append(rows, nil)
	}
	return rows
}

func nameReviewedDevice(review *korvelv1.Review, key []byte) string {
	if bytes.Equal(key, review.DeviceKey) {
		return "the device"
	} else if len(key) == 0 {
		return "nobody: a recovery"
	}
	for _, entry := range review.Devices {
		if bytes.Equal(entry.Key, key) {
			return formatNamedDevice(entry.Name, key)
		}
	}
	return abbreviateDeviceKey(key)
}
