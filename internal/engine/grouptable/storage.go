package grouptable

import (
	"cmp"
	"strings"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/outergroup"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Load adds the groups of source with their progress and index entries, but without their secrets.
func (t *Table) Load(source store.Store) error {
	scan := func(prefix string, load func(*outergroup.Group, []byte) error) error {
		return source.Scan(prefix, func(key string, value []byte) error {
			id, err := api.ParseGroupID(strings.TrimPrefix(key, prefix))
			if err != nil {
				return err
			}
			g := t.GetOrAdd(id)
			g.HandleEvent(groupstate.Loaded{})
			return load(g, value)
		})
	}
	return cmp.Or(
		scan(persist.ProgressPrefix, func(g *outergroup.Group, value []byte) error {
			var stored storepb.Progress
			err := stored.UnmarshalVT(value)
			g.AdoptStoredProgress(&stored)
			return err
		}),
		scan(persist.MembershipPrefix, func(g *outergroup.Group, value []byte) error {
			membership := &korvelv1.Membership{}
			err := membership.UnmarshalVT(value)
			g.HandleEvent(groupstate.MembershipChanged{Membership: membership})
			return err
		}),
	)
}

// RestoreGroupProgress calls RestoreProgress for the group of stateKey, unless that has a progress.
func (t *Table) RestoreGroupProgress(stateKey string) error {
	id, err := api.ParseGroupID(strings.TrimPrefix(stateKey, persist.StatePrefix))
	if err != nil || !t.GetOrAdd(id).GetView().IsNew() {
		return nil
	}
	return t.Find(id).RestoreProgress()
}
