// Package follow reads a group's log into its replica. It fetches records and supplies what they need, and obtains the
// first state of a membership: from a Welcome, a recovery entry, a sibling's commit, a link's transfer or the group's
// creation. It makes no commit, so it leaves a group that it cannot join inactive.
//
// Follower.logMutex may be held across network calls. It precedes the locks of packages account and replica.
package follow
