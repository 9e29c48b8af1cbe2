package engine

// ListGroupSummaries describes the groups of ListGroups, from local state.
func (d *Device) ListGroupSummaries() (summaries []GroupSummary, err error) {
	ids := d.ListGroups()
	summaries = make([]GroupSummary, len(ids))
	for index, id := range ids {
		g := d.groups.Acquire(id)
		summaries[index], err = g.GetSummary()
		d.groups.Release(g)
		if err != nil {
			return nil, err
		}
	}
	return summaries, nil
}
