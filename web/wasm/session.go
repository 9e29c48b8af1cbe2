//go:build js

package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// call has the parameters of all methods.
type call struct {
	id        int
	method    string
	plaintext []byte

	Addresses, Users []string
	IssuerKeys       []ed25519.PublicKey
	User, Name, Code string
	Key              *string
	Group            device.GroupID
	Device           deviceID
	Receipts         []int
	Since            time.Time
	ShowsCode        bool
	IsBackground     bool
}

type session struct {
	config device.Config
	device *device.Device
	// isStarting excludes a second device on the store.
	isStarting bool
	// unacknowledged holds events by their receipt, which is the ID of the call that returned them.
	unacknowledged sync.Map
}

func signIn(ctx context.Context, nonce string) (string, error) {
	token, err := awaitPromise(ctx, host.Call("signIn", nonce))
	return token.String(), err
}

func (s *session) runCall(ctx context.Context, c call) (any, error) {
	switch c.method {
	case "configure":
		s.config = device.Config{
			Client: transport.Dial(transport.Config{Addresses: c.Addresses}), Store: databaseStore{host.Get("database")},
			SignIn: signIn, IssuerKeys: c.IssuerKeys, DeliverOwnMessages: true,
		}
		return true, nil
	case "open", "enrol", "recover", "link":
		if s.device != nil || s.isStarting {
			return nil, fmt.Errorf("%w: %s: the session has a device or is starting one", device.ErrAlreadyEnrolled, c.method)
		}
		s.isStarting = true
		started, err := s.startDevice(ctx, c)
		s.device, s.isStarting = started, false
		if err != nil {
			return nil, err
		}
		return object{"id": started.ID().String(), "user": started.User()}, nil
	case "close":
		if s.device == nil {
			return true, nil
		}
		return true, s.device.Close()
	}
	return s.callDevice(ctx, c)
}

func (s *session) startDevice(ctx context.Context, c call) (*device.Device, error) {
	config := s.config
	config.User, config.Name = c.User, c.Name
	switch c.method {
	case "open":
		return device.Open(config)
	case "enrol":
		return device.Enrol(ctx, config)
	case "recover":
		if c.ShowsCode {
			config.ShowRecoveryCode = func(code string) { host.Call("reportProgress", c.id, code) }
		}
		return device.Recover(ctx, config)
	}
	link, err := device.BeginLink(ctx, config)
	if err != nil {
		return nil, err
	}
	host.Call("reportProgress", c.id, link.Code())
	return link.Wait(ctx)
}

func (s *session) callDevice(ctx context.Context, c call) (any, error) {
	d, sibling := s.device, device.ID(c.Device)
	switch c.method {
	case "sync":
		return true, d.Sync(ctx)
	case "setBackground":
		s.config.Client.SetBackground(c.IsBackground)
		return true, nil
	case "createGroup":
		return d.CreateGroup(ctx)
	case "listGroups":
		return encodeList(d.ListGroups(), device.GroupID.String), nil
	case "listMembers":
		users, err := d.ListMembers(c.Group)
		return append([]string{}, users...), err
	case "addMembers":
		return encodePosition(d.AddMembers(ctx, c.Group, c.Users...))
	case "removeMembers":
		return encodePosition(d.RemoveMembers(ctx, c.Group, c.Users...))
	case "leaveGroup":
		return true, d.LeaveGroup(ctx, c.Group)
	case "send":
		if c.Key == nil {
			return encodePosition(d.Send(ctx, c.Group, c.plaintext))
		}
		return encodePosition(d.SendWithKey(ctx, c.Group, c.plaintext, *c.Key))
	case "receive":
		event, err := d.Receive(ctx)
		if err == nil {
			s.unacknowledged.Store(c.id, event)
		}
		return event, err
	case "acknowledge":
		return true, s.acknowledgeEvents(c.Receipts)
	case "approveLink":
		id, err := d.ApproveLink(ctx, c.Code)
		return id.String(), err
	case "approveRecovery":
		return true, d.ApproveRecovery(ctx, c.Code)
	case "listDevices":
		devices, err := d.ListDevices(ctx)
		return encodeList(devices, encodeDevice), err
	case "revoke":
		status, err := d.Revoke(ctx, sibling)
		return encodeStatus(status), err
	case "getRevocation":
		status, err := d.GetRevocation(ctx, sibling)
		return encodeStatus(status), err
	case "watchRevocation":
		status, err := d.WatchRevocation(ctx, sibling, func(status *korvelv1.RevocationStatus) {
			host.Call("reportProgress", c.id, encodeStatus(status))
		})
		return encodeStatus(status), err
	case "listSentMessages":
		messages, err := d.ListSentMessages(ctx, sibling, c.Since)
		return encodeList(messages, encodeSentMessage), err
	case "listMembershipChanges":
		changes, err := d.ListMembershipChanges(ctx, sibling, c.Since)
		return encodeList(changes, encodeMembershipChange), err
	case "undoAllMembershipChanges":
		changes, err := d.UndoAllMembershipChanges(ctx, sibling, c.Since)
		return encodeList(changes, encodeMembershipChange), err
	}
	return nil, fmt.Errorf("%w: unknown method %q", device.ErrInvalidArgument, c.method)
}

func (s *session) acknowledgeEvents(receipts []int) error {
	var events []device.Event
	for _, receipt := range receipts {
		if event, isFound := s.unacknowledged.Load(receipt); isFound {
			events = append(events, event.(device.Event))
		}
	}
	if err := s.device.Acknowledge(events...); err != nil {
		return err
	}
	for _, receipt := range receipts {
		s.unacknowledged.Delete(receipt)
	}
	return nil
}
