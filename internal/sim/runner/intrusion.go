package runner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/undo"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/sim/audit"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/stolen"
	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const (
	firstIntrusionGroup = 1 << 42
	// The accomplice is added to one in groupsPerIntrusion of the user's planned groups.
	groupsPerIntrusion = 50
	intrusionUserCount = 3
)

// intrusion is the stolen device action change_members and its undo. Removals and the leave happen in an
// extra group, because the planned traffic needs the planned members.
type intrusion struct {
	*theft
	// These three users are outside the plan. The accomplice adds invitee.
	accomplice, invitee, removed *engine.Device
	// members holds a local colleague in each group that the accomplice joins.
	members      map[engine.GroupID]*simulatedDevice
	extraGroup   int
	extraGroupID engine.GroupID
	startTime    time.Time
}

// prepareIntrusion does nothing unless the workload has the action.
func (t *theft) prepareIntrusion(ctx context.Context) (err error) {
	if !slices.Contains(t.StolenDeviceActions, workload.ActionChangeMembers) {
		return nil
	}
	i := &intrusion{theft: t, extraGroup: firstIntrusionGroup + t.User}
	t.intrusion, i.extraGroupID = i, t.worker.buildGroupID(i.extraGroup)
	devices := [intrusionUserCount]**engine.Device{&i.accomplice, &i.invitee, &i.removed}
	for offset, device := range devices {
		if *device, err = t.enrolUnplannedUser(ctx, len(t.worker.plan.Users)+len(devices)*t.User+offset); err != nil {
			return err
		}
	}
	colleague := t.getColleagueDevice()
	i.members = map[engine.GroupID]*simulatedDevice{i.extraGroupID: colleague}
	for _, group := range t.Groups {
		owner := t.worker.getOwner(group)
		if owner != nil && owner.isOnline && len(i.members) <= max(1, len(t.Groups)/groupsPerIntrusion) {
			i.members[t.worker.buildGroupID(group)] = owner
		}
	}
	colleague.Connect()
	if err := colleague.CreateGroupWithID(ctx, i.extraGroupID); err != nil {
		return err
	}
	if _, err := colleague.AddMembers(ctx, i.extraGroupID, t.getUserName(), i.removed.User()); err != nil {
		return err
	}
	return t.device.SyncGroup(ctx, i.extraGroupID)
}

// enrolUnplannedUser returns a device in the revoked user's organization that records no history.
func (t *theft) enrolUnplannedUser(ctx context.Context, user int) (*engine.Device, error) {
	w := t.worker
	name, organization := w.formatUserName(user), w.plan.GetOrganization(t.User).FormatName()
	return engine.Enrol(ctx, engine.Config{
		User: name, Name: "desktop", Client: w.setupClients[user%len(w.setupClients)], Store: store.NewMemory(),
		Shared: w.shared, Logger: w.logger.With("user", user), KeyPackageCount: 1, SelfUpdateInterval: -1,
		HandleEvent: func(engine.Event) {},
		SignIn: func(ctx context.Context, nonce string) (string, error) {
			return w.buildSignIn(organization, name)(ctx, nonce)
		},
	})
}

func (i *intrusion) changeMembers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, i.worker.Workload.Duration.Duration+operationTimeout)
	defer cancel()
	i.startTime = time.Now()
	for group := range i.members {
		if _, err := i.device.AddMembers(ctx, group, i.accomplice.User()); err != nil {
			return err
		}
		if err := i.accomplice.SyncGroup(ctx, group); err != nil {
			return err
		}
	}
	_, inviteErr := i.accomplice.AddMembers(ctx, i.extraGroupID, i.invitee.User())
	_, removeErr := i.device.RemoveMembers(ctx, i.extraGroupID, i.removed.User())
	return errors.Join(inviteErr, removeErr, i.device.LeaveGroup(ctx, i.extraGroupID))
}

// undoChanges acts as the help desk, and as the colleague who adds the missing users again.
func (i *intrusion) undoChanges(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, i.worker.Workload.Duration.Duration+operationTimeout)
	defer cancel()
	for group := range i.members { // A repair may just have replaced the accomplice's leaf.
		if err := i.accomplice.SyncGroup(ctx, group); err != nil {
			return err
		}
	}
	secrets, err := i.accomplice.ExportSecrets()
	if err != nil {
		return err
	}
	changes, err := i.undoAsAdministrator(ctx, i.startTime,
		func(ctx context.Context, client undo.Client) ([]*korvelv1.MembershipChange, error) {
			return client.UndoAllChanges(ctx)
		})
	if err != nil {
		return err
	}
	changes = slices.DeleteFunc(changes, func(change *korvelv1.MembershipChange) bool {
		return i.emptiedGroups != nil && slices.Contains(i.emptiedGroups.ids, engine.GroupID(change.GroupId))
	})
	err = errors.Join(i.checkChanges(changes), i.addMissingUsers(ctx, changes))
	for group, member := range i.members {
		err = errors.Join(err, i.checkExclusion(ctx, secrets, group, member))
	}
	return errors.Join(err, i.accomplice.Close(), i.invitee.Close(), i.removed.Close())
}

// undoAsAdministrator calls undoChanges with a client for the device's changes from since on.
func (t *theft) undoAsAdministrator(
	ctx context.Context, since time.Time, undoChanges func(context.Context, undo.Client) ([]*korvelv1.MembershipChange, error),
) ([]*korvelv1.MembershipChange, error) {
	helpDesk := t.newAdministrator()
	defer helpDesk.close()
	changes, err := callAsAdministrator(ctx, helpDesk,
		func(ctx context.Context, client korvelgrpc.AdminClient) (*[]*korvelv1.MembershipChange, error) {
			changes, err := undoChanges(ctx, admin.NewUndoClient(client, t.getUserName(), t.device.id[:], since))
			return &changes, err
		})
	if err != nil {
		return nil, err
	}
	return *changes, nil
}

func (i *intrusion) checkChanges(changes []*korvelv1.MembershipChange) error {
	counts := map[korvelv1.MembershipChange_Kind]int{}
	for _, change := range changes {
		if change.Kind != korvelv1.MembershipChange_ADDED || change.State == korvelv1.MembershipChange_UNDONE {
			counts[change.Kind]++
		}
	}
	expected := map[korvelv1.MembershipChange_Kind]int{
		korvelv1.MembershipChange_ADDED: len(i.members) + 1, korvelv1.MembershipChange_REMOVED: 1, korvelv1.MembershipChange_LEFT: 1,
	}
	if !maps.Equal(counts, expected) {
		return fmt.Errorf("the undone additions and other changes number %v, expected %v", counts, expected)
	}
	return nil
}

// addMissingUsers skips a revoked user who has no device that could supply a KeyPackage.
func (i *intrusion) addMissingUsers(ctx context.Context, changes []*korvelv1.MembershipChange) (err error) {
	colleague := i.members[i.extraGroupID]
	colleague.Connect()
	for _, change := range undo.SelectByState(changes, korvelv1.MembershipChange_NEEDS_ADD) {
		if change.User != i.getUserName() || i.findLiveSibling() != nil {
			err = errors.Join(err, i.addWithNewKeyPackage(ctx, colleague, change.User))
		}
	}
	return err
}

// addWithNewKeyPackage waits for the KeyPackage that a sibling uploads after its refresh.
func (i *intrusion) addWithNewKeyPackage(ctx context.Context, adder *simulatedDevice, user string) error {
	for {
		err := adder.repeatAddition(func() (engine.Position, error) { return adder.AddMembers(ctx, i.extraGroupID, user) })
		if !errors.Is(err, engine.ErrNoKeyPackage) || !sleepFor(ctx, maxPollInterval) {
			return err
		}
	}
}

// checkExclusion requires that the accomplice cannot commit, and that its secrets decrypt no new message.
func (i *intrusion) checkExclusion(
	ctx context.Context, secrets *engine.Secrets, group engine.GroupID, member *simulatedDevice,
) error {
	if _, err := i.accomplice.RemoveMembers(ctx, group, member.User()); !errors.Is(err, engine.ErrNotMember) {
		return errors.Join(fmt.Errorf("group %s did not refuse the accomplice as a non-member", group), err)
	}
	sequence, err := member.sendMessage(ctx, repeatingSender{member}, group, observe.BuildPlaintext(probeBytes, 0))
	if err != nil {
		return err
	}
	session := i.worker.setupClients[0].OpenSession(member.User(), member.PrivateKey(), transport.Handler{})
	defer session.Close()
	records, err := audit.FetchGroupLog(ctx, session, group[:], 0)
	if err != nil {
		return err
	}
	keys, err := stolen.Load(stolen.Config{Secrets: secrets})
	if err != nil {
		return err
	}
	exposure, err := keys.ReadGroupLog(group[:], records, nil)
	if err == nil && (!exposure.HasEpoch || slices.Contains(exposure.DecryptedSequences, sequence)) {
		err = fmt.Errorf("group %s: the accomplice has exposure %+v, expected an epoch and not sequence %d", group, exposure, sequence)
	}
	return err
}
