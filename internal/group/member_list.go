package group

// ListMembers returns the users who have a leaf in a group.
func (v *View) ListMembers(id ID) (users []string) {
	prefix := memberTable.buildPrefix(id)
	v.scanPrefix(prefix, func(key, value []byte) {
		if v.isMemberWithLeaf(value) {
			users = append(users, string(key[len(prefix):]))
		}
	})
	return users
}
