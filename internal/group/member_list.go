package group

import (
	"korvel.example/korvel/internal/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ListMembers returns the users who have a leaf in a group.
func (v *View) ListMembers(id ID) (users []string) {
	prefix := memberTable.buildPrefix(id)
	v.scanPrefix(prefix, func(key, value []byte) {
		if decodeRow[grouppb.Member](v, value).State == korvelv1.Membership_MEMBER {
			users = append(users, string(key[len(prefix):]))
		}
	})
	return users
}
