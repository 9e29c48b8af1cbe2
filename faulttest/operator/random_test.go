//go:build faulttest

package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
)

type memberSets map[device.GroupID][]string

type modelBackup struct {
	directory string
	// members loses each user who is removed after the backup.
	members    memberSets
	deliveries []expectedDelivery
	// objects are those of the continuous backup.
	objects []string
}

type expectedDelivery struct {
	receiver *application
	group    device.GroupID
	text     string
}

// model runs random operations and tracks their expected effect.
type model struct {
	*cluster
	random          *rand.Rand
	active, revoked []*application
	groups          []device.GroupID
	members         memberSets
	backups         []*modelBackup
	// deliveries are those that are neither verified nor lost by a restore.
	deliveries            []expectedDelivery
	nameCount, shardCount int
	// usesUnsafeRecovery replaces backups by copies of one data directory, and adds a gateway that never stops.
	usesUnsafeRecovery bool
	// usesArchive replaces backups by the continuous one, of which a random set of shards loses the later objects.
	usesArchive      bool
	pendingRotations []string
}

func (c *cluster) listBackupObjects() []string {
	logs, _ := filepath.Glob(c.buildPath("config/archive/objects/backup/*/*/log/*/*/*"))
	return logs
}

func (m *model) recordBackup() {
	name := m.generateName("backup-")
	m.t.Log("create", name)
	backup := &modelBackup{directory: m.buildPath("%s", name), members: maps.Clone(m.members), deliveries: slices.Clone(m.deliveries)}
	m.backups = append(m.backups, backup)
	switch {
	case m.usesArchive:
		m.waitUntilHealthy()
		m.waitForBackup()
		backup.objects = m.listBackupObjects()
	case m.usesUnsafeRecovery:
		m.waitUntilHealthy()
		time.Sleep(300 * time.Millisecond)
		m.signalNodes(syscall.SIGTERM, 3)
		harness.RequireSuccess(m.t, "copy a data directory", os.CopyFS(backup.directory, os.DirFS(m.getDataDirectory(3))))
		m.startNodes(3)
	default:
		m.createBackup(name)
	}
}

// truncateBackups returns the names of the shards that return to backup.
func (m *model) truncateBackups(backup *modelBackup) (names []string) {
	for _, id := range (shard.Layout{AccountShardCount: m.shardCount, GroupShardCount: m.shardCount}).ListShards(shard.KindAccount, shard.KindGroup) {
		if m.random.IntN(2) == 0 {
			continue
		}
		names = append(names, id.String())
		for _, path := range m.listBackupObjects() {
			if strings.Contains(path, "/"+id.String()+"/") && !slices.Contains(backup.objects, path) {
				harness.RequireSuccess(m.t, "delete a log object", os.Remove(path))
			}
		}
	}
	m.t.Log("truncated", names)
	return names
}

func pickElement[T any](m *model, elements []T) T { return elements[m.random.IntN(len(elements))] }

func excludeElement[T comparable](elements []T, excluded T) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return element == excluded })
}

func (m *model) generateName(prefix string) string {
	m.nameCount++
	return fmt.Sprint(prefix, m.nameCount)
}

func (m *model) listDevices(user string) []*application {
	return slices.DeleteFunc(slices.Clone(m.active), func(a *application) bool { return a.config.User != user })
}

func (m *model) ensureOnline(a *application) *application {
	if a.config.Client == nil {
		m.t.Log("open", a)
		a.openDevice()
	}
	return a
}

func (m *model) sendMessage(sender *application, group device.GroupID) {
	text := m.generateName("message-")
	m.t.Log(sender, "sends", text, "to", group)
	m.ensureOnline(sender).sendMessages(group, text)
	for _, a := range m.active {
		if a != sender && slices.Contains(m.members[group], a.config.User) {
			m.deliveries = append(m.deliveries, expectedDelivery{a, group, text})
		}
	}
}

func (m *model) recordRemoval(group device.GroupID, user string) {
	isEnded := func(d expectedDelivery) bool { return d.group == group && d.receiver.config.User == user }
	m.members[group] = excludeElement(m.members[group], user)
	for _, backup := range m.backups {
		backup.members[group] = excludeElement(backup.members[group], user)
		backup.deliveries = slices.DeleteFunc(backup.deliveries, isEnded)
	}
	m.deliveries = slices.DeleteFunc(m.deliveries, isEnded)
}

func (m *model) copyFile(source, destination string) {
	harness.RequireSuccess(m.t, "copy "+source, os.WriteFile(destination, harness.ReadFile(m.t, source), 0o600))
}

func (m *model) recordRevocation(a *application) {
	a.closeDevice()
	m.copyFile(m.buildPath("%s.db", a), m.buildPath("%s.revoked", a))
	m.active, m.revoked = excludeElement(m.active, a), append(m.revoked, a)
}

func (m *model) restoreBackup(backup *modelBackup) {
	m.t.Log("restore", backup.directory)
	if m.usesArchive {
		m.waitUntilHealthy()
		m.waitForBackup()
	}
	m.signalNodes(pickElement(m, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}), 1, 2, 3)
	var recoveryOutput string
	var truncatedShards []string
	if m.usesArchive {
		truncatedShards = m.truncateBackups(backup)
		m.startOnNewMachines(m.generateName("site-"))
	} else if m.usesUnsafeRecovery {
		for id := 1; id <= 3; id++ {
			harness.RequireSuccess(m.t, "empty a data directory", os.RemoveAll(m.getDataDirectory(id)))
		}
		harness.RequireSuccess(m.t, "copy a data directory", os.CopyFS(m.getDataDirectory(3), os.DirFS(backup.directory)))
		harness.RequireSuccess(m.t, "delete the continuous backup", os.RemoveAll(m.buildPath("config/archive/objects/backup")))
		m.startNodes(1, 2, 3)
		time.Sleep(4 * time.Second)
		recoveryOutput = m.requireOperator("recover", "--dry-run")
	} else {
		m.restoreNodes(backup.directory, 1, 2, 3)
	}
	for range m.random.IntN(3) {
		lineCount := 1 + m.random.IntN(9)
		m.t.Log("kill resume after line", lineCount)
		command := m.buildCommand(harness.CreateContext(m.t, callTimeout), "recover", "--config", m.getConfigPath(1))
		output, _ := command.StdoutPipe()
		harness.RequireSuccess(m.t, "start resume", command.Start())
		for buffer := make([]byte, 4096); lineCount > 0; {
			size, err := output.Read(buffer)
			if lineCount -= bytes.Count(buffer[:size], []byte("\n")); err != nil {
				break
			}
		}
		time.Sleep(time.Duration(m.random.IntN(2000)) * time.Microsecond)
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	m.requireOperator("recover")
	for _, group := range m.groups {
		name := servicepb.LocateGroup(shard.Layout{GroupShardCount: m.shardCount}, group[:]).String()
		if m.usesUnsafeRecovery && !regexp.MustCompile(name+`: restarting from entry \d+ on node 3`).MatchString(recoveryOutput) ||
			m.usesArchive && !slices.Contains(truncatedShards, name) {
			continue
		}
		m.members[group] = backup.members[group]
		m.deliveries = slices.Concat(slices.DeleteFunc(m.deliveries, func(d expectedDelivery) bool { return d.group == group }),
			slices.DeleteFunc(slices.Clone(backup.deliveries), func(d expectedDelivery) bool { return d.group != group }))
	}
}

func (m *model) executeStep() {
	actor, group := pickElement(m, m.active), pickElement(m, m.groups)
	user, other := actor.config.User, pickElement(m, m.active).config.User
	isMember, siblings := slices.Contains(m.members[group], user), excludeElement(m.listDevices(user), actor)
	prepareActor := func() *application {
		harness.RequireSuccess(m.t, "sync "+actor.String(), m.ensureOnline(actor).Sync(actor.createContext()))
		return actor
	}
	switch number := m.random.IntN(100); {
	case number < 2 && isMember && other != user && slices.Contains(m.members[group], other):
		m.t.Log(actor, "leaves", group)
		harness.RequireSuccess(m.t, "leave", prepareActor().LeaveGroup(actor.createContext(), group))
		if !m.usesUnsafeRecovery {
			m.recordBackup()
		}
		committer := m.ensureOnline(m.listDevices(other)[0])
		harness.RequireSuccess(m.t, "complete the leave", retryCall(callTimeout, func() error {
			committer.updateLeaf(group)
			if users, _ := committer.ListMembers(group); slices.Contains(users, user) {
				return fmt.Errorf("the members are %v", users)
			}
			return nil
		}))
		m.recordRemoval(group, user)
	case number < 4:
		name := m.generateName("user-")
		m.t.Log("enrol", name)
		m.active = append(m.active, m.enrolUser(name, "phone"))
	case number < 5 && len(m.active) > 6:
		m.t.Log("deactivate", user)
		for _, a := range m.listDevices(user) {
			m.recordRevocation(a)
		}
		m.requireAdmin("deactivate", user, "--yes")
		for _, group := range m.groups {
			m.recordRemoval(group, user)
		}
	case number < 7 && len(m.pendingRotations) > 0:
		m.t.Log(m.pendingRotations[0])
		m.requireCommand("cluster", m.pendingRotations[0], m.buildPath("config"))
		m.pendingRotations = m.pendingRotations[1:]
		m.waitUntilHealthy()
		for _, process := range m.processes {
			harness.RequireSuccess(m.t, "send SIGHUP", process.Process.Signal(syscall.SIGHUP))
		}
	case number < 25 && isMember:
		m.sendMessage(actor, group)
	case number < 25:
	case number < 40 && isMember && !slices.Contains(m.members[group], other):
		m.t.Log(actor, "adds", other, "to", group)
		if _, err := prepareActor().AddMembers(actor.createContext(), group, other); errors.Is(err, device.ErrAlreadyMember) {
			m.t.Log("see TestFaultRemovedUserIsAlreadyMemberAfterARestore")
		} else if !errors.Is(err, device.ErrNoKeyPackage) {
			harness.RequireSuccess(m.t, "add a member", err)
			m.members[group] = append(slices.Clone(m.members[group]), other)
		}
	case number < 40:
	case number < 46 && isMember && other != user && slices.Contains(m.members[group], other):
		m.t.Log(actor, "removes", other, "from", group)
		prepareActor().removeMembers(group, other)
		m.recordRemoval(group, other)
	case number < 46:
	case number < 52 && len(siblings) < 2:
		name := m.generateName("device-")
		m.t.Log(actor, "links", name)
		m.active = append(m.active, prepareActor().linkDevice(name))
	case number < 52:
	case number < 55 && len(siblings) > 0:
		m.t.Log(actor, "revokes", siblings[0])
		m.recordRevocation(siblings[0])
		_, err := m.ensureOnline(actor).Revoke(actor.createContext(), siblings[0].ID())
		harness.RequireSuccess(m.t, "revoke", err)
	case number < 59 && len(siblings) > 0:
		m.t.Log("the administrator revokes", actor)
		m.recordRevocation(actor)
		m.requireAdmin("revoke", user, actor.config.Name)
	case number < 59:
	case number < 60:
		m.t.Log(user, "recovers the account")
		for _, a := range m.listDevices(user) {
			m.recordRevocation(a)
		}
		actor = m.installApplication(user, m.generateName("device-"))
		actor.config.ShowRecoveryCode = func(code string) { m.requireAdmin("approve-recovery", actor.config.User, code) }
		harness.RequireSuccess(m.t, "recover", actor.startDevice(device.Recover))
		m.active = append(m.active, prepareActor())
	case number < 70:
		m.t.Log("close", actor)
		actor.closeDevice()
	case number < 74:
		m.ensureOnline(actor)
	case number < 79 && isMember:
		m.t.Log(actor, "updates its leaf in", group)
		m.ensureOnline(actor).updateLeaf(group)
	case number < 79:
	case number < 81:
		group = m.ensureOnline(actor).createGroup()
		m.t.Log(actor, "created", group)
		m.groups, m.members[group] = append(m.groups, group), []string{user}
	case number < 89:
		m.recordBackup()
	case number < 96 && len(m.backups) > 0:
		index := m.random.IntN(len(m.backups))
		m.restoreBackup(m.backups[index])
		if os.Getenv("RESTORE_NEWER") == "" {
			m.backups = m.backups[:index+1]
		}
	case number < 98:
		id := 1 + m.random.IntN(3)
		m.t.Log("restart node", id)
		m.signalNodes(syscall.SIGTERM, id)
		m.startNodes(id)
		m.waitUntilHealthy()
	default:
		m.verifyState()
	}
}

func (m *model) verifyState() {
	m.t.Log("verify")
	for _, a := range m.active {
		m.ensureOnline(a)
	}
	for _, group := range m.groups {
		for _, a := range m.active {
			if slices.Contains(m.members[group], a.config.User) {
				m.sendMessage(a, group)
			} else if _, err := a.Send(a.createContext(), group, []byte("from a non-member")); !errors.Is(err, device.ErrNotMember) {
				m.t.Fatalf("Send of %s to %s returned %v, expected ErrNotMember", a, group, err)
			}
		}
	}
	for _, d := range m.deliveries {
		if slices.Contains(m.active, d.receiver) && !m.t.Failed() {
			d.receiver.expectMessage(d.group, d.text)
		}
	}
	var calls sync.WaitGroup
	for _, a := range m.revoked {
		// A store that has recorded its revocation refuses to open, and so would not try the service.
		m.copyFile(m.buildPath("%s.revoked", a), m.buildPath("%s.db", a))
		a.openDevice()
		calls.Go(func() {
			if err := a.Sync(a.createContext()); !errors.Is(err, device.ErrRevoked) && !errors.Is(err, device.ErrDeactivated) {
				m.t.Errorf("Sync of %s returned %v, expected ErrRevoked", a, err)
			}
			a.closeDevice()
		})
	}
	calls.Wait()
	for _, a := range m.revoked {
		if siblings := m.listDevices(a.config.User); len(siblings) > 0 {
			harness.RequireSuccess(m.t, "wait for the revocation of "+a.String(), retryCall(callTimeout, func() error {
				status, err := siblings[0].GetRevocation(a.createContext(), a.ID())
				if err == nil && !status.Done {
					err = fmt.Errorf("the status is {%v}", status)
				}
				return err
			}))
		}
	}
	for _, a := range m.active {
		sibling := m.listDevices(a.config.User)[0]
		harness.RequireSuccess(m.t, fmt.Sprint("compare ", a, " and ", sibling), retryCall(callTimeout, func() error {
			err := errors.Join(a.Sync(a.createContext()), sibling.Sync(a.createContext()))
			first, _ := a.ComputeStateDigest()
			second, _ := sibling.ComputeStateDigest()
			if err == nil && !bytes.Equal(first, second) {
				err = fmt.Errorf("the digests differ; the groups are %v and %v", a.ListGroups(), sibling.ListGroups())
			}
			return err
		}))
	}
	if m.deliveries = nil; m.t.Failed() {
		m.t.FailNow()
	}
}

func TestHeldRandomHistoriesWithRestores(t *testing.T) { runRandomHistories(t, false) }

func TestHeldRandomHistoriesWithTotalLosses(t *testing.T) { runRandomHistories(t, true) }

// runRandomHistories runs those that FIRST_SEED and SEED_COUNT select.
func runRandomHistories(t *testing.T, usesArchive bool) {
	firstSeed, _ := strconv.Atoi(os.Getenv("FIRST_SEED"))
	seedCount, _ := strconv.Atoi(cmp.Or(os.Getenv("SEED_COUNT"), "2"))
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			nodeCount, shardCount := 3, 2
			if seed%6 == 4 && !usesArchive { // An unsafe recovery then rolls back only some shards.
				nodeCount, shardCount = 4, 4
			}
			c := startCluster(t, clusterOptions{nodeCount: nodeCount, shardCount: shardCount, extraConfig: "[service]\nsibling_timeout = \"1s\"\n[storage]\nsegment_age = \"1s\""})
			m := &model{cluster: c, shardCount: shardCount, random: rand.New(rand.NewPCG(uint64(seed), 1)), members: memberSets{}}
			m.pendingRotations = []string{"rotate-issuer-key", "rotate-authority", "renew-certificates"}
			m.usesArchive = usesArchive
			if m.usesUnsafeRecovery = seed%3 == 1 && !m.usesArchive; m.usesUnsafeRecovery {
				c.startNodes(c.addNode("--gateway-only"))
			}
			users := []string{"ama", "bob", "cat", "dan"}
			for _, user := range users {
				first := c.enrolUser(user, m.generateName("device-"))
				m.active = append(m.active, first, first.linkDevice(m.generateName("device-")))
			}
			for memberCount := 3; memberCount <= 4; memberCount++ {
				group := m.active[0].createGroup(users[1:memberCount]...)
				m.groups, m.members[group] = append(m.groups, group), users[:memberCount]
			}
			for range 80 {
				m.executeStep()
			}
			m.verifyState()
			harness.CompareReplicas(t, c.findOperatorConfig())
		})
	}
}
