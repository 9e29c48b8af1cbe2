//go:build faulttest

package history

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

type workloadOptions struct {
	duration                           time.Duration
	userCount, groupCount, workerCount int
	// faultKinds and deviceActions are lists, separated by commas, from which entries are drawn.
	faultKinds, deviceActions string
	// callDelay and actionDelay bound the random delay before a worker's call and a user's action.
	callDelay, actionDelay time.Duration
	// hasFewCommits makes epochs long.
	hasFewCommits bool
}

type workload struct {
	*cluster
	workloadOptions
	users         []string
	groups        []device.GroupID
	loadStartTime time.Duration
	nameCount     atomic.Int64
	background    sync.WaitGroup
	// resumeTimes maps a client to the end of its long stop.
	resumeTimes sync.Map
}

func drawElement[T any](list []T) (element T) {
	if len(list) > 0 {
		element = list[rand.N(len(list))]
	}
	return element
}

func (w *workload) generateName(prefix string) string { return fmt.Sprint(prefix, w.nameCount.Add(1)) }

// listClients returns the unreported devices of user, or of all users if that is empty.
func (w *workload) listClients(user string) []*client {
	return slices.DeleteFunc(copyEntries(w.history, &w.history.clients), func(c *client) bool { return user != "" && c.user != user || c.isReported.Load() })
}

func (w *workload) drawOnlineInstance(user string) *instance {
	var online []*instance
	for _, c := range copyEntries(w.history, &w.history.clients) {
		// Reported devices keep making calls until the service stops them.
		if i := c.instance.Load(); i != nil && !i.isOffline.Load() && i.Err() == nil && (user == "" || c.user == user && !c.isReported.Load()) {
			online = append(online, i)
		}
	}
	return drawElement(online)
}

func runWorkload(c *cluster, options workloadOptions) {
	w := &workload{cluster: c, workloadOptions: options}
	for index := range w.userCount {
		user := fmt.Sprintf("u%02d", index)
		w.users = append(w.users, user)
		w.background.Go(func() { w.addDevice(user, "enrol", device.Enrol); w.linkDevice(user); w.linkDevice(user) })
	}
	w.background.Wait()
	for range w.groupCount {
		w.createGroup(w.drawOnlineInstance(""))
	}
	ctx, cancel := context.WithTimeout(context.Background(), w.duration)
	defer cancel()
	w.loadStartTime = w.history.getTime()
	var loops sync.WaitGroup
	startLoop := func(maxDelay time.Duration, step func()) {
		loops.Go(func() {
			for count := 0; count < 100_000 && sleepContext(ctx, rand.N(maxDelay)); count++ {
				step()
			}
		})
	}
	for range w.workerCount {
		startLoop(w.callDelay, w.makeCall)
	}
	for _, user := range w.users {
		startLoop(w.actionDelay, func() { w.runDeviceAction(ctx, user, drawElement(strings.Split(w.deviceActions, ","))) })
	}
	for range 4 {
		startLoop(time.Second, func() { w.probeAPI(ctx) })
	}
	startLoop(3*time.Second, func() {
		page, _ := callAdmin(c, korvelgrpc.AdminClient.ReadAuditLog, &korvelv1.ReadAuditLogRequest{Limit: 20})
		w.history.auditSamples = append(w.history.auditSamples, page.GetEntries()...)
	})
	if w.faultKinds != "" {
		startLoop(6*time.Second, func() {
			if err := w.injectFault(drawElement(strings.Split(w.faultKinds, ","))); err != nil {
				w.t.Errorf("O4: %v", err)
				cancel()
			}
		})
	}
	loops.Wait()
	w.readFinalState()
}

func (w *workload) createGroup(i *instance) {
	id := device.NewGroupID()
	appendEntry(w.history, &w.groups, id)
	i.client.recordCall("create", id, "", callTimeout, func(ctx context.Context) (device.Position, error) {
		return device.Position{}, i.CreateGroupWithID(ctx, id)
	})
	for range rand.N(w.userCount) {
		user := drawElement(w.users)
		i.client.recordCall("add", id, user, callTimeout, func(ctx context.Context) (device.Position, error) { return i.AddMembers(ctx, id, user) })
	}
}

func (w *workload) makeCall() {
	i := w.drawOnlineInstance("")
	if i == nil {
		return
	}
	id, choice := drawElement(i.ListGroups()), rand.N(1000)
	if w.hasFewCommits && rand.N(12) > 0 {
		choice = 170 + rand.N(830)
	}
	if choice < 2 && len(copyEntries(w.history, &w.groups)) < 3*w.groupCount {
		w.createGroup(i)
	}
	if id == (device.GroupID{}) {
		return
	}
	user, text := drawElement(w.users), w.generateName("m")
	record := func(kind, argument string, run func(context.Context) (device.Position, error)) {
		i.client.recordCall(kind, id, argument, callTimeout, run)
	}
	switch {
	case choice < 70:
		record("add", user, func(ctx context.Context) (device.Position, error) { return i.AddMembers(ctx, id, user) })
	case choice < 90:
		record("remove", user, func(ctx context.Context) (device.Position, error) { return i.RemoveMembers(ctx, id, user) })
	case choice < 102:
		record("leave", "", func(ctx context.Context) (device.Position, error) { return device.Position{}, i.LeaveGroup(ctx, id) })
	case choice < 110:
		record("replace", user, func(ctx context.Context) (device.Position, error) { return i.ReplaceMembers(ctx, id, user) })
	case choice < 118:
		record("resync", "", func(ctx context.Context) (device.Position, error) { return device.Position{}, i.ResyncGroup(ctx, id) })
	case choice < 170:
		record("update", "", func(ctx context.Context) (device.Position, error) { return i.UpdateLeaf(ctx, id) })
	case choice < 190:
		record("list_devices", "", func(ctx context.Context) (device.Position, error) {
			_, err := i.ListDevices(ctx)
			return device.Position{}, err
		})
	case choice < 220:
		ids := i.ListGroups()
		result := i.client.recordCall("sync_all", device.GroupID{}, "", callTimeout, func(ctx context.Context) (device.Position, error) { return device.Position{}, i.Sync(ctx) })
		for _, id := range ids {
			if state, err := i.GetGroup(id); result.err == nil && err == nil {
				appendEntry(w.history, &w.history.calls, &call{result.interval, i.client, "sync_all", id, "", device.Position{Sequence: state.Sequence}, nil})
			}
		}
	case choice < 270:
		record("sync", "", func(ctx context.Context) (device.Position, error) {
			err := i.SyncGroup(ctx, id)
			state, _ := i.GetGroup(id)
			return device.Position{Sequence: state.Sequence, Epoch: state.Epoch}, err
		})
	case choice < 650:
		record("send", text, func(ctx context.Context) (device.Position, error) { return i.Send(ctx, id, padSometimes(text)) })
	default:
		w.sendWithKey(i.client, id, text)
	}
}

// padSometimes makes one message in 40 large. receiveEvents removes the padding.
func padSometimes(text string) []byte {
	if rand.N(40) > 0 {
		return []byte(text)
	}
	return append([]byte(text), make([]byte, rand.N(200<<10))...)
}

// sendWithKey abandons some calls early, and repeats failed calls and some others later, possibly after a restart.
func (w *workload) sendWithKey(c *client, id device.GroupID, key string) {
	restoreCount := c.restoreCount.Load()
	send := func(kind, text string, timeout time.Duration) bool {
		i := c.instance.Load()
		return i != nil && c.restoreCount.Load() == restoreCount && c.recordCall(kind, id, text, timeout, func(ctx context.Context) (device.Position, error) {
			return i.SendWithKey(ctx, id, []byte(text), key)
		}).err == nil
	}
	if rand.N(4) == 0 {
		send("send_with_short_timeout", key, rand.N(12*time.Millisecond))
	} else if isSent := send("send_with_key", key, callTimeout); isSent && rand.N(4) > 0 {
		return
	}
	w.background.Go(func() {
		for range 4 {
			if time.Sleep(rand.N(drawElement([]time.Duration{50 * time.Millisecond, 5 * time.Second}))); send("send_with_key", key, callTimeout) {
				send("send_other_plaintext", key+"-other", callTimeout)
				return
			}
		}
	})
}

// pushAddress marks the attempts that stand for pushes.
const pushAddress = "push"

// probeAPI uses one device's key for a few seconds. It records pushes, reads any group at any position, and repeats
// the device's earlier writes, as a late retry does.
func (w *workload) probeAPI(ctx context.Context) {
	c, h := drawElement(w.listClients("")), w.history
	if c == nil {
		return
	}
	connection := transport.Dial(c.buildTransportConfig(drawElement(w.addresses)))
	defer connection.Close()
	session := connection.OpenSession(c.user, c.readDeviceKey(), transport.Handler{HandlesDeposits: true, GroupUpdate: func(update *korvelv1.GroupUpdate) {
		h.recordAttempt(c, transport.Attempt{
			Address: pushAddress, Start: time.Now(), End: time.Now(),
			Request:  &korvelv1.Request{GroupId: update.GroupId, Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{AllowCached: true}}},
			Response: &korvelv1.Response{Body: &korvelv1.Response_Fetch{Fetch: &korvelv1.FetchResponse{Records: update.Records, HeadSequence: update.HeadSequence}}},
		})
	}})
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_, _ = session.CallOnce(ctx, &korvelv1.Request{Body: &korvelv1.Request_Subscribe{Subscribe: &korvelv1.SubscribeRequest{Summary: korvelv1.NewGroupSummary(1, 1)}}})
	for sleepContext(ctx, 15*time.Millisecond) {
		h.mutex.Lock()
		recent := h.attempts[max(0, len(h.attempts)-drawElement([]int{50, 500, 5000})):]
		h.mutex.Unlock()
		sample := drawElement(recent)
		request, epoch := &korvelv1.Request{GroupId: sample.request.GroupId}, sample.response.GetFetch().GetEpoch()
		switch head := max(sample.getSequence(), sample.response.GetFetch().GetHeadSequence()); {
		case head == 0 || rand.N(3) == 0:
			sample = drawElement(slices.DeleteFunc(slices.Clone(recent), func(a *attempt) bool {
				r := a.request
				return a.client != c || a.getBody() == nil && r.GetClaimKeyPackage() == nil && r.GetUploadKeyPackages() == nil && r.GetInnerCommit() == nil &&
					r.GetCreateGroup() == nil && r.GetDepositEscrow() == nil && r.GetEnrol() == nil && r.GetRequestLink() == nil && r.GetRevoke() == nil
			}))
			if sample == nil {
				continue
			}
			request = &korvelv1.Request{GroupId: sample.request.GroupId, Body: sample.request.CloneVT().Body}
		case epoch > 0 && rand.N(4) == 0:
			request.Body = &korvelv1.Request_GetTree{GetTree: &korvelv1.GetTreeRequest{Epoch: epoch - rand.N(min(epoch, 8))}}
		case epoch > 0 && rand.N(3) == 0:
			request.Body = &korvelv1.Request_GetEscrow{GetEscrow: &korvelv1.GetEscrowRequest{Epoch: epoch - rand.N(min(epoch, 8))}}
		case rand.N(8) == 0:
			request.Body = &korvelv1.Request_GetGroupInfo{GetGroupInfo: &korvelv1.GetGroupInfoRequest{Pruned: true}}
		default:
			request.Body = &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{AfterSequence: head - rand.N(min(head, 40)), MaxBytes: 8 << 10, AllowCached: rand.N(2) == 0}}
		}
		_, _ = session.CallOnce(ctx, request)
	}
}

func (w *workload) addDevice(user, origin string, start startFunc) {
	c := w.installClient(user, w.generateName("d"), origin)
	c.deliversOwnMessages, c.hasSmallLimits = rand.N(2) == 0, !w.hasFewCommits && user[len(user)-1]%2 == 0
	c.recordCall(origin, device.GroupID{}, "", callTimeout, func(context.Context) (device.Position, error) { return device.Position{}, c.startInstance(start) })
}

func (w *workload) recoverWithApproval(ctx context.Context, config device.Config) (*device.Device, error) {
	config.ShowRecoveryCode = func(code string) {
		request := &korvelv1.ApproveAccountRecoveryRequest{User: config.User, RecoveryCode: code}
		_, _ = retryAdmin(w.cluster, korvelgrpc.AdminClient.ApproveRecovery, request) // After a failure, Recover times out.
	}
	return device.Recover(ctx, config)
}

// approveWithCrash is approveDevice with a crash of the new device during Link.Wait. It resumes as docs/sdk.md says.
func (i *instance) approveWithCrash(ctx context.Context, config device.Config) (*device.Device, error) {
	first, disk := config, &crashableStore{Store: config.Store}
	first.Store = disk
	link, err := device.BeginLink(ctx, first)
	if err != nil {
		return nil, fmt.Errorf("BeginLink: %w", err)
	}
	defer link.Close()
	if _, err := i.ApproveLink(ctx, link.Code()); err != nil {
		return nil, fmt.Errorf("ApproveLink: %w", err)
	}
	time.AfterFunc(rand.N(30*time.Millisecond), func() { disk.hasCrashed.Store(true) })
	if linked, err := link.Wait(ctx); err == nil {
		disk.hasCrashed.Store(true)
		_ = linked.Close()
	}
	time.Sleep(rand.N(3 * time.Second))
	if linked, err := device.Open(config); !errors.Is(err, device.ErrNotEnrolled) {
		return linked, err
	} else if link, err = device.BeginLink(ctx, config); err != nil {
		return nil, fmt.Errorf("second BeginLink: %w", err)
	}
	return link.Wait(ctx)
}

func (w *workload) linkDevice(user string) {
	if approver := w.drawOnlineInstance(user); approver != nil && len(w.listClients(user)) < 4 {
		w.history.addNote("%s APPROVES", approver.client)
		w.addDevice(user, "link", drawElement([]startFunc{approver.approveDevice, approver.approveDevice, approver.approveWithCrash}))
	}
}

func (w *workload) runDeviceAction(ctx context.Context, user, action string) {
	clients := w.listClients(user)
	c := drawElement(clients)
	if c == nil {
		return
	}
	w.history.addNote("%s ACTION %s", c, action)
	defer w.resumeClients(user, false)
	i, hasSibling := c.instance.Load(), len(clients) > 1
	switch {
	case action == "crash" || action == "restart":
		c.stopInstance(action == "crash")
		sleepContext(ctx, rand.N(time.Second))
		w.resumeClient(c)
	case action == "restore_store" && c.backup == nil:
		c.stopInstance(false)
		c.backup, c.backupDeliveryCount = store.NewMemory(), len(c.deliveries)
		_ = store.Copy(c.backup, c.disk)
		w.resumeClient(c)
		sleepContext(ctx, rand.N(2*time.Second))
		w.runDeviceAction(ctx, user, drawElement([]string{"link", "revoke", "evict", "crash"}))
		if w.resumeClients(user, true); !c.isReported.Load() && len(w.listClients(user)) > 1 {
			c.stopInstance(false)
			w.history.addNote("%s RESTORES its store", c)
			c.restoreCount.Add(1)
			c.disk, c.deliveries = c.backup, c.deliveries[:c.backupDeliveryCount]
			w.resumeClient(c)
			time.Sleep(2 * time.Second)
		}
		c.backup = nil
	case action == "long_stop" && len(clients) > 2:
		c.stopInstance(rand.N(2) == 0)
		w.resumeTimes.Store(c, time.Now().Add(rand.N(time.Minute)))
	case action == "stop":
		c.stopInstance(rand.N(2) == 0)
	case action == "disconnect" && i != nil:
		i.isOffline.Store(true)
		i.Disconnect()
	case action == "drop_responses" && i != nil:
		i.linkGeneration.Add(1)
		appendEntry(w.history, &c.connectTimes, w.history.getTime()+22*time.Second) // See package transport.
	case action == "revoke" && hasSibling:
		w.revokeDevice(c, rand.N(2) == 0)
	case action == "evict" && hasSibling:
		for _, sibling := range clients {
			if sibling != c {
				sibling.stopInstance(rand.N(2) == 0)
			}
		}
		w.revokeDevice(c, true)
		if sleepContext(ctx, rand.N(6*time.Second)); len(clients) > 2 && rand.N(2) == 0 {
			w.revokeDevice(drawElement(w.listClients(user)), true)
			sleepContext(ctx, rand.N(3*time.Second))
		}
	case action == "recover" || action == "deactivate" && rand.N(6) == 0:
		for _, sibling := range clients {
			w.watchRevocation(sibling)
		}
		if action == "recover" {
			w.addDevice(user, "recover", w.recoverWithApproval)
			w.watchAbandonedDevices(user)
			return
		}
		c.recordCall("deactivate", device.GroupID{}, "", callTimeout, func(context.Context) (device.Position, error) {
			_, err := retryAdmin(w.cluster, korvelgrpc.AdminClient.DeactivateAccount, &korvelv1.DeactivateAccountRequest{User: user})
			return device.Position{}, err
		})
	default:
		w.linkDevice(user)
	}
}

func (w *workload) resumeClient(c *client) {
	if i := c.instance.Load(); i == nil {
		if err := c.startInstance(harness.OpenStoredDevice); err != nil {
			w.t.Errorf("C1: Open of %s: %v", c, err)
		}
	} else if i.isOffline.Swap(false) {
		w.history.addNote("%s CONNECT", c)
		appendEntry(w.history, &c.connectTimes, w.history.getTime())
		i.Connect()
	}
}

// resumeClients starts all devices of user, or a random subset that leaves at least one online.
func (w *workload) resumeClients(user string, resumesAll bool) {
	for _, c := range w.listClients(user) {
		if resumeTime, isSet := w.resumeTimes.Load(c); resumesAll || rand.N(4) == 0 && (!isSet || time.Now().After(resumeTime.(time.Time))) {
			w.resumeClient(c)
		}
	}
	if c := drawElement(w.listClients(user)); c != nil && w.drawOnlineInstance(user) == nil {
		w.resumeClient(c)
	}
}

func (w *workload) revokeDevice(c *client, usesAdmin bool) {
	w.watchRevocation(c)
	c.recordCall("revoke", device.GroupID{}, "", callTimeout, func(ctx context.Context) (_ device.Position, err error) {
		reporter := w.drawOnlineInstance(c.user)
		if reporter != nil && !usesAdmin {
			if rand.N(3) == 0 {
				var crash sync.WaitGroup
				defer crash.Wait()
				crash.Go(func() { time.Sleep(rand.N(40 * time.Millisecond)); reporter.client.stopInstance(true) })
			}
			if _, err = reporter.Revoke(ctx, c.id); err == nil {
				return device.Position{}, nil
			}
		}
		_, adminErr := retryAdmin(w.cluster, korvelgrpc.AdminClient.RevokeDevice, &korvelv1.RevokeDeviceRequest{User: c.user, DeviceKey: c.id[:]})
		return device.Position{}, errors.Join(err, adminErr)
	})
	if c.startTime > w.loadStartTime && rand.N(2) == 0 || rand.N(20) == 0 { // The first devices have added nearly everybody.
		w.background.Go(func() { time.Sleep(rand.N(3 * time.Second)); w.undoChanges(c) })
	}
}

const revocationPollTimeout = 90 * time.Second

// watchRevocation polls the status on all nodes, and uses the device's key on each node until that refuses it.
func (w *workload) watchRevocation(c *client) {
	var id device.GroupID
	if i := c.instance.Load(); i != nil {
		id = drawElement(i.ListGroups())
	}
	c.isReported.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), revocationPollTimeout)
	for _, address := range w.addresses {
		w.background.Go(func() {
			session, closeSession := c.openSession(address)
			defer closeSession()
			for sleepContext(ctx, 20*time.Millisecond) {
				request := &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{MaxBytes: 1}}}
				_, err := session.CallOnce(ctx, request)
				if code := korvelv1.GetErrorCode(err); err != nil && (code == korvelv1.Error_DEVICE_REVOKED || code == korvelv1.Error_ACCOUNT_DEACTIVATED) {
					return
				}
			}
		})
	}
	time.Sleep(50 * time.Millisecond)
	w.background.Go(func() {
		defer cancel()
		w.pollRevocation(ctx, c.user, c.id)
		c.stopInstance(false)
	})
}

// pollRevocation records the status until it is done or ctx ends.
func (w *workload) pollRevocation(ctx context.Context, user string, id device.ID) {
	var doneCount atomic.Int32
	for count := 1; doneCount.Load() < 5 && sleepContext(ctx, min(time.Duration(count)*10*time.Millisecond, 300*time.Millisecond)); count++ {
		w.background.Go(func() {
			start := w.history.getTime()
			status, err := callAdmin(w.cluster, korvelgrpc.AdminClient.GetRevocation, &korvelv1.GetDeviceRevocationRequest{User: user, DeviceKey: id[:], ListPending: true})
			if err == nil {
				appendEntry(w.history, &w.history.statuses, &statusRead{interval{start, w.history.getTime()}, user, status})
			}
			if status.GetDone() {
				doneCount.Add(1)
			}
		})
	}
}

// watchAbandonedDevices polls the revoked devices of user that have no client, because their link has failed.
func (w *workload) watchAbandonedDevices(user string) {
	account, err := retryAdmin(w.cluster, korvelgrpc.AdminClient.GetAccount, &korvelv1.GetAccountRequest{User: user})
	harness.ExpectSuccess(w.t, "GetAccount", err)
	for _, listed := range account.GetDevices() {
		id := device.ID(listed.Key)
		if listed.State == korvelv1.Device_REVOKED && !slices.ContainsFunc(copyEntries(w.history, &w.history.clients), func(c *client) bool { return c.id == id }) {
			w.background.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), revocationPollTimeout)
				defer cancel()
				w.pollRevocation(ctx, user, id)
			})
		}
	}
}

func (w *workload) undoChanges(c *client) {
	listChanges := func() ([]*korvelv1.MembershipChange, error) {
		page, err := retryAdmin(w.cluster, korvelgrpc.AdminClient.ListMembershipChanges, &korvelv1.ListMembershipChangesRequest{User: c.user, DeviceKey: c.id[:]})
		return page.GetChanges(), err
	}
	entry := &undo{client: c, listStart: w.history.getTime()}
	entry.before, _ = listChanges()
	entry.interval = interval{w.history.getTime(), never}
	defer appendEntry(w.history, &w.history.undos, entry)
	for _, change := range entry.before {
		request := &korvelv1.UndoMembershipChangesRequest{User: c.user, DeviceKey: c.id[:], GroupIds: [][]byte{change.GroupId}, All: true}
		if _, err := retryAdmin(w.cluster, korvelgrpc.AdminClient.UndoMembershipChanges, request); err != nil {
			return
		}
	}
	entry.end = w.history.getTime()
	entry.after, _ = listChanges()
	for _, change := range entry.after {
		w.history.addNote("%s UNDO from %.3f group=%.3x %v %s %v", c, entry.start.Seconds(), change.GroupId, change.Kind, change.User, change.State)
	}
}

const losslessFaults = "kill,kill,pause,pause,wipe,roll_back,partition,partition_inbound,partition_outbound,partition_pair," +
	"kill_majority,pause_majority,reboot_all,roll_back_beside_lagging_node"

func (w *workload) injectFault(kind string) (err error) {
	var dataNodes []*node
	for _, index := range rand.Perm(w.dataNodeCount) {
		dataNodes = append(dataNodes, w.nodes[index])
	}
	minority, majority := dataNodes[:w.replicaCount/2], dataNodes[w.replicaCount/2:]
	targets := slices.Clone(minority)
	if gateway := drawElement(w.nodes[w.dataNodeCount:]); gateway != nil && rand.N(3) > 0 {
		targets = append(targets[:rand.N(len(targets)+1)], gateway)
	}
	kill, start, pause, resume := (*node).killProcess, (*node).startProcess, (*node).pauseProcess, (*node).resumeProcess
	rebootSometimes := drawElement([]func(*node) error{(*node).clearRuntimeDirectory, func(*node) error { return nil }})
	holdFault := func() error { time.Sleep(500*time.Millisecond + rand.N(6*time.Second)); return nil }
	recordStop := func() error { // The audit log may lose the progress entries of the last second. The kill takes time too.
		now := w.history.getTime()
		appendEntry(w.history, &w.history.faults, &fault{interval{now - time.Second, now + time.Second}, "stop_for_restore"})
		return nil
	}
	cutLinks := func(isCut func(from, to *node) bool) {
		w.isCut.Store(new(func(from, to int) bool { return isCut(w.nodes[from], w.nodes[to]) }))
		_ = holdFault()
		w.isCut.Store(nil)
	}
	isTarget := func(n *node) bool { return slices.Contains(targets, n) }
	entry := &fault{interval{start: w.history.getTime()}, kind}
	w.history.addNote("FAULT %s port=%d", kind, targets[len(targets)-1].port)
	switch kind {
	case "kill":
		err = errors.Join(applyToNodes(targets, kill), holdFault(), applyToNodes(targets, start))
	case "pause":
		err = errors.Join(applyToNodes(targets, pause), holdFault(), applyToNodes(targets, resume))
	case "wipe":
		err = errors.Join(applyToNodes(minority, kill, (*node).wipeDisk, rebootSometimes), holdFault(), applyToNodes(minority, start))
	case "roll_back":
		err = errors.Join(applyToNodes(minority, (*node).copyDisk), holdFault(), applyToNodes(minority, kill, (*node).rollBackDisk, rebootSometimes, start))
	case "partition":
		cutLinks(func(from, to *node) bool { return isTarget(from) != isTarget(to) })
	case "partition_inbound":
		cutLinks(func(from, to *node) bool { return !isTarget(from) && isTarget(to) })
	case "partition_outbound":
		cutLinks(func(from, to *node) bool { return isTarget(from) && !isTarget(to) })
	case "partition_pair":
		cutLinks(func(from, to *node) bool {
			return isTarget(from) && to == majority[0] || isTarget(to) && from == majority[0]
		})
	case "kill_majority":
		err = errors.Join(applyToNodes(majority, kill), holdFault(), applyToNodes(majority, start))
	case "pause_majority":
		err = applyToNodes(majority, pause)
		loss := &fault{interval{start: w.history.getTime()}, "no_quorum"}
		_, loss.end = holdFault(), w.history.getTime()
		appendEntry(w.history, &w.history.faults, loss)
		err = errors.Join(err, applyToNodes(majority, resume))
	case "reboot_all":
		err = applyToNodes(w.nodes, kill, (*node).clearRuntimeDirectory, start)
	case "roll_back_beside_lagging_node":
		err = errors.Join(majority[0].copyDisk(), applyToNodes(minority, pause), holdFault(), applyToNodes(majority, kill),
			applyToNodes(majority[:1], (*node).rollBackDisk, rebootSometimes, start), applyToNodes(minority, resume), holdFault(), applyToNodes(majority[1:], start))
	case "rolling_restart":
		for _, n := range w.nodes {
			err = errors.Join(err, n.terminateProcess(), n.startProcess(), w.waitUntilHealthy())
		}
	case "restore":
		var directory string
		if directory, err = w.createBackup(); err == nil {
			err = errors.Join(holdFault(), recordStop(), w.restoreBackup(directory))
		}
		defer time.Sleep(8 * time.Second)
	case "unsafe_recovery": // One replica lags, and two others lose their data.
		entry.kind = "restore"
		err = errors.Join(dataNodes[0].killProcess(), holdFault(), recordStop(), applyToNodes(dataNodes[1:3], kill, (*node).deleteData), applyToNodes(dataNodes[:3], start), w.recoverUnsafely())
		defer time.Sleep(8 * time.Second)
	case "kill_until_dead":
		err = applyToNodes(minority, kill)
		time.Sleep(deadNodeTimeout + rand.N(5*time.Second))
		err = errors.Join(err, applyToNodes(minority, start))
	default:
		err = errors.New("unknown fault")
	}
	err = errors.Join(err, w.waitUntilHealthy())
	entry.end = w.history.getTime()
	appendEntry(w.history, &w.history.faults, entry)
	w.history.addNote("FAULT %s has ended", kind)
	if err != nil {
		return fmt.Errorf("fault %q: %w", kind, err)
	}
	return nil
}

// readFinalState lets all devices converge, and then reads each log as each user.
func (w *workload) readFinalState() {
	h := w.history
	for _, user := range w.users {
		w.resumeClients(user, true)
	}
	w.background.Wait()
	time.Sleep(pushTimeout + 2*time.Second) // Sync would hide a lost push.
	for _, c := range w.listClients("") {
		if c.hasSmallLimits {
			c.stopInstance(false)
			c.hasSmallLimits = false
			w.resumeClient(c)
			w.background.Go(func() { time.Sleep(8 * time.Second) }) // Its scheduled self-updates end.
		}
	}
	w.background.Wait()
	for round, previous := 0, ""; round < 15; round++ {
		time.Sleep(2 * time.Second)
		for _, c := range w.listClients("") {
			w.background.Go(func() {
				i := c.instance.Load()
				c.recordCall("final_sync", device.GroupID{}, "", callTimeout, func(ctx context.Context) (device.Position, error) { return device.Position{}, i.Sync(ctx) })
				c.finalDigest, _ = i.ComputeStateDigest()
				c.finalGroups = map[device.GroupID]device.GroupState{}
				for _, id := range i.ListGroups() {
					c.finalGroups[id], _ = i.GetGroup(id)
				}
			})
		}
		w.background.Wait()
		current := ""
		for _, c := range w.listClients("") {
			current += fmt.Sprint(hex.EncodeToString(c.finalDigest), len(copyEntries(h, &c.deliveries)))
		}
		if current == previous {
			break
		}
		previous = current
	}
	h.accounts = map[string]*korvelv1.AccountSummary{}
	for _, user := range w.users {
		var err error
		h.accounts[user], err = retryAdmin(w.cluster, korvelgrpc.AdminClient.GetAccount, &korvelv1.GetAccountRequest{User: user})
		harness.RequireSuccess(w.t, "GetAccount", err)
		if c := drawElement(w.listClients(user)); c != nil {
			w.background.Go(func() { w.readLogs(c) })
		}
	}
	w.background.Wait()
	for request := (&korvelv1.ReadAuditLogRequest{Limit: 37}); ; request.BeforeCursor = h.auditLog[len(h.auditLog)-1].Cursor {
		page, err := retryAdmin(w.cluster, korvelgrpc.AdminClient.ReadAuditLog, request)
		if harness.RequireSuccess(w.t, "ReadAuditLog", err); len(page.Entries) == 0 {
			break
		}
		h.auditLog = append(h.auditLog, page.Entries...)
	}
	for _, c := range h.clients {
		c.stopInstance(false)
	}
}

func (w *workload) readLogs(c *client) {
	session, closeSession := c.openSession(w.addresses...)
	defer closeSession()
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	_, _ = session.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_CountKeyPackages{CountKeyPackages: &korvelv1.CountKeyPackagesRequest{}}})
	for _, id := range w.groups {
		for cursor := uint64(0); ; {
			response, _ := session.Call(ctx, &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{AfterSequence: cursor, MaxBytes: finalFetchBytes}}})
			records := response.GetFetch().GetRecords()
			if len(records) == 0 {
				break
			}
			cursor = records[len(records)-1].Sequence
		}
		for cursor := uint64(1); ; {
			response, _ := session.Call(ctx, &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_GetJoin{GetJoin: &korvelv1.GetJoinRequest{MinSequence: cursor, OmitTree: true}}})
			if response.GetJoin().GetSequence() < cursor {
				break
			}
			cursor = response.GetJoin().Sequence + 1
		}
	}
}

// finalFetchBytes identifies the fetches of readLogs in the history.
const finalFetchBytes = 1<<20 + 1
