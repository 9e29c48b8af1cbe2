package grouptable

import (
	"bytes"
	"log/slog"
	"slices"
	"sync"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/outergroup"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/virtualclient"
)

// Config has the options of engine.Config and engine.Hooks that concern all groups together.
type Config struct {
	MaxLoadedGroups  int
	MaxTransferBytes int
	DisableRefresh   bool
	Logger           *slog.Logger
}

// Dependencies are the parts that a Table uses.
type Dependencies struct {
	Session *session.Session
	Account *account.Account
	// Writer is nil without a store.
	Writer   *persist.Writer
	Inbox    *inbox.Inbox
	Keyring  *virtualclient.Keyring
	Replicas *replica.Pool
	Groups   *outergroup.Pool
}

// Table lists the outer groups of one device.
type Table struct {
	config   Config
	session  *session.Session
	account  *account.Account
	writer   *persist.Writer
	inbox    *inbox.Inbox
	keyring  *virtualclient.Keyring
	replicas *replica.Pool
	pool     *outergroup.Pool

	downloadTask session.Task
	// downloadMutex serialises downloadBatch.
	downloadMutex   concurrency.ContextMutex
	consumedSecrets pendingBatch

	mutex   sync.RWMutex
	entries map[api.GroupID]entry
}

type entry struct {
	group *outergroup.Group
	// callCount is the number of calls of Acquire without a Release.
	callCount   int32
	isPermanent bool
}

// New returns an empty table.
func New(config Config, deps Dependencies) *Table {
	return &Table{
		config: config, session: deps.Session, account: deps.Account, writer: deps.Writer, inbox: deps.Inbox,
		keyring: deps.Keyring, replicas: deps.Replicas, pool: deps.Groups, entries: map[api.GroupID]entry{},
	}
}

// Find returns nil for an unknown group.
func (t *Table) Find(id api.GroupID) *outergroup.Group {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.entries[id].group
}

// List returns every group, in no order.
func (t *Table) List() []*outergroup.Group {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	groups := make([]*outergroup.Group, 0, len(t.entries))
	for _, listed := range t.entries {
		groups = append(groups, listed.group)
	}
	return groups
}

// GetOrAdd is for an id that the store, the account or a sibling lists. The entry is permanent.
func (t *Table) GetOrAdd(id api.GroupID) *outergroup.Group {
	return t.updateEntry(id, func(listed entry) entry {
		listed.isPermanent = true
		return listed
	})
}

// Acquire is for an id from the application, which may name no group. The caller must call Release.
func (t *Table) Acquire(id api.GroupID) *outergroup.Group {
	return t.updateEntry(id, func(listed entry) entry {
		listed.callCount++
		return listed
	})
}

// updateEntry first adds the group id if it is unknown.
func (t *Table) updateEntry(id api.GroupID, change func(entry) entry) *outergroup.Group {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	listed := t.entries[id]
	if listed.group == nil {
		listed.group = t.pool.NewGroup(id)
	}
	t.entries[id] = change(listed)
	return listed.group
}

// Release deletes g after its last call, unless the device has learned of a membership in it.
func (t *Table) Release(g *outergroup.Group) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	listed := t.entries[g.ID]
	listed.callCount--
	t.entries[g.ID] = listed
	if listed.callCount > 0 || listed.isPermanent {
		return
	}
	if view := g.GetView(); view.IsNew() && view.GetLatestJoin() == 0 {
		delete(t.entries, g.ID)
	}
}

// PreloadStates starts loading what a commit needs in each group, if the cache can hold them all. It uses the
// time in which a report is on its way.
func (t *Table) PreloadStates() {
	groups, c := t.List(), t.session.FindConnection()
	if t.writer == nil || c == nil || len(groups) > t.config.MaxLoadedGroups {
		return
	}
	c.Spawn(func() {
		for _, g := range groups {
			// The refresh reports a failure.
			_ = g.Compute(cpulimit.WithPriority(c.Context(), cpulimit.PriorityHandshakes), func(transaction *replica.Transaction) error {
				_, err := transaction.MLS().Tree().CountPathCiphertexts(transaction.MLS().OwnIndex(), maxPreloadedCiphertexts)
				return err
			})
		}
	})
}

// maxPreloadedCiphertexts keeps PreloadStates from loading a large blank tree.
const maxPreloadedCiphertexts = 128

func (t *Table) scheduleAll() {
	for _, g := range t.List() {
		g.Schedule()
	}
}

// HandleInterval starts the work that has become due in each group.
func (t *Table) HandleInterval() {
	for _, g := range t.List() {
		g.HandleEvent(groupstate.IntervalElapsed{})
		g.Schedule()
	}
}

// HasUnprocessedPush reports that a group has yet to apply a pushed message.
func (t *Table) HasUnprocessedPush() bool {
	return slices.ContainsFunc(t.List(), (*outergroup.Group).HasUnprocessedPush)
}

// ListIDs returns the user's groups, sorted, as far as the device knows them.
func (t *Table) ListIDs() (ids []api.GroupID) {
	for _, g := range t.List() {
		if g.GetView().IsMember() {
			ids = append(ids, g.ID)
		}
	}
	slices.SortFunc(ids, func(a, b api.GroupID) int { return bytes.Compare(a[:], b[:]) })
	return ids
}

// AreLeavesUsable reports that each of the user's groups is active, with a leaf of at least revocationCount.
func (t *Table) AreLeavesUsable(revocationCount uint64) bool {
	isUnusable := func(g *outergroup.Group) bool {
		view := g.GetView()
		return view.IsMember() && (!view.IsActive() || view.RevocationCount < revocationCount)
	}
	return !slices.ContainsFunc(t.List(), isUnusable)
}
