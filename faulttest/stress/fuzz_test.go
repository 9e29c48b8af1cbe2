//go:build faulttest

package stress

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/audit"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/stolen"
	kv "korvel.example/korvel/proto/korvel/v1"
)

// A world is a few users who use only the SDK and the help desk API, with an oracle for P3, P4, P7 and P8.
type world struct {
	*env
	seed     int
	rng      *rand.Rand
	users    []*wuser
	groups   []de.GroupID
	anchor   *dev
	mutex    sync.Mutex
	trace    []string
	problems []string
	messages []*wmessage
	thefts   []*theft
	sends    sync.WaitGroup
	counter  int
	phase    int // 1 is between a backup and its restore.
	began    time.Time
}

type wuser struct {
	name      string
	devices   []*wdev
	spans     map[de.GroupID][]*span
	thiefTime time.Time
}

type span struct {
	first, last uint64
	isEnded     bool
	isSoft      bool // A gap is allowed.
}

type wdev struct {
	*dev
	isOnline bool
	since    time.Time
}

type wmessage struct {
	text     string
	group    de.GroupID
	sender   *wdev
	started  time.Time
	position de.Position
	phase    int
}

type theft struct {
	user, name string
	id         de.ID
	secrets    *de.Secrets
	sealed     time.Time
}

var totals struct{ worlds, messages, thefts, evictions, deliveries, decrypted, maxSendMs atomic.Int64 }

func (w *world) logf(format string, args ...any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.trace = append(w.trace, time.Now().Format("15:04:05.000 ")+fmt.Sprintf(format, args...))
}

func (w *world) problemf(format string, args ...any) {
	w.logf("PROBLEM "+format, args...)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.problems = append(w.problems, fmt.Sprintf(format, args...))
}

func pick[T any](w *world, list []T) (zero T) {
	if len(list) == 0 {
		return zero
	}
	return list[w.rng.IntN(len(list))]
}

func (u *wuser) online() []*wdev {
	return slices.DeleteFunc(slices.Clone(u.devices), func(d *wdev) bool { return !d.isOnline })
}

func (u *wuser) span(id de.GroupID) *span {
	if spans := u.spans[id]; len(spans) > 0 && !spans[len(spans)-1].isEnded {
		return spans[len(spans)-1]
	}
	return nil
}

func (w *world) addDevice(ctx context.Context, u *wuser, start fixture.StartFunc) (*wdev, error) {
	w.counter++
	var options []option
	if w.rng.IntN(3) == 0 {
		options = append(options, w.withRoundTrip(time.Duration(10+w.rng.IntN(60))*time.Millisecond, 20))
	}
	d, err := w.tryStart(ctx, start, u.name, fmt.Sprintf("%s.d%d", u.name[:2], w.counter), options...)
	if err != nil {
		return nil, err
	}
	u.devices = append(u.devices, &wdev{dev: d, isOnline: true, since: time.Now()})
	return u.devices[len(u.devices)-1], nil
}

func newWorld(parent *env, seed int) (*world, error) {
	e := &env{Fixture: &fixture.Fixture{Cluster: parent.Cluster}, t: parent.t, ctx: parent.ctx, admins: parent.admins}
	w := &world{env: e, seed: seed, rng: rand.New(rand.NewPCG(uint64(seed), 1)), began: time.Now()}
	var err error
	if w.anchor, err = e.tryStart(e.ctx, de.Enrol, fmt.Sprintf("anchor-%d", seed), "anchor"); err != nil {
		return w, err
	}
	var names []string
	for i := range envInt("USERS", 4) {
		u := &wuser{name: fmt.Sprintf("u%c-%d", 'a'+i, seed), spans: map[de.GroupID][]*span{}}
		w.users, names = append(w.users, u), append(names, u.name)
		first, err := w.addDevice(e.ctx, u, de.Enrol)
		for range 1 + w.rng.IntN(3) {
			if err == nil {
				_, err = w.addDevice(e.ctx, u, linkFunc(first.dev))
			}
		}
		if err != nil {
			return w, err
		}
	}
	for range 2 {
		id, err := w.anchor.CreateGroup(e.ctx)
		if err != nil {
			return w, err
		}
		position, err := w.anchor.AddMembers(e.ctx, id, names...)
		if err != nil {
			return w, err
		}
		w.groups = append(w.groups, id)
		for _, u := range w.users {
			u.spans[id] = []*span{{first: position.Sequence}}
		}
	}
	w.anchor.Disconnect()
	return w, nil
}

func isBenign(err error) bool {
	for _, benign := range []error{de.ErrOffline, de.ErrClosed, de.ErrRevoked, de.ErrNotMember, de.ErrNoKeyPackage, de.ErrAlreadyMember} {
		if errors.Is(err, benign) {
			return true
		}
	}
	return err == nil
}

func (w *world) startSend(d *wdev, id de.GroupID, mustSucceed bool) {
	w.counter++
	m := &wmessage{text: fmt.Sprintf("m%d", w.counter), group: id, sender: d, started: time.Now(), phase: w.phase}
	w.messages = append(w.messages, m)
	engine, timeout := d.Device, time.Duration(w.rng.IntN(40_000))*time.Microsecond
	hasKey := w.rng.IntN(3) == 0
	w.sends.Go(func() {
		ctx, cancel := context.WithTimeout(w.ctx, 75*time.Second)
		defer cancel()
		var err error
		if hasKey {
			short, cancel := context.WithTimeout(ctx, timeout)
			_, _ = engine.SendWithKey(short, id, []byte(m.text), m.text)
			cancel()
			m.position, err = engine.SendWithKey(ctx, id, []byte(m.text), m.text)
		} else {
			m.position, err = engine.Send(ctx, id, []byte(m.text))
		}
		took := time.Since(m.started)
		if ms := took.Milliseconds(); err == nil && ms > totals.maxSendMs.Load() {
			totals.maxSendMs.Store(ms)
		}
		w.logf("sent %s by %s in %.4s key=%v: seq %s epoch %d, %v, %v", m.text, d.config.Name, id, hasKey, seq(m.position.Sequence), m.position.Epoch, took.Round(time.Millisecond), err)
		if !isBenign(err) || mustSucceed && err != nil {
			w.problemf("SEND %s by %s in %.4s failed after %v: %v", m.text, d.config.Name, id, took, err)
		}
	})
}

func (w *world) steal(ctx context.Context, u *wuser, victims []*wdev, revoke func() error) {
	var thefts []*theft
	for _, d := range victims {
		secrets, _ := d.ExportSecrets()
		thefts = append(thefts, &theft{user: u.name, name: d.config.Name, id: d.ID(), secrets: secrets})
	}
	u.devices = slices.DeleteFunc(slices.Clone(u.devices), func(d *wdev) bool { return slices.Contains(victims, d) })
	if os.Getenv("THIEF") != "" && len(victims) > 0 && w.rng.IntN(2) == 0 {
		if secrets, err := victims[0].ExportSecrets(); err == nil {
			victims[0].Close()
			session := w.OpenSession(u.name, secrets.DeviceKey)
			thief, _ := stolen.Load(stolen.Config{Secrets: secrets, Caller: session, GroupPercent: 100})
			action := pick(w, strings.Split(os.Getenv("THIEF"), ","))
			outcome, err := thief.Perform(ctx, action)
			w.logf("thief %s does %s: %+v %v", victims[0].config.Name, action, outcome, err)
			w.sends.Wait()
			u.thiefTime = time.Now()
		}
	}
	if err := revoke(); err != nil {
		w.problemf("REVOKE of %s: %v", u.name, err)
		return
	}
	for _, theft := range thefts {
		if status, err := w.awaitStatus(ctx, u.name, theft.id, isSealed); err != nil {
			w.problemf("SEAL of %s: %v %v", theft.name, status, err)
		}
		theft.sealed = time.Now()
	}
	w.thefts = append(w.thefts, thefts...)
}

func (w *world) step() {
	ctx, cancel := context.WithTimeout(w.ctx, 75*time.Second)
	defer cancel()
	u, id := pick(w, w.users), pick(w, w.groups)
	d, any := pick(w, u.online()), pick(w, u.devices)
	check := func(what string, err error) {
		w.logf("%s: %v", what, err)
		if !isBenign(err) {
			w.problemf("CALL %s: %v", what, err)
		}
	}
	switch n := w.rng.IntN(100); {
	case n < 40:
		if d != nil && u.span(id) != nil {
			w.startSend(d, id, false)
		}
	case n < 44 && d != nil:
		w.logf("disconnect %s", d.config.Name)
		d.Disconnect()
		d.isOnline = false
	case n < 52:
		if any != nil && !any.isOnline {
			w.logf("connect %s", any.config.Name)
			any.Connect()
			any.isOnline = true
		}
	case n < 55 && any != nil:
		check("reopen "+any.config.Name, w.reopen(any.dev))
		any.isOnline = true
	case n < 62 && len(u.devices) > 1:
		if w.rng.IntN(3) > 0 {
			w.logf("disconnect all of %s", u.name)
			for _, d := range u.online() {
				d.Disconnect()
				d.isOnline = false
			}
		}
		w.logf("admin revokes %s", any.config.Name)
		w.steal(ctx, u, []*wdev{any}, func() error { return w.adminRevoke(ctx, u.name, any.ID()) })
	case n < 65:
		if d != nil && any != d {
			w.logf("%s revokes %s", d.config.Name, any.config.Name)
			w.steal(ctx, u, []*wdev{any}, func() error { _, err := d.Revoke(ctx, any.ID()); return err })
		}
	case n < 75:
		if d != nil && len(u.devices) < 4 {
			w.logf("%s links d%d", d.config.Name, w.counter+1)
			_, err := w.addDevice(ctx, u, linkFunc(d.dev))
			check("link", err)
		}
	case n < 76:
		w.logf("recover %s as d%d", u.name, w.counter+1)
		w.steal(ctx, u, u.devices, func() error {
			d, err := w.addDevice(ctx, u, de.Recover)
			if err == nil {
				for _, id := range w.groups {
					check("sync after recovery", d.SyncGroup(ctx, id))
				}
				d.since = time.Now()
			}
			return err
		})
	case n < 83:
		if d != nil && u.span(id) != nil {
			engine := d.Device
			w.sends.Go(func() {
				ctx, cancel := context.WithTimeout(w.ctx, 75*time.Second)
				defer cancel()
				p, err := engine.UpdateLeaf(ctx, id)
				check(fmt.Sprintf("update by %s in %.4s at %s", d.config.Name, id, seq(p.Sequence)), err)
			})
		}
	case n < 94:
		other := pick(w, w.users)
		if d == nil || u.span(id) == nil || other == u {
			return
		}
		if s := other.span(id); s == nil {
			p, err := d.AddMembers(ctx, id, other.name)
			check(fmt.Sprintf("%s adds %s to %.4s at %s", d.config.Name, other.name, id, seq(p.Sequence)), err)
			if err == nil {
				other.spans[id] = append(other.spans[id], &span{first: p.Sequence})
			}
		} else if w.rng.IntN(4) == 0 {
			p, err := d.RemoveMembers(ctx, id, other.name)
			check(fmt.Sprintf("%s removes %s from %.4s at %s", d.config.Name, other.name, id, seq(p.Sequence)), err)
			if err == nil {
				s.isEnded, s.last = true, p.Sequence
				if p.Sequence == 0 {
					state, _ := d.GetGroup(id)
					s.last, s.isSoft = state.Sequence, true
				}
			}
		}
	case n < 95 && os.Getenv("RACES") != "":
		if d != nil && any != d && len(u.devices) < 4 {
			w.logf("%s links d%d while admin revokes %s", d.config.Name, w.counter+1, any.config.Name)
			delay := time.Duration(w.rng.IntN(30_000)) * time.Microsecond
			w.steal(ctx, u, []*wdev{any}, func() error {
				result := make(chan error)
				go func() { time.Sleep(delay); result <- w.adminRevoke(ctx, u.name, any.ID()) }()
				_, err := w.addDevice(ctx, u, linkFunc(d.dev))
				check("link", err)
				return <-result
			})
		}
	case n < 96 && os.Getenv("RACES") != "":
		if d != nil && u.span(id) != nil {
			engine, other := d.Device, pick(w, w.users)
			if other == u || other.span(id) == nil {
				w.sends.Go(func() { check("resync by "+d.config.Name, engine.ResyncGroup(w.ctx, id)) })
			} else {
				p, err := engine.ReplaceMembers(ctx, id, other.name)
				check(fmt.Sprintf("%s replaces %s in %.4s at %s", d.config.Name, other.name, id, seq(p.Sequence)), err)
			}
		}
	case n < 97:
		w.sends.Wait()
	default:
		time.Sleep(time.Duration(w.rng.IntN(400)) * time.Millisecond)
	}
}

func (w *world) run(steps int) {
	for i := 0; i < steps && w.ctx.Err() == nil; i++ {
		w.mutex.Lock()
		hasFailed := len(w.problems) > 0
		w.mutex.Unlock()
		if hasFailed {
			break
		}
		w.step()
		time.Sleep(time.Duration(w.rng.IntN(30)) * time.Millisecond)
	}
	w.sends.Wait()
}

// readMemberships ends the spans that a restore has lost.
func (w *world) readMemberships() {
	for _, u := range w.users {
		account, err := audit.FetchAccount(w.ctx, w.OpenSession(u.name, u.devices[0].PrivateKey()))
		if err != nil {
			w.problemf("ACCOUNT %v", err)
			continue
		}
		for _, id := range w.groups {
			isMember := slices.ContainsFunc(account.Memberships, func(m *kv.Membership) bool {
				return de.GroupID(m.GroupId) == id && m.State != kv.Membership_REMOVED
			})
			if s := u.span(id); s != nil && !isMember {
				s.isEnded, s.last = true, s.first
			} else if s == nil && isMember {
				w.problemf("P9 %s is a member of %.4s again", u.name, id)
			}
		}
	}
}

func (w *world) verify() {
	ctx, cancel := context.WithTimeout(w.ctx, 90*time.Second)
	defer cancel()
	w.logf("connect all")
	var all []*wdev
	for _, u := range w.users {
		for _, d := range u.devices {
			d.Connect()
			all = append(all, d)
		}
	}
	for _, theft := range w.thefts {
		short, cancel := context.WithTimeout(ctx, 60*time.Second)
		status, err := w.awaitStatus(short, theft.user, theft.id, isDone)
		if cancel(); err != nil {
			w.problemf("NOTDONE %s: %v", theft.name, status)
			return
		}
		totals.evictions.Add(int64(status.GetEvictedCount()))
	}
	for _, u := range w.users {
		for _, id := range w.groups {
			if u.span(id) != nil {
				w.startSend(pick(w, u.devices), id, true)
			}
		}
	}
	w.sends.Wait()
	findMissing := func() (found []string, deliveries int) {
		for _, u := range w.users {
			for _, d := range u.devices {
				for _, m := range w.messages {
					s, n := m.position.Sequence, d.count(m.group, m.text)
					if deliveries += n; n > 1 && m.phase != 1 {
						found = append(found, fmt.Sprintf("DUPLICATE %s on %s", m.text, d.config.Name))
					}
					index := slices.IndexFunc(u.spans[m.group], func(p *span) bool { return p.first < s && (!p.isEnded || s < p.last) })
					if n > 0 || s == 0 || index < 0 || m.sender == d || m.started.Before(d.since) || m.phase == 1 {
						continue
					}
					isGap := slices.ContainsFunc(d.listEvents(m.group), func(e de.Event) bool {
						return e.Kind == de.EventGap && e.Sequence <= s && s <= e.LastSequence
					})
					if !isGap {
						found = append(found, fmt.Sprintf("SILENT %s (%.4s seq %s soft=%v) on %s", m.text, m.group, seq(s), u.spans[m.group][index].isSoft, d.config.Name))
					} else if !u.spans[m.group][index].isSoft && os.Getenv("RETENTION_SECONDS") == "" {
						found = append(found, fmt.Sprintf("GAP %s (%.4s seq %s) on %s", m.text, m.group, seq(s), d.config.Name))
					}
				}
			}
		}
		return found, deliveries
	}
	// A connected device stays current without Sync.
	isCurrent := func() bool { time.Sleep(200 * time.Millisecond); found, _ := findMissing(); return len(found) == 0 }
	eventually(20*time.Second, isCurrent)
	before, _ := findMissing()
	for _, d := range all {
		if err := d.Sync(ctx); err != nil {
			w.problemf("SYNC %s: %v", d.config.Name, err)
		}
	}
	found, deliveries := findMissing()
	if len(found) < len(before) {
		w.problemf("NEEDSYNC %v", before[:min(3, len(before))])
	}
	for _, text := range found {
		w.problemf("%s", text)
	}
	totals.deliveries.Add(int64(deliveries))
	authenticators := map[string]string{}
	for _, d := range all {
		for _, id := range w.groups {
			if state, err := d.GetGroup(id); err == nil && !state.NeedsResync {
				key := fmt.Sprint(id, state.Epoch)
				if known, ok := authenticators[key]; ok && known != string(state.EpochAuthenticator) {
					w.problemf("FORK in %.4s on %s", id, d.config.Name)
				}
				authenticators[key] = string(state.EpochAuthenticator)
			}
		}
	}
	session := w.OpenSession(w.anchor.User(), w.anchor.PrivateKey())
	logs := map[de.GroupID][]*kv.Record{}
	if w.phase > 0 {
		w.anchor.Connect()
		_ = w.anchor.Sync(ctx)
	}
	for _, id := range w.groups {
		logs[id], _ = audit.FetchGroupLog(ctx, session, id[:], 0)
		text := ""
		for _, r := range logs[id] {
			text += fmt.Sprintf(" %s:%.4s/e%d/%.2s", seq(r.Sequence), r.Kind, r.Epoch, r.User)
		}
		w.logf("log %.4s:%s", id, text)
	}
	for _, theft := range w.thefts {
		if theft.secrets == nil {
			continue
		}
		thief, err := stolen.Load(stolen.Config{Secrets: theft.secrets})
		if err != nil {
			continue
		}
		u := w.users[slices.IndexFunc(w.users, func(u *wuser) bool { return u.name == theft.user })]
		if account, err := audit.FetchAccount(ctx, w.OpenSession(u.name, u.devices[0].PrivateKey())); err == nil {
			_, _ = thief.ReadAccountLog(account.Records)
		}
		for _, id := range w.groups {
			exposure, _ := thief.ReadGroupLog(id[:], logs[id], nil)
			totals.decrypted.Add(int64(len(exposure.DecryptedSequences)))
			for _, m := range w.messages {
				if m.group == id && m.started.After(theft.sealed) && slices.Contains(exposure.DecryptedSequences, m.position.Sequence) {
					w.problemf("LEAK %s decrypts %s", theft.name, m.text)
				}
			}
		}
	}
}

func (w *world) finish() {
	totals.worlds.Add(1)
	totals.messages.Add(int64(len(w.messages)))
	totals.thefts.Add(int64(len(w.thefts)))
	if len(w.problems) > 0 {
		text := strings.Join(w.trace, "\n")
		for _, u := range w.users {
			for _, d := range u.devices {
				for _, id := range w.groups {
					text += fmt.Sprintf("\nEVENTS %s %.4s:%s", d.config.Name, id, d.describe(id))
				}
				text += "\n" + d.log.String()
			}
		}
		path := filepath.Join(os.TempDir(), fmt.Sprintf("world-%d.txt", w.seed))
		_ = os.WriteFile(path, []byte(text), 0o600)
		w.t.Errorf("seed %d (%s): %d problems: %q", w.seed, path, len(w.problems), w.problems[:min(2, len(w.problems))])
	}
	w.CloseClients()
}

func logTotals(t *testing.T) {
	t.Logf("worlds %d, sends %d, deliveries %d, revocations %d, evictions %d, control decryptions %d, slowest send %d ms", totals.worlds.Load(), totals.messages.Load(),
		totals.deliveries.Load(), totals.thefts.Load(), totals.evictions.Load(), totals.decrypted.Load(), totals.maxSendMs.Load())
}

var metricPattern = regexp.MustCompile(`(?m)^(go_goroutines|process_resident_memory_bytes|go_memstats_heap_alloc_bytes|process_open_fds) (\S+)`)

func (e *env) logUsage() {
	for _, n := range e.Cluster.Nodes() {
		_, _ = n.FetchEndpoint(e.ctx, "/debug/pprof/heap?gc=1")
		body, _ := n.FetchEndpoint(e.ctx, "/metrics")
		disk, _ := n.MeasureDiskBytes()
		e.t.Logf("%s node %d disk %d MB %s", time.Now().Format("15:04:05"), n.ID, disk>>20, metricPattern.FindAll(body, -1))
	}
}

// TestFuzz runs for SECONDS. FAULTS=1 kills, pauses, partitions and wipes nodes meanwhile.
func TestFuzz(t *testing.T) {
	duration := time.Duration(envInt("FUZZ_SECONDS", 0)) * time.Second
	if duration == 0 {
		t.Skip("set FUZZ_SECONDS")
	}
	hasFaults := os.Getenv("FAULTS") != ""
	e := newEnv(t, duration+5*time.Minute, localcluster.Options{EnablePartitions: hasFaults, GatewayCount: envInt("GATEWAYS", 0), Configure: func(c *node.Config) {
		c.Storage.SegmentAge.Duration = time.Duration(envInt("SEGMENT_SECONDS", 0)) * time.Second
		c.Service.Retention.Duration = time.Duration(envInt("RETENTION_SECONDS", 0)) * time.Second
	}})
	deadline := time.Now().Add(duration)
	var workers sync.WaitGroup
	var seed atomic.Int64
	seed.Store(int64(envInt("SEED", 0)))
	for range envInt("WORLDS", 10) {
		workers.Go(func() {
			for time.Now().Before(deadline) {
				w, err := newWorld(e, int(seed.Add(1)))
				if err != nil {
					w.problemf("SETUP %v", err)
				} else {
					w.run(envInt("STEPS", 120))
					w.verify()
				}
				w.finish()
			}
		})
	}
	for next := time.Now(); time.Now().Before(deadline); time.Sleep(2 * time.Second) {
		if time.Now().After(next) {
			e.logUsage()
			logTotals(t)
			next = next.Add(time.Minute)
		}
		if hasFaults {
			n, pause := e.Cluster.Nodes()[rand.N(len(e.Cluster.Nodes()))], time.Duration(200+rand.N(4000))*time.Millisecond
			switch rand.N(5) {
			case 0, 1:
				e.ok(n.Kill())
				time.Sleep(pause)
				e.ok(n.Restart())
			case 2:
				e.ok(n.Pause())
				time.Sleep(pause)
				e.ok(n.Resume())
			case 3:
				e.ok(e.Cluster.Isolate(n))
				time.Sleep(pause)
				e.Cluster.Heal()
			case 4:
				e.ok(errors.Join(n.Kill(), n.EraseDisk(), n.Restart()))
			}
			e.ok(e.Cluster.WaitHealthy(e.ctx))
		}
	}
	workers.Wait()
	logTotals(t)
	for range envInt("IDLE_MINUTES", 0) {
		time.Sleep(time.Minute)
		e.logUsage()
	}
}

// TestFuzzRestore takes a backup, works, restores it and works again.
func TestFuzzRestore(t *testing.T) {
	count := envInt("RESTORE_WORLDS", 0)
	if count == 0 {
		t.Skip("set RESTORE_WORLDS")
	}
	e := newEnv(t, 10*time.Minute, localcluster.Options{})
	worlds := make([]*world, count)
	each := func(run func(int, *world)) {
		var workers sync.WaitGroup
		for i, w := range worlds {
			workers.Go(func() { run(i, w) })
		}
		workers.Wait()
	}
	each(func(i int, _ *world) {
		w, err := newWorld(e, envInt("SEED", 0)+i)
		if worlds[i] = w; err != nil {
			panic(err)
		}
		w.run(50)
	})
	directory := filepath.Join(t.TempDir(), "backup")
	// The worlds keep working through the backup and the restores.
	var isRestored atomic.Bool
	var operator sync.WaitGroup
	operator.Go(func() {
		defer isRestored.Store(true)
		time.Sleep(time.Second)
		e.ok(e.Cluster.CreateBackup(e.ctx, directory))
		for range envInt("RESTORES", 1) {
			time.Sleep(7 * time.Second)
			e.ok(e.Cluster.RestoreBackup(e.ctx, directory))
			e.ok2(e.Cluster.ResumeShards(e.ctx, restore.Options{}))
			each(func(_ int, w *world) { w.logf("RESUMED") })
		}
	})
	each(func(_ int, w *world) {
		for w.phase = 1; !isRestored.Load(); time.Sleep(50 * time.Millisecond) {
			w.step()
		}
		w.sends.Wait()
	})
	operator.Wait()
	each(func(_ int, w *world) {
		w.logf("RESTORED")
		w.phase = 2
		w.readMemberships()
		w.run(50)
		w.verify()
		w.finish()
	})
	logTotals(t)
}
