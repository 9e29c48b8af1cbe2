package group

import korvelv1 "korvel.example/korvel/proto/korvel/v1"

// ListMembers returns the users who receive a group's messages: those with a leaf, and the evicted ones.
func (v *View) ListMembers(id ID) (users []string) {
	prefix := memberTable.buildPrefix(id)
	v.scanPrefix(prefix, func(key, value []byte) {
		if state := v.decodeMemberState(value); state == korvelv1.Membership_MEMBER || state == korvelv1.Membership_EVICTED {
			users = append(users, string(key[len(prefix):]))
		}
	})
	return users
}
