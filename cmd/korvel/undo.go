package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// changeClient acts on the membership changes of one revoked device.
type changeClient interface {
	ListChanges(context.Context) ([]*korvelv1.MembershipChange, error)
	UndoChanges(context.Context, []*korvelv1.MembershipChange) ([]*korvelv1.MembershipChange, error)
	UndoAllChanges(context.Context) ([]*korvelv1.MembershipChange, error)
	ListSentMessages(context.Context) ([]*korvelv1.SentMessage, error)
}

// changeCommands builds the commands changes, undo, messages and review, of korvel admin or of korvel device.
type changeCommands struct {
	*clientSession
	// targetNames are the leading arguments, which openClient resolves.
	targetNames []string
	newCommand  func(use, short string, check cobra.PositionalArgs, run func(context.Context, []string) error) *cobra.Command
	openClient  func(ctx context.Context, arguments []string, since time.Time) (changeClient, error)
	openReview  func(ctx context.Context, arguments []string) (*korvelv1.Review, reviewDecider, error)

	since      time.Time
	selectsAll bool
}

func (s *adminSession) newChangeCommands() []*cobra.Command {
	c := &changeCommands{clientSession: &s.clientSession, targetNames: []string{"USER", "DEVICE"}, newCommand: s.newSubcommand}
	c.openReview = s.openReview
	c.openClient = func(ctx context.Context, arguments []string, since time.Time) (changeClient, error) {
		key, err := s.findRevokedKey(ctx, arguments[0], arguments[1])
		return admin.NewUndoClient(selectingClient{s.client, arguments[1]}, arguments[0], key, since), err
	}
	return c.buildCommands()
}

func (s *deviceSession) newChangeCommands() []*cobra.Command {
	c := &changeCommands{clientSession: &s.clientSession, targetNames: []string{"DEVICE"}, openReview: s.openReview}
	c.newCommand = func(use, short string, check cobra.PositionalArgs, run func(context.Context, []string) error) *cobra.Command {
		return s.newCommand(use, short, check, s.withDevice(run))
	}
	c.openClient = func(ctx context.Context, arguments []string, since time.Time) (changeClient, error) {
		target, err := s.findTarget(ctx, arguments[0], isRevoked)
		return ownerChangeClient{s.device, target, since}, err
	}
	return c.buildCommands()
}

type ownerChangeClient struct {
	device *device.Device
	target device.ID
	since  time.Time
}

func (c ownerChangeClient) ListChanges(ctx context.Context) ([]*korvelv1.MembershipChange, error) {
	return c.device.ListMembershipChanges(ctx, c.target, c.since)
}

func (c ownerChangeClient) UndoChanges(
	ctx context.Context, selected []*korvelv1.MembershipChange,
) ([]*korvelv1.MembershipChange, error) {
	return c.device.UndoMembershipChanges(ctx, c.target, c.since, selected...)
}

func (c ownerChangeClient) UndoAllChanges(ctx context.Context) ([]*korvelv1.MembershipChange, error) {
	return c.device.UndoAllMembershipChanges(ctx, c.target, c.since)
}

func (c *changeCommands) buildCommands() []*cobra.Command {
	target := strings.Join(c.targetNames, " ")
	list := c.newCommand("changes "+target, "List a revoked device's membership changes",
		cobra.ExactArgs(len(c.targetNames)), c.listChanges)
	undo := c.newCommand("undo "+target+" {CHANGE... | --all --since TIME}",
		"Remove the users whom a revoked device added, and restore the groups that it emptied", c.checkUndoArguments, c.undoChanges)
	undo.Flags().BoolVar(&c.selectsAll, "all", false, "undo every change from --since on")
	messages := c.newCommand("messages "+target, "List the positions of the messages that a revoked device sent",
		cobra.ExactArgs(len(c.targetNames)), c.listSentMessages)
	commands := []*cobra.Command{list, undo, messages}
	for _, command := range commands {
		command.Flags().Func("since", "the `TIME` of the theft, such as "+timeExamples, func(text string) (err error) {
			c.since, err = parsePastTime(text, time.Now())
			return err
		})
	}
	return append(commands, c.newReviewCommand())
}

const timeExamples = `36h (ago), 2027-01-08, "2027-01-08 09:30" (local time) or 2027-01-08T09:30:00Z`

// parsePastTime refuses a time after now, which would hide every change.
func parsePastTime(text string, now time.Time) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil {
		return now.Add(-age.Abs()), nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		parsed, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), now.Location())
		if err == nil && parsed.After(now) {
			return parsed, fmt.Errorf("%s is in the future", parsed.Format(time.RFC3339))
		} else if err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, errors.New("expected a time such as " + timeExamples)
}

func (c *changeCommands) checkUndoArguments(_ *cobra.Command, arguments []string) error {
	switch idCount := len(arguments) - len(c.targetNames); {
	case idCount < 0 || c.selectsAll == (idCount > 0):
		return fmt.Errorf("expected %s, and either change IDs or --all", strings.Join(c.targetNames, " and "))
	case c.selectsAll && c.since.IsZero():
		return errors.New("--all needs --since, or it would also remove the users whom the owner added")
	}
	return nil
}

func (c *changeCommands) listChanges(ctx context.Context, arguments []string) error {
	client, err := c.openClient(ctx, arguments, c.since)
	if err != nil {
		return err
	}
	return c.printChanges(client.ListChanges(ctx))
}

func (c *changeCommands) undoChanges(ctx context.Context, arguments []string) error {
	var ids [][]byte
	for _, text := range arguments[len(c.targetNames):] {
		id, err := hex.DecodeString(text)
		if err != nil {
			return newUnknownChangeError(text)
		}
		ids = append(ids, id)
	}
	// The service reports a conflict of ids, for which theftUnixMs is zero.
	theftUnixMs, _ := servicepb.ResolveTheftTime(c.since.UnixMilli(), ids)
	if theftUnixMs > 0 && !c.since.IsZero() {
		c.since = time.UnixMilli(theftUnixMs)
	}
	client, err := c.openClient(ctx, arguments, c.since)
	if err != nil {
		return err
	}
	if c.selectsAll {
		return c.printChanges(client.UndoAllChanges(ctx))
	}
	changes, err := client.ListChanges(ctx)
	if err != nil {
		return err
	}
	changesByID := indexChanges(changes)
	var selected []*korvelv1.MembershipChange
	for _, id := range ids {
		change := changesByID[servicepb.GetChangeDigest(id)]
		if change == nil {
			return newUnknownChangeError(hex.EncodeToString(id))
		}
		change.Id = id // It has the time of the list that showed it.
		selected = append(selected, change)
	}
	changes, err = client.UndoChanges(ctx, selected)
	if err == nil && theftUnixMs > 0 && c.since.IsZero() {
		err = c.updateChanges(ctx, arguments, changes, time.UnixMilli(theftUnixMs))
	}
	return c.printChanges(changes, err)
}

func newUnknownChangeError(id string) error {
	return newAdminError(adminExitNotFound, "no change has the ID %q; nothing was undone", id)
}

// indexChanges maps the digests of the IDs to changes.
func indexChanges(changes []*korvelv1.MembershipChange) map[string]*korvelv1.MembershipChange {
	changesByID := map[string]*korvelv1.MembershipChange{}
	for _, change := range changes {
		changesByID[servicepb.GetChangeDigest(change.Id)] = change
	}
	return changesByID
}

// updateChanges replaces the elements of changes that the list from since on has too. That list alone can lack
// the thief's changes in other groups, because an ID has the time of its own group's first change.
func (c *changeCommands) updateChanges(ctx context.Context, arguments []string, changes []*korvelv1.MembershipChange, since time.Time) error {
	client, err := c.openClient(ctx, arguments, since)
	if err != nil {
		return err
	}
	laterChanges, err := client.ListChanges(ctx)
	changesByID := indexChanges(laterChanges)
	for index, change := range changes {
		changes[index] = cmp.Or(changesByID[servicepb.GetChangeDigest(change.Id)], change)
	}
	return err
}

// printChanges prints the list, and then what remains to be done.
func (c *changeCommands) printChanges(changes []*korvelv1.MembershipChange, err error) error {
	if err != nil {
		return err
	}
	rows, advice := [][]any{{"CHANGE", "TIME", "GROUP", "BY", "ACTION", "USER", "STATE"}}, [][]any{nil}
	additionCount, removalCount := 0, 0
	for _, change := range changes {
		actor := "the device"
		if change.Actor != "" {
			actor = "user " + change.Actor
		}
		rows = append(rows, []any{
			hex.EncodeToString(change.Id), formatUnixMilliseconds(change.UnixMs), hex.EncodeToString(change.GroupId),
			actor, formatEnumValue(change.Kind), change.User, formatEnumValue(change.State),
		})
		switch format, hasAdvice := adviceFormats[change.State]; {
		case hasAdvice:
			advice = append(advice, []any{fmt.Sprintf(format, change.GroupId, change.User)})
		case change.State != korvelv1.MembershipChange_UNDOABLE:
		case change.Kind == korvelv1.MembershipChange_ADDED:
			additionCount++
		default:
			removalCount++
		}
	}
	if additionCount > 0 {
		advice = append(advice, []any{fmt.Sprintf(`Added users who can still read: %d. The command "undo" removes them.`, additionCount)})
	}
	if removalCount > 0 {
		advice = append(advice, []any{fmt.Sprintf(`Users of emptied groups: %d. The command "undo" lets them rejoin.`, removalCount)})
	}
	if len(advice) == 1 && c.since.IsZero() && slices.ContainsFunc(changes, isSupersededAddition) {
		advice = append(advice, []any{"A former member may still be able to read old messages. Give the time of the theft with --since."})
	} else if len(advice) == 1 {
		advice = append(advice, []any{"Nothing is left to undo."})
	}
	return c.printResult(&korvelv1.ListMembershipChangesResponse{Changes: changes}, append(rows, advice...))
}

// isSupersededAddition is true for the changes that a list with a time of theft may show as undoable.
func isSupersededAddition(change *korvelv1.MembershipChange) bool {
	return change.Kind == korvelv1.MembershipChange_ADDED && change.State == korvelv1.MembershipChange_SUPERSEDED
}

// adviceFormats take a group ID and a user.
var adviceFormats = map[korvelv1.MembershipChange_State]string{
	korvelv1.MembershipChange_NEEDS_ADD:           "A member of group %x must add %q again.",
	korvelv1.MembershipChange_GROUP_EMPTY:         "Group %x has no member who could add %q again. Give the time of the theft with --since.",
	korvelv1.MembershipChange_NEEDS_ADMINISTRATOR: "The owner is no longer in group %x. Ask a member to undo the change of %q. The help desk can, if that user is of its organization or of a partner.",
}

// describeChangeCount takes a status that was requested with count_changes.
func describeChangeCount(status *korvelv1.RevocationStatus) string {
	if status == nil || status.MembershipChangeCount == nil {
		return "unknown"
	}
	return fmt.Sprint(*status.MembershipChangeCount)
}
