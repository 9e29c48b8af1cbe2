package engine

import (
	"maps"
	"slices"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/replica"
)

func (d *Device) findGroup(id api.GroupID) *group {
	d.groupsMutex.RLock()
	defer d.groupsMutex.RUnlock()
	return d.groups[id]
}

func (d *Device) getGroups() []*group {
	d.groupsMutex.RLock()
	defer d.groupsMutex.RUnlock()
	return slices.Collect(maps.Values(d.groups))
}

// getOrAddGroup is for an id that the store, the account or a sibling lists. The entry is permanent.
func (d *Device) getOrAddGroup(id api.GroupID) *group {
	d.groupsMutex.Lock()
	defer d.groupsMutex.Unlock()
	g := d.getOrAddGroupLocked(id)
	g.isPermanent = true
	return g
}

func (d *Device) getOrAddGroupLocked(id api.GroupID) *group {
	if d.groups[id] == nil {
		d.groups[id] = newGroup(d, id)
	}
	return d.groups[id]
}

// acquireGroup is for an id from the application, which may name no group. The caller must call release.
func (d *Device) acquireGroup(id api.GroupID) *group {
	d.groupsMutex.Lock()
	defer d.groupsMutex.Unlock()
	g := d.getOrAddGroupLocked(id)
	g.callCount++
	return g
}

// release deletes g after its last call, unless the device has learned of a membership in it.
func (g *group) release() {
	d := g.device
	d.groupsMutex.Lock()
	defer d.groupsMutex.Unlock()
	g.callCount--
	if g.callCount > 0 || g.isPermanent {
		return
	}
	if view := g.GetView(); view.IsNew() && view.GetLatestJoin() == 0 {
		delete(d.groups, g.ID)
	}
}

// preloadStates starts loading what a commit needs in each group, if the cache can hold them all. It uses the
// time in which a report is on its way.
func (d *Device) preloadStates() {
	groups, c := d.getGroups(), d.session.FindConnection()
	if d.writer == nil || c == nil || len(groups) > d.config.MaxLoadedGroups {
		return
	}
	c.Spawn(func() {
		for _, g := range groups {
			// The refresh reports a failure.
			_ = g.Compute(cpulimit.WithPriority(c.Context(), cpulimit.PriorityHandshakes), func(t *replica.Transaction) error {
				_, err := t.MLS().Tree().CountPathCiphertexts(t.MLS().OwnIndex(), maxPreloadedCiphertexts)
				return err
			})
		}
	})
}

// maxPreloadedCiphertexts keeps preloadStates from loading a large blank tree.
const maxPreloadedCiphertexts = 128
