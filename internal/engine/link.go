package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/follow"
	"korvel.example/korvel/internal/engine/outergroup"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const linkPollDelay = 20 * time.Millisecond

func computeLinkCode(user string, deviceKey []byte) string {
	return korvelv1.FormatLinkCode(korvelv1.ComputeKeyFingerprint(user, deviceKey))
}

// Link is a new device that waits for a sibling's approval. Wait and Close must not overlap.
type Link struct {
	device     *Device
	request    *virtualclient.JoinRequest
	isComplete bool
}

// BeginLink registers this device with the account of config.User, to be approved by a sibling.
func BeginLink(ctx context.Context, config Config) (*Link, error) {
	d, err := connectUnenrolled(ctx, config, false)
	if err != nil {
		return nil, err
	}
	link := &Link{device: d}
	if err := link.register(ctx); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return link, nil
}

func (l *Link) register(ctx context.Context) error {
	d := l.device
	var err error
	l.request, err = d.account.PrepareJoinRequest()
	if err != nil {
		return err
	}
	_, err = d.callWithSignIn(ctx, korvelv1.SignIn_LINK, d.ID(), func(signIn *korvelv1.SignIn) *korvelv1.Request {
		request := &korvelv1.RequestLinkRequest{
			SignIn: signIn, DeviceName: d.config.Name, KeyPackage: l.request.KeyPackage.Marshal(), AcceptsEscrowKey: true,
		}
		return &korvelv1.Request{Body: &korvelv1.Request_RequestLink{RequestLink: request}}
	})
	return err
}

// Code returns the text, also suitable for a QR code, to pass to ApproveLink on a sibling. It is a
// fingerprint of this device's key and is not secret.
func (l *Link) Code() string {
	return computeLinkCode(l.device.User(), l.device.session.PublicKey())
}

// Close abandons the link. It does nothing after Wait has returned the Device.
func (l *Link) Close() error {
	if l.isComplete {
		return nil
	}
	return l.device.Close()
}

// Wait returns the Device once a sibling has approved it and its groups are imported. On an error
// the Link is closed; if the approval had arrived, Open resumes the device.
func (l *Link) Wait(ctx context.Context) (*Device, error) {
	request := &korvelv1.Request{Body: &korvelv1.Request_GetLink{GetLink: &korvelv1.GetLinkRequest{}}}
	for !l.isComplete {
		response, err := l.device.session.Call(ctx, request)
		if failure.HasCode(err, korvelv1.Error_NOT_FOUND) {
			err = backoff.Sleep(ctx, linkPollDelay)
		} else if err == nil {
			err = l.join(ctx, response.GetLink())
			l.isComplete = err == nil
		}
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	return l.device, nil
}

func (l *Link) join(ctx context.Context, response *korvelv1.GetLinkResponse) error {
	d := l.device
	welcome, err := follow.ParseWelcome(response.GetWelcome())
	if err != nil {
		return err
	}
	transition, transfer, err := l.request.Join(welcome)
	if err != nil {
		return err
	}
	sequence := response.GetRecord().GetSequence()
	if transfer == nil {
		transfer = &virtualclient.Transfer{}
	} else if snapshotSequence, size := binary.Uvarint(transfer.ApplicationData); size > 0 {
		sequence = min(sequence, snapshotSequence)
		d.account.AdoptLinkData(transfer.ApplicationData[size:], transfer)
	}
	d.account.AddTransferredEpochs(transfer)

	for _, transferred := range transfer.Groups {
		if len(transferred.GroupID) != len(GroupID{}) || !d.groups.GetOrAdd(GroupID(transferred.GroupID)).Follower.BeginImport(transferred) {
			return fmt.Errorf("%w: invalid or repeated group ID %x", virtualclient.ErrMalformed, transferred.GroupID)
		}

	}
	if err := d.account.Activate(transition, response.GetRecord(), sequence); err != nil {
		return err
	}
	err = concurrency.RunParallel(ctx, len(transfer.Groups), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		g := d.groups.Find(GroupID(transfer.Groups[index].GroupID))
		return g.Follower.FinishImport(ctx, transfer.Groups[index])
	})
	if err != nil {
		return err
	}
	return errors.Join(d.session.WaitUntilResumed(ctx), d.account.AnnounceFirstCatchUpKey(ctx), d.writer.Flush(ctx))
}

// ApproveLink adds the device that shows code, and transfers the state of every group to it.
func (d *Device) ApproveLink(ctx context.Context, code string) (ID, error) {
	keyPackage, err := d.findLinkRequest(ctx, code)
	if err == nil {
		err = d.account.AnnounceFirstCatchUpKey(ctx)
	}
	if err != nil {
		return ID{}, err
	}
	endApproval := d.account.BeginApproval()
	defer endApproval()
	for err = account.ErrEvictable; errors.Is(err, account.ErrEvictable); {
		err = d.transferGroups(ctx, keyPackage)
	}
	if err == nil {
		err = d.groups.EndUnreportedEvictions(ctx)
	}
	if err == nil { // AddDevice may have found its commit in a push, which does not wait for the ledger (P9).
		err = d.prepareLink(ctx, keyPackage.Leaf.SignatureKey)
	}
	if err != nil {
		return ID{}, err
	}
	// The new device could not send from a leaf of the old last-resort package without a commit.
	return ID(keyPackage.Leaf.SignatureKey), d.account.FillPool(ctx)
}

func (d *Device) transferGroups(ctx context.Context, keyPackage *mls.KeyPackage) error {
	revocationCount := d.account.GetRevocationCount()
	if err := d.prepareLink(ctx, keyPackage.Leaf.SignatureKey); err != nil {
		return err
	} else if err := d.groups.EndEvictions(ctx); err != nil {
		return err
	}
	minEpochs, err := d.groups.ShrinkTransfer(ctx)
	if err != nil {
		return err
	}
	return d.account.AddDevice(ctx, keyPackage, revocationCount, func(ctx context.Context, transfer *virtualclient.Transfer) error {
		if slices.ContainsFunc(d.groups.List(), (*outergroup.Group).IsEvictable) {
			return account.ErrEvictable
		}
		_, err := d.groups.ExportGroups(ctx, transfer, minEpochs)
		return err
	})
}

// findLinkRequest returns the inner KeyPackage whose own signature key matches code, so the service
// cannot substitute a device.
func (d *Device) findLinkRequest(ctx context.Context, code string) (*mls.KeyPackage, error) {
	devices, err := d.account.ListDevices(ctx)
	if err != nil {
		return nil, err
	}
	normalised := korvelv1.NormaliseCode(code)
	for _, device := range devices {
		keyPackage, err := mls.ParseKeyPackage(device.KeyPackage)
		if err == nil && device.State == korvelv1.Device_LINKING &&
			computeLinkCode(d.User(), keyPackage.Leaf.SignatureKey) == normalised {
			return keyPackage, d.awaitOutdatedLink(ctx, device)
		}
	}
	return nil, fmt.Errorf("%w: %q", failure.ErrUnknownLinkCode, code)
}

// outdatedLinkDelay outlasts the answers on which a group's leader wraps messages, and a message's wait for the log.
const outdatedLinkDelay = korvelv1.ClientVersionLifetime + 5*time.Second

// awaitOutdatedLink precedes the transfer to device. If its SDK cannot unwrap messages, every group must first know of
// its link request (P7).
func (d *Device) awaitOutdatedLink(ctx context.Context, device *korvelv1.Device) error {
	if device.ClientVersion >= korvelv1.ClientVersion4 || len(d.groups.List()) == 0 {
		return nil
	}
	return backoff.Sleep(ctx, outdatedLinkDelay)
}

// prepareLink makes the device with key a recipient in the repairs' later evictions, until the next revocation.
// If that device is already linked, it instead waits until no restore can lose the link.
func (d *Device) prepareLink(ctx context.Context, key []byte) error {
	body := &korvelv1.Request_PrepareLink{PrepareLink: &korvelv1.PrepareLinkRequest{DeviceKey: key}}
	_, err := d.session.Call(ctx, &korvelv1.Request{Body: body})
	return err
}
