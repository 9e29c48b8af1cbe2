package engine

import (
	"maps"
	"slices"

	"korvel.example/korvel/internal/engine/api"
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
		d.groups[id] = &group{device: d, id: id}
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
	if view := g.getView(); view.IsNew() && view.GetLatestJoin() == 0 {
		delete(d.groups, g.id)
	}
}
