//go:build faulttest

package sdk

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

const (
	observerUser      = "observer"
	workerCount       = 8
	maxOperationCount = 40000
)

var workloadUsers = strings.Split(cmp.Or(os.Getenv("WORKLOAD_USERS"), "ama,kofi,yaw,esi"), ",")

// member is a device of the workload. lifecycle is held while it starts, stops or is revoked.
type member struct {
	*deviceProcess
	lifecycle sync.Mutex
	isRevoked atomic.Bool
	linkTime  time.Time
	// backup is a copy of the store. A restore replaces the member by one with isRestored, and sets isReplaced and isRevoked.
	backup                 []byte
	isRestored, isReplaced bool
}

type call struct {
	request
	result     response
	caller     *member
	start, end time.Time
}

type workload struct {
	*cluster
	features []string
	observer *member
	// revocationMutexes keeps a user from revoking all devices at once.
	revocationMutexes map[string]*sync.Mutex
	nodeMutex         sync.Mutex
	counter           atomic.Int64
	background        sync.WaitGroup

	mutex   sync.Mutex
	members []*member
	groups  []device.GroupID
	history []call
	// founders holds the user who added the observer to a group.
	founders map[device.GroupID]string
}

// TestHeldRandomWorkload runs concurrent calls and faults for WORKLOAD_DURATION, and compares each device's events
// with those of an observer that has no faults. WORKLOAD_FEATURES selects the keys of listOperations.
// Evictions need the features evict and link, and WORKLOAD_SERVICE_SETTINGS='sibling_timeout = "1s"'.
func TestHeldRandomWorkload(t *testing.T) {
	duration, err := time.ParseDuration(cmp.Or(os.Getenv("WORKLOAD_DURATION"), "20s"))
	harness.RequireSuccess(t, "parse WORKLOAD_DURATION", err)
	features := cmp.Or(os.Getenv("WORKLOAD_FEATURES"), "send,burst,keyed,update,kill,drop,cancel")
	w := &workload{
		cluster: startCluster(t, os.Getenv("WORKLOAD_SERVICE_SETTINGS")), features: strings.Split(features, ","),
		revocationMutexes: map[string]*sync.Mutex{}, founders: map[device.GroupID]string{},
	}
	defer w.saveHistory()
	w.createPopulation()
	var operations []func()
	for _, name := range w.features {
		entry := w.listOperations()[name]
		operations = append(operations, slices.Repeat([]func(){entry.run}, entry.weight)...)
	}
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for count, deadline := 0, time.Now().Add(duration); count < maxOperationCount && time.Now().Before(deadline); count++ {
				selectRandom(operations)()
				time.Sleep(rand.N(30 * time.Millisecond))
			}
		})
	}
	workers.Wait()
	w.background.Wait()
	w.checkHistory()
}

type weightedOperation struct {
	weight int
	run    func()
}

func (w *workload) listOperations() map[string]weightedOperation {
	callGroup := func(operation string, userCount int) func() {
		return func() {
			w.recordCall(w.selectMember(""), request{
				Operation: operation, Group: w.selectGroup(), Users: []string{selectRandom(workloadUsers)}[:userCount], Timeout: w.drawTimeout(),
			})
		}
	}
	return map[string]weightedOperation{
		"send": {100, func() { w.sendMessages(1) }}, "burst": {6, func() { w.sendMessages(2 + rand.N(20)) }}, "keyed": {40, w.sendWithKey},
		"update": {24, callGroup("update", 0)}, "resync": {4, callGroup("resync", 0)}, "sync": {10, callGroup("sync_group", 0)},
		"add": {30, callGroup("add", 1)}, "remove": {8, callGroup("remove", 1)}, "replace": {4, callGroup("replace", 1)},
		"leave": {3, callGroup("leave", 0)}, "create": {1, w.createGroup}, "link": {2, w.linkMember}, "revoke": {1, w.revokeMember},
		"kill": {4, w.restartMember}, "drop": {4, func() { w.interruptMember("drop_responses", "reset_sockets") }},
		"disconnect": {4, func() { w.interruptMember("disconnect", "connect") }}, "pause": {2, w.pauseMember}, "node": {1, w.restartNode},
		"sync_all": {10, callGroup("sync", 0)}, "update_all": {3, w.updateAllLeaves}, "evict": {1, w.evictUser}, "restore": {2, w.restoreMember},
	}
}

func selectRandom[T any](values []T) T { return values[rand.N(len(values))] }

func (w *workload) hasFeature(name string) bool { return slices.Contains(w.features, name) }

func (w *workload) drawTimeout() time.Duration {
	if w.hasFeature("cancel") && rand.N(5) == 0 {
		return 1 + rand.N(25*time.Millisecond)
	}
	return 3 * callTimeout
}

func (w *workload) createMember(user string) *member {
	m := &member{deviceProcess: w.createDevice(user, fmt.Sprint("d", w.counter.Add(1)))}
	if m.DeliverOwnMessages = user == observerUser || rand.N(3) == 0; user != observerUser {
		m.MaxLoadedGroups, m.KeyPackageCount = rand.N(3), selectRandom([]int{0, 2, -1})
		m.ReadDelay = selectRandom([]time.Duration{0, 0, time.Millisecond, 5 * time.Millisecond})
		if w.hasFeature("slow") {
			m.ReadDelay, m.MaxStoreDelay = rand.N(40*time.Millisecond), rand.N(400*time.Millisecond)
		}
		if w.hasFeature("self_update") {
			m.SelfUpdateInterval = time.Second
		}
	}
	m.startProcess()
	return m
}

func (w *workload) addMember(m *member) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	m.linkTime, w.members = time.Now(), append(w.members, m)
}

func (w *workload) createPopulation() {
	w.observer = w.createMember(observerUser)
	w.observer.requireCall(request{Operation: "enrol"})
	for _, user := range workloadUsers {
		m := w.createMember(user)
		if m.requireCall(request{Operation: "enrol"}); w.hasFeature("recovered") {
			m.stopProcess()
			m = w.createMember(user)
			m.requireCall(request{Operation: "recover"})
		}
		w.addMember(m)
		w.addMember(&member{deviceProcess: m.linkDevice("second")})
		w.revocationMutexes[user] = &sync.Mutex{}
	}
	// Above 8 leaves, a tree is stored in chunks and commits are abridged.
	var offlineUsers []string
	offlineCounts := []int{0, 0, 4, 12}
	if w.hasFeature("large_groups") {
		offlineCounts = []int{30, 60, 140, 140}
	}
	for index := range slices.Max(offlineCounts) {
		user := fmt.Sprint("offline", index)
		w.requireDeviceCommand(user, "enrol", user, "desktop")
		offlineUsers = append(offlineUsers, user)
	}
	if w.hasFeature("many_groups") {
		offlineCounts = append(offlineCounts, make([]int, 300)...)
	}
	for _, count := range offlineCounts {
		w.groups = append(w.groups, w.observer.createGroup(slices.Concat(offlineUsers[:count], workloadUsers)...))
	}
}

func (w *workload) listMembers(user string) []*member {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return m.isRevoked.Load() || user != "" && m.User != user })
}

func (w *workload) selectMember(user string) *member { return selectRandom(w.listMembers(user)) }

func (w *workload) selectGroup() device.GroupID {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasFeature("many_groups") {
		return selectRandom(w.groups)
	}
	return selectRandom(slices.Concat(w.groups[:4], w.groups[len(w.groups)-2:]))
}

func (w *workload) recordCall(m *member, r request) response {
	start := time.Now()
	result := m.sendRequest(r)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history = append(w.history, call{r, result, m, start, time.Now()})
	return result
}

func isOutcomeUnknown(result response) bool {
	return slices.Contains([]string{"exited", "DeadlineExceeded", "ErrOffline", "ErrClosed", "ErrRevoked"}, result.ErrorName)
}

// repeatCall repeats r while its outcome is unknown.
func (w *workload) repeatCall(m *member, r request) (result response) {
	for range 500 {
		r.Timeout = w.drawTimeout()
		if result = w.recordCall(m, r); !isOutcomeUnknown(result) || m.isRevoked.Load() {
			break
		}
		time.Sleep(rand.N(400 * time.Millisecond))
	}
	return result
}

func (w *workload) buildSend(m *member, group device.GroupID) request {
	r := request{Operation: "send", Group: group, Text: fmt.Sprint(m, "/", w.counter.Add(1)), Timeout: w.drawTimeout()}
	if w.hasFeature("large") && rand.N(10) == 0 {
		r.PaddingBytes = rand.N(250_000)
	}
	return r
}

func (w *workload) sendMessages(count int) {
	var senders sync.WaitGroup
	m, group := w.selectMember(""), w.selectGroup()
	for range count {
		senders.Go(func() { w.recordCall(m, w.buildSend(m, group)) })
	}
	senders.Wait()
}

func (w *workload) sendWithKey() {
	m := w.selectMember("")
	r := w.buildSend(m, w.selectGroup())
	r.Key = r.Text
	w.background.Go(func() {
		if w.repeatCall(m, r).Error == "" {
			time.Sleep(rand.N(2 * time.Second))
			w.repeatCall(m, r)
		}
	})
}

func (w *workload) createGroup() {
	m := w.selectMember("")
	created := w.recordCall(m, request{Operation: "create", Timeout: w.drawTimeout()})
	if created.Error == "" && w.recordCall(w.selectMember(m.User), request{Operation: "add", Group: created.Group, Users: []string{observerUser}}).Error == "" {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.groups, w.founders[created.Group] = append(w.groups, created.Group), m.User
	}
}

func (w *workload) linkMember() {
	user := selectRandom(workloadUsers)
	if len(w.listMembers(user)) >= 4 {
		return
	}
	// A link that races an eviction is a documented cause of gaps.
	if w.hasFeature("evict") {
		if !w.revocationMutexes[user].TryLock() {
			return
		}
		defer w.revocationMutexes[user].Unlock()
	}
	m := w.createMember(user)
	link := w.recordCall(m, request{Operation: "begin_link"})
	if link.Error != "" {
		m.killProcess()
		return
	}
	for isOutcomeUnknown(w.repeatCall(w.selectMember(user), request{Operation: "approve", Text: link.Text})) {
	}
	if w.hasFeature("kill") && rand.N(2) == 0 {
		go m.sendRequest(request{Operation: "wait_link"})
		time.Sleep(time.Millisecond + rand.N(40*time.Millisecond))
		m.killProcess()
		m.startProcess()
		if w.recordCall(m, request{Operation: "open"}).Error == "" {
			w.addMember(m)
			return
		} else if w.recordCall(m, request{Operation: "begin_link"}).Error != "" {
			return
		}
	}
	// A revocation in the meantime deletes the link request.
	if w.recordCall(m, request{Operation: "wait_link", Timeout: 10 * time.Second}).Error == "" {
		w.addMember(m)
	}
}

func (w *workload) revokeMember() {
	user := selectRandom(workloadUsers)
	if !w.revocationMutexes[user].TryLock() {
		return
	}
	siblings := w.listMembers(user)
	target := selectRandom(siblings)
	target.isRevoked.Store(len(siblings) > 2)
	w.revocationMutexes[user].Unlock()
	if len(siblings) <= 2 {
		return
	}
	for isOutcomeUnknown(w.repeatCall(w.selectMember(user), request{Operation: "revoke", Device: target.id, Text: target.String()})) {
	}
	w.background.Go(func() {
		target.lifecycle.Lock()
		defer target.lifecycle.Unlock()
		target.stopProcess()
	})
}

// injectFault runs fault in the background on a device that has no other.
func (w *workload) injectFault(fault func(*member)) {
	if m := w.selectMember(""); m.lifecycle.TryLock() {
		w.background.Go(func() {
			defer m.lifecycle.Unlock()
			if !m.isRevoked.Load() {
				fault(m)
			}
		})
	}
}

func (w *workload) restartMember() {
	w.injectFault(func(m *member) {
		selectRandom([]func(){m.killProcess, m.killProcess, m.stopProcess})()
		time.Sleep(rand.N(selectRandom([]time.Duration{1, 300 * time.Millisecond, 4 * time.Second})))
		m.startProcess()
		w.recordCall(m, request{Operation: "open"})
	})
}

func (w *workload) interruptMember(startOperation, endOperation string) {
	w.injectFault(func(m *member) {
		w.recordCall(m, request{Operation: startOperation})
		time.Sleep(rand.N(selectRandom([]time.Duration{1, 100 * time.Millisecond, time.Second})))
		w.recordCall(m, request{Operation: endOperation})
	})
}

func (w *workload) pauseMember() {
	w.injectFault(func(m *member) {
		_ = m.command.Process.Signal(syscall.SIGSTOP)
		time.Sleep(rand.N(selectRandom([]time.Duration{time.Second, 12 * time.Second})))
		_ = m.command.Process.Signal(syscall.SIGCONT)
	})
}

func (w *workload) restartNode() {
	if w.nodeMutex.TryLock() {
		w.background.Go(func() {
			defer w.nodeMutex.Unlock()
			index := rand.N(nodeCount)
			w.killNode(index)
			time.Sleep(rand.N(2 * time.Second))
			w.startNode(index)
			time.Sleep(6 * time.Second)
		})
	}
}

// updateAllLeaves makes enough devices compete that the service collects their Update proposals.
func (w *workload) updateAllLeaves() {
	var callers sync.WaitGroup
	group := w.selectGroup()
	for _, m := range w.listMembers("") {
		callers.Go(func() { w.recordCall(m, request{Operation: "update", Group: group, Timeout: w.drawTimeout()}) })
	}
	callers.Wait()
}

// evictUser makes a device revoke itself while its siblings are stopped. It needs a short service.sibling_timeout.
func (w *workload) evictUser() {
	user := selectRandom(workloadUsers)
	w.background.Go(func() {
		if !w.revocationMutexes[user].TryLock() {
			return
		}
		defer w.revocationMutexes[user].Unlock()
		siblings := w.listMembers(user)
		if len(siblings) <= 2 {
			return
		}
		rand.Shuffle(len(siblings), func(i, j int) { siblings[i], siblings[j] = siblings[j], siblings[i] })
		for index, m := range siblings {
			m.lifecycle.Lock()
			defer m.lifecycle.Unlock()
			if index > 0 {
				m.killProcess()
			}
		}
		siblings[0].isRevoked.Store(true)
		w.recordCall(siblings[0], request{Operation: "revoke", Device: siblings[0].id, Text: siblings[0].String()})
		siblings[0].stopProcess()
		for _, m := range siblings[1:] {
			time.Sleep(rand.N(2 * time.Second))
			m.startProcess()
			w.recordCall(m, request{Operation: "open"})
			for rand.N(2) == 0 {
				time.Sleep(rand.N(300 * time.Millisecond))
				m.killProcess()
				m.startProcess()
				w.recordCall(m, request{Operation: "open"})
			}
		}
	})
}

// restoreMember makes a backup of a device's store, or restores the one that it has.
func (w *workload) restoreMember() {
	w.injectFault(func(m *member) {
		if !w.revocationMutexes[m.User].TryLock() {
			return
		}
		defer w.revocationMutexes[m.User].Unlock()
		if m.stopProcess(); m.backup == nil {
			m.backup = harness.ReadFile(w.t, m.StorePath)
			m.startProcess()
			w.recordCall(m, request{Operation: "open"})
			return
		}
		restored := &member{deviceProcess: w.createDevice(m.User, m.Name), isRestored: true}
		restored.applicationConfig = m.applicationConfig
		harness.WriteFile(w.t, m.StorePath, m.backup)
		restored.startProcess()
		w.recordCall(restored, request{Operation: "open", Text: "restored"})
		w.addMember(restored)
		m.isReplaced = true
		m.isRevoked.Store(true)
	})
}
