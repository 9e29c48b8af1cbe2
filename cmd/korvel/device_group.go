package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device"
)

const (
	// maxConcurrentMemberQueries overlaps the round trips of Device.ListMembers.
	maxConcurrentMemberQueries = 256
	// maxEventBatchSize is the number of printed events that share the disk synchronization of one Acknowledge.
	maxEventBatchSize = 256
)

type groupAction func(ctx context.Context, group device.GroupID, arguments []string) error

func (s *deviceSession) newGroupCommands() []*cobra.Command {
	return []*cobra.Command{
		s.newCommand("create [USER...]", "Create a group and print its ID", cobra.ArbitraryArgs, s.withDevice(s.createGroup)),
		s.newCommand("groups", "List each group's ID, epoch and members", cobra.NoArgs, s.withDevice(s.listGroups)),
		s.newCommand("add GROUP USER...", "Add members", cobra.MinimumNArgs(2),
			s.withGroup(func(ctx context.Context, group device.GroupID, users []string) error {
				return s.printPosition(s.device.AddMembers(ctx, group, users...))
			})),
		s.newCommand("remove GROUP USER...", "Remove members", cobra.MinimumNArgs(2),
			s.withGroup(func(ctx context.Context, group device.GroupID, users []string) error {
				return s.printPosition(s.device.RemoveMembers(ctx, group, users...))
			})),
		s.newCommand("leave GROUP", "Leave a group", cobra.ExactArgs(1),
			s.withGroup(func(ctx context.Context, group device.GroupID, _ []string) error {
				return s.device.LeaveGroup(ctx, group)
			})),
		s.newSendCommand(),
		s.newCommand("receive", "Print the unread events", cobra.NoArgs, s.withDevice(s.printUnreadEvents)),
		s.newCommand("listen", "Stay online and print events until interrupted", cobra.NoArgs, s.withDevice(s.printEvents)),
	}
}

func (s *deviceSession) newSendCommand() (command *cobra.Command) {
	const keyFlag = "idempotency-key"
	var key string
	command = s.newCommand("send GROUP TEXT", "Send a message", cobra.ExactArgs(2),
		s.withDevice(func(ctx context.Context, arguments []string) error {
			group, err := device.ParseGroupID(arguments[0])
			if err != nil {
				return err
			}
			err = s.device.SyncGroup(ctx, group)
			// After a removal, SendWithKey still returns the position of an earlier call's message.
			if command.Flags().Changed(keyFlag) && (err == nil || errors.Is(err, device.ErrNotMember)) {
				return s.printPosition(s.device.SendWithKey(ctx, group, []byte(arguments[1]), key))
			} else if err != nil {
				return err
			}
			return s.printPosition(s.device.Send(ctx, group, []byte(arguments[1])))
		}))
	command.Flags().StringVar(&key, keyFlag, "", "repeating the command with this key within 7 days sends no second message")
	return command
}

// withGroup parses the first argument as a group ID and syncs that group.
func (s *deviceSession) withGroup(run groupAction) deviceAction {
	return s.withDevice(func(ctx context.Context, arguments []string) error {
		group, err := device.ParseGroupID(arguments[0])
		if err != nil {
			return err
		}
		if err := s.device.SyncGroup(ctx, group); err != nil {
			return err
		}
		return run(ctx, group, arguments[1:])
	})
}

func (s *deviceSession) printPosition(position device.Position, err error) error {
	if err != nil || !s.useJSON {
		return err
	}
	return s.printRecord("sequence", position.Sequence, "epoch", position.Epoch)
}

func (s *deviceSession) createGroup(ctx context.Context, users []string) error {
	// Claiming first means that a misspelled user leaves no empty group.
	var change device.Change
	for _, user := range users {
		keyPackage, err := s.device.ClaimKeyPackage(ctx, user)
		if err != nil {
			return err
		}
		change.Add = append(change.Add, keyPackage)
	}
	group, err := s.device.CreateGroup(ctx)
	if err != nil {
		return err
	}
	if len(users) > 0 {
		_, err = s.device.Commit(ctx, group, change)
	}
	return errors.Join(err, s.printRecord("group", group))
}

func (s *deviceSession) listGroups(ctx context.Context, _ []string) error {
	if err := s.device.Sync(ctx); err != nil {
		return err
	}
	groups := s.device.ListGroups()
	records := make([][]any, len(groups))
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentMemberQueries)
	for index, group := range groups {
		queries.Go(func() error {
			state, stateError := s.device.GetGroup(group)
			members, membersError := s.device.ListMembers(group)
			records[index] = []any{"group", group, "epoch", state.Epoch, "members", members}
			return errors.Join(stateError, membersError)
		})
	}
	if err := queries.Wait(); err != nil {
		return err
	}
	for _, fields := range records {
		if err := s.printRecord(fields...); err != nil {
			return err
		}
	}
	return nil
}

func (s *deviceSession) printUnreadEvents(ctx context.Context, _ []string) error {
	if err := s.device.Sync(ctx); err != nil {
		return err
	}
	// With a cancelled context, Receive returns stored events and never waits.
	waitContext, cancel := context.WithCancel(ctx)
	cancel()
	return s.printEventBatches(ctx, waitContext)
}

func (s *deviceSession) printEvents(ctx context.Context, _ []string) error {
	return s.printEventBatches(ctx, ctx)
}

// printEventBatches prints stored events until ctx ends, and waits for further ones until waitContext ends.
func (s *deviceSession) printEventBatches(ctx, waitContext context.Context) error {
	for {
		printed, err := s.printEventBatch(waitContext)
		err = cmp.Or(err, context.Cause(ctx))
		if len(printed) > 0 {
			if err := s.device.Acknowledge(printed...); err != nil {
				return err
			}
		}
		if errors.Is(waitContext.Err(), context.Canceled) && errors.Is(err, context.Cause(waitContext)) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// printEventBatch waits for one event, and prints it with those that are already stored.
func (s *deviceSession) printEventBatch(ctx context.Context) (printed []device.Event, _ error) {
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	for waitContext := ctx; len(printed) < maxEventBatchSize; waitContext = cancelled {
		event, err := s.device.Receive(waitContext)
		if len(printed) > 0 && errors.Is(err, context.Cause(cancelled)) {
			break
		} else if err == nil {
			err = s.printEvent(event)
		}
		if err != nil {
			return printed, err
		}
		printed = append(printed, event)
	}
	return printed, nil
}

func (s *deviceSession) printEvent(event device.Event) error {
	fields := []any{"group", event.Group, "sequence", event.Sequence, "kind", event.Kind.String(), "sender", event.Sender}
	switch event.Kind {
	case device.EventMessage:
		fields = append(fields, "text", string(event.Plaintext))
		if s.useJSON && !utf8.Valid(event.Plaintext) { // A JSON string has U+FFFD for each invalid byte.
			fields = append(fields, "plaintext_hex", hex.EncodeToString(event.Plaintext))
		}
	case device.EventGap, device.EventRestored:
		fields = append(fields, "last_sequence", event.LastSequence)
	case device.EventDeviceLinked, device.EventDeviceRevoked:
		fields = []any{"kind", event.Kind.String(), "device", event.Device.ID.String(), "name", event.Device.Name}
		if actor := event.Device.Actor; actor != (device.ID{}) {
			fields = append(fields, "actor", actor.String())
		}
	case device.EventMembersChanged:
		fields = append(fields, "changes", event.Changes)
	}
	if !event.Time.IsZero() {
		fields = append(fields, "time", formatUnixMilliseconds(event.Time.UnixMilli()))
	}
	return s.printRecord(fields...)
}
