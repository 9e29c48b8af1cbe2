//go:build faulttest

package revocation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func readSetting(name string, defaultValue int) int {
	value, _ := strconv.Atoi(os.Getenv(name))
	return cmp.Or(value, defaultValue)
}

// history is one random sequence of operations by several users in three groups.
type history struct {
	*cluster
	seed                int
	random              *rand.Rand
	users               []string
	groups              []device.GroupID
	active, revoked     []*application
	isDeactivated       map[string]bool
	deviceCount         int
	calls               sync.WaitGroup
	counters            *counters
	mutex               sync.Mutex
	trace, violations   []string
	usedGenerations     map[string]bool
	epochAuthenticators map[string][]byte
}

type counters struct{ histories, operations, revocations, generations, faults, malformedCommits atomic.Int64 }

// TestHeldRandomOperations mixes sends, membership changes, revocations, evictions, recoveries, deactivations
// and undos. Every revocation must finish, every group must stay usable, and all devices must agree.
// RANDOM_SECONDS, RANDOM_SEED, RANDOM_WORKERS, RANDOM_USERS, RANDOM_DELAY_MS, RANDOM_FAULTS=1, RANDOM_MALFORMED=1 and
// RANDOM_SETTINGS, which is appended to each node.toml, configure it.
func TestHeldRandomOperations(t *testing.T) {
	c := startCluster(t, "eviction_delay = \"1500ms\"\nsibling_timeout = \"400ms\"\n"+os.Getenv("RANDOM_SETTINGS"))
	deadline, totals := time.Now().Add(time.Duration(readSetting("RANDOM_SECONDS", 30))*time.Second), &counters{}
	var seed atomic.Int64
	seed.Store(int64(readSetting("RANDOM_SEED", 1)) - 1)
	var workers sync.WaitGroup
	for range readSetting("RANDOM_WORKERS", 24) {
		workers.Go(func() {
			for time.Now().Before(deadline) {
				h := &history{cluster: c, seed: int(seed.Add(1)), counters: totals}
				h.runHistory()
			}
		})
	}
	for readSetting("RANDOM_FAULTS", 0) == 1 && time.Now().Before(deadline) {
		time.Sleep(3 * time.Second)
		index := rand.N(nodeCount)
		if totals.faults.Add(1)%2 == 0 {
			c.killNode(index)
			time.Sleep(rand.N(2 * time.Second))
			c.startNode(index)
			c.waitUntilHealthy()
		} else {
			_ = c.nodes[index].Process.Signal(syscall.SIGSTOP)
			time.Sleep(rand.N(4 * time.Second))
			_ = c.nodes[index].Process.Signal(syscall.SIGCONT)
		}
	}
	workers.Wait()
	t.Logf("%d histories, %d operations, %d revocations, %d generations, %d node faults, %d malformed commits",
		totals.histories.Load(), totals.operations.Load(), totals.revocations.Load(), totals.generations.Load(), totals.faults.Load(),
		totals.malformedCommits.Load())
}

func (h *history) logStep(format string, values ...any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.trace = append(h.trace, time.Now().Format("04:05.000 ")+fmt.Sprintf(format, values...))
}

func (h *history) reportViolation(format string, values ...any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.violations = append(h.violations, "VIOLATION "+fmt.Sprintf(format, values...))
}

func pickElement[T any](h *history, elements []T) (element T) {
	if len(elements) > 0 {
		element = elements[h.random.IntN(len(elements))]
	}
	return element
}

func (h *history) listDevices(matches func(*application) bool) []*application {
	return slices.DeleteFunc(slices.Clone(h.active), func(a *application) bool { return !matches(a) })
}

func (h *history) createDevice(user string) *application {
	h.deviceCount++
	a := h.createApplication(user, fmt.Sprint("d", h.deviceCount))
	a.memoryStore, a.config.KeyPackageCount, a.config.TakeoverTimeout = store.NewMemory(), 4, 300*time.Millisecond
	a.config.DeliverOwnMessages = true
	if maxDelayMs := readSetting("RANDOM_DELAY_MS", 0); maxDelayMs > 0 {
		a.transport.DialContext = harness.DialWithDelay(time.Duration(h.random.IntN(maxDelayMs)) * time.Millisecond)
	}
	a.config.Observe = func(observation device.Observation) { h.checkObservation(a, observation) }
	return a
}

func (h *history) checkObservation(a *application, observation device.Observation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch observation.Kind {
	case device.ObservedGeneration:
		h.counters.generations.Add(1)
		key := fmt.Sprintf("%s %x %d %d", a, observation.EpochID, observation.OperationType, observation.Generation)
		if h.usedGenerations[key] {
			h.violations = append(h.violations, "VIOLATION reused generation "+key)
		}
		h.usedGenerations[key] = true
	case device.ObservedCommit:
		key := fmt.Sprint(observation.Group, observation.Epoch)
		if known := h.epochAuthenticators[key]; known != nil && !bytes.Equal(known, observation.EpochAuthenticator) {
			h.violations = append(h.violations, "VIOLATION two commits in "+key)
		}
		h.epochAuthenticators[key] = bytes.Clone(observation.EpochAuthenticator)
	}
}

func (h *history) runHistory() {
	h.random = rand.New(rand.NewPCG(uint64(h.seed), 1))
	h.isDeactivated, h.usedGenerations, h.epochAuthenticators = map[string]bool{}, map[string]bool{}, map[string][]byte{}
	if err := h.createPopulation(); err != nil {
		h.reportViolation("setup: %v", err)
	}
	for step := 0; step < 15+h.seed%45 && !h.hasViolation(); step++ {
		h.counters.operations.Add(1)
		h.runStep()
	}
	h.calls.Wait()
	if !h.hasViolation() {
		h.checkFinalState()
	}
	for _, a := range slices.Concat(h.active, h.revoked) {
		a.closeDevice()
		a.Device, a.memoryStore, a.config.Store, a.events = nil, nil, nil, nil
	}
	h.counters.histories.Add(1)
	h.counters.revocations.Add(int64(len(h.revoked)))
	if h.hasViolation() {
		h.t.Errorf("seed %d:\n%s\n%s", h.seed, strings.Join(h.trace, "\n"), strings.Join(h.violations, "\n"))
	}
}

func (h *history) hasViolation() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.violations) > 0
}

func (h *history) createPopulation() error {
	for _, letter := range "abcdefghijkl"[:readSetting("RANDOM_USERS", 4)] {
		first := h.createDevice(fmt.Sprintf("%c%d", letter, h.seed))
		if err := first.startDevice(device.Enrol); err != nil {
			return err
		}
		h.users, h.active = append(h.users, first.config.User), append(h.active, first)
		for range 1 + h.random.IntN(2) {
			sibling := h.createDevice(first.config.User)
			if err := sibling.startDevice(first.approveNewDevice); err != nil {
				return err
			}
			h.active = append(h.active, sibling)
		}
	}
	for index := range 3 {
		creator := h.active[0]
		group, err := creator.CreateGroup(creator.createContext())
		if err == nil {
			_, err = creator.AddMembers(creator.createContext(), group, h.users[1:2+index*(len(h.users)-2)/2]...)
		}
		if err != nil {
			return err
		}
		h.groups = append(h.groups, group)
	}
	h.logStep("devices %v, groups %v", h.active, h.groups)
	return nil
}

// checkResult accepts the refusals that a random operation may get.
func (h *history) checkResult(a *application, description string, err error) {
	h.logStep("%s %s: %v", a, description, err)
	expected := []error{nil, device.ErrNotMember, device.ErrAlreadyMember, device.ErrNoKeyPackage, device.ErrRevoked,
		device.ErrDeactivated, device.ErrClosed, device.ErrOffline, device.ErrKeyPackageRejected}
	if !slices.ContainsFunc(expected, func(target error) bool { return errors.Is(err, target) }) {
		h.reportViolation("%s %s: %v\n%s", a, description, err, a.describeLog())
	}
}

// startCall runs call concurrently with the next steps in half of the cases.
func (h *history) startCall(a *application, description string, call func(*device.Device) (device.Position, error)) {
	finished, caller := make(chan struct{}), a.Device
	h.calls.Go(func() {
		defer close(finished)
		position, err := call(caller)
		h.checkResult(a, fmt.Sprint(description, " at ", position.Sequence), err)
	})
	if h.random.IntN(2) == 0 {
		<-finished
	}
}

func (h *history) markRevoked(matches func(*application) bool) {
	h.revoked = append(h.revoked, h.listDevices(matches)...)
	h.active = slices.DeleteFunc(h.active, matches)
}

func (h *history) callAdmin(description string, call func() error) {
	err := retryCall(2*callTimeout, call)
	if h.logStep("administrator %s: %v", description, err); err != nil {
		h.reportViolation("administrator %s: %v", description, err)
	}
}

func (h *history) revokeDevice(target *application) {
	h.callAdmin("revokes "+target.String(), func() error {
		_, err := h.admin.RevokeDevice(h.createAdminContext(), &korvelv1.RevokeDeviceRequest{User: target.config.User, DeviceKey: target.id[:]})
		return err
	})
	h.markRevoked(func(a *application) bool { return a == target })
}

func (h *history) recoverUser(user string) {
	replacement := h.createDevice(user)
	replacement.config.ShowRecoveryCode = func(code string) {
		request := &korvelv1.ApproveAccountRecoveryRequest{User: user, RecoveryCode: code}
		err := retryCall(callTimeout, func() error {
			_, err := h.admin.ApproveRecovery(h.createAdminContext(), request)
			return err
		})
		if err != nil {
			h.reportViolation("approving the recovery of %s: %v", user, err)
		}
	}
	err := replacement.startDevice(device.Recover)
	if h.checkResult(replacement, "recovers", err); err == nil {
		h.markRevoked(func(a *application) bool { return a.config.User == user })
		h.active = append(h.active, replacement)
	}
}

func (h *history) runStep() {
	actor, target := pickElement(h, h.listDevices((*application).isOpen)), pickElement(h, h.active)
	user, groupIndex, ctx := pickElement(h, h.users), h.random.IntN(len(h.groups)), harness.CreateContext(h.t, 2*callTimeout)
	group, isOfUser := h.groups[groupIndex], func(a *application) bool { return a.config.User == user }
	startGroupCall := func(verb string, call func(*device.Device) (device.Position, error)) {
		h.startCall(actor, fmt.Sprintf("%s in g%d", verb, groupIndex), call)
	}
	switch choice := h.random.IntN(100); {
	case target == nil:
	case actor == nil || choice < 10:
		if closed := pickElement(h, h.listDevices(func(a *application) bool { return !a.isOpen() })); closed != nil {
			h.checkResult(closed, "opens", closed.startDevice(harness.OpenStoredDevice))
		}
	case choice < 16:
		h.logStep("%s closes", actor)
		actor.closeDevice()
	case choice < 28:
		for _, sibling := range h.listDevices(func(a *application) bool { return a.config.User == target.config.User && choice < 24 }) {
			h.logStep("%s closes", sibling)
			sibling.closeDevice()
		}
		if readSetting("RANDOM_MALFORMED", 0) == 1 {
			target.closeDevice()
			h.sendMalformedCommits(target)
		}
		h.revokeDevice(target)
	case choice < 32:
		sibling := pickElement(h, h.listDevices(func(a *application) bool { return a.config.User == actor.config.User }))
		_, err := actor.Revoke(ctx, sibling.id)
		h.checkResult(actor, "revokes "+sibling.String(), err)
		h.markRevoked(func(a *application) bool { return a == sibling })
	case choice < 42:
		sibling := h.createDevice(actor.config.User)
		err := sibling.startDevice(actor.approveNewDevice)
		if h.checkResult(actor, "links "+sibling.String(), err); err == nil {
			h.active = append(h.active, sibling)
		}
	case choice < 45:
		h.recoverUser(user)
	case choice < 46 && len(h.isDeactivated) == 0:
		h.callAdmin("deactivates "+user, func() error {
			_, err := h.admin.DeactivateAccount(h.createAdminContext(), &korvelv1.DeactivateAccountRequest{User: user})
			return err
		})
		h.isDeactivated[user] = true
		h.markRevoked(isOfUser)
	case choice < 49 && len(h.revoked) > 0:
		revoked := pickElement(h, h.revoked)
		h.callAdmin(fmt.Sprintf("undoes %s in g%d", revoked, groupIndex), func() error {
			response, err := h.admin.UndoMembershipChanges(h.createAdminContext(), &korvelv1.UndoMembershipChangesRequest{
				User: revoked.config.User, DeviceKey: revoked.id[:], GroupIds: [][]byte{group[:]}, All: true,
			})
			h.logStep("undo removed %d users", response.GetRemovedUserCount())
			return err
		})
	case choice < 51:
		for _, user := range h.users {
			if devices := h.listDevices(func(a *application) bool { return a.config.User == user }); len(devices) > 1 {
				h.revokeDevice(pickElement(h, devices))
			}
		}
	case choice < 54:
		time.Sleep(time.Duration(h.random.IntN(1800)) * time.Millisecond)
	case choice < 59:
		startGroupCall("leaves", func(d *device.Device) (device.Position, error) { return device.Position{}, d.LeaveGroup(ctx, group) })
	case choice < 61:
		startGroupCall("resyncs", func(d *device.Device) (device.Position, error) { return device.Position{}, d.ResyncGroup(ctx, group) })
	case choice < 64:
		startGroupCall("updates", func(d *device.Device) (device.Position, error) { return d.UpdateLeaf(ctx, group) })
	case choice < 76 && user != actor.config.User:
		startGroupCall("adds "+user, func(d *device.Device) (device.Position, error) { return d.AddMembers(ctx, group, user) })
	case choice < 80 && user != actor.config.User:
		startGroupCall("removes "+user, func(d *device.Device) (device.Position, error) { return d.RemoveMembers(ctx, group, user) })
	case choice < 82 && user != actor.config.User:
		startGroupCall("replaces "+user, func(d *device.Device) (device.Position, error) { return d.ReplaceMembers(ctx, group, user) })
	default:
		startGroupCall("sends", func(d *device.Device) (device.Position, error) { return d.Send(ctx, group, []byte("m")) })
	}
}

func (h *history) checkFinalState() {
	h.logStep("all devices open")
	for _, a := range h.listDevices(func(a *application) bool { return !a.isOpen() }) {
		if err := a.startDevice(harness.OpenStoredDevice); err != nil {
			h.reportViolation("%s opens: %v", a, err)
			return
		}
	}
	for _, user := range h.users {
		if !h.isDeactivated[user] && len(h.listDevices(func(a *application) bool { return a.config.User == user })) == 0 {
			h.recoverUser(user)
		}
	}
	for _, revoked := range h.revoked {
		if err := h.waitForStatus(revoked, 2*callTimeout, (*korvelv1.RevocationStatus).GetDone); err != nil {
			h.reportViolation("deactivated=%t: %v", h.isDeactivated[revoked.config.User], err)
			return
		}
	}
	time.Sleep(2 * time.Second)
	for _, a := range h.active {
		err := retryCall(callTimeout, func() error {
			_, err := h.active[0].ClaimKeyPackage(a.createContext(), a.config.User)
			return err
		})
		if err != nil {
			h.reportViolation("%v", err)
		}
	}
	for index, group := range h.groups {
		// Background work alone must lead to agreement.
		err := retryCall(4*callTimeout, func() error { return h.compareGroupStates(group) })
		if err == nil {
			err = h.checkDelivery(group)
		}
		if err != nil {
			h.reportViolation("g%d: %v", index, err)
			for _, a := range h.active {
				h.logStep("%s in g%d: %s\n%s", a, index, a.describeEvents(group), a.describeLog())
			}
		}
	}
}

func (h *history) listMemberDevices(group device.GroupID) []*application {
	return h.listDevices(func(a *application) bool { return slices.Contains(a.ListGroups(), group) })
}

func (h *history) compareGroupStates(group device.GroupID) error {
	members := h.listMemberDevices(group)
	if len(members) == 0 {
		return nil
	}
	expected, _ := members[0].GetGroup(group)
	users, _ := members[0].ListMembers(group)
	for _, a := range h.active {
		state, err := a.GetGroup(group)
		if slices.Contains(users, a.config.User) != (err == nil) || err == nil && !bytes.Equal(state.EpochAuthenticator, expected.EpochAuthenticator) {
			return fmt.Errorf("%s has epoch %d and members %v, but %s has epoch %d, NeedsResync %t, error %w, Err %w",
				members[0], expected.Epoch, users, a, state.Epoch, state.NeedsResync, err, a.Err())
		}
	}
	if slices.ContainsFunc(users, func(user string) bool { return h.isDeactivated[user] }) {
		return fmt.Errorf("members %v include a deactivated user", users)
	}
	return nil
}

func (h *history) checkDelivery(group device.GroupID) error {
	members := h.listMemberDevices(group)
	for _, sender := range members {
		if _, err := sender.Send(sender.createContext(), group, []byte(sender.String())); err != nil {
			return fmt.Errorf("%s sends: %w", sender, err)
		}
	}
	for _, sender := range members {
		for _, receiver := range members {
			if err := receiver.waitForMessage(group, sender.String()); err != nil {
				return err
			}
		}
		for _, revoked := range h.revoked {
			if revoked.hasMessage(group, sender.String()) {
				return fmt.Errorf("revoked device %s has received a later message", revoked)
			}
		}
	}
	return nil
}
