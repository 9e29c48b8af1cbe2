// Package engine implements one device of a user. Package device exposes the part of it that
// applications use. The simulator and tests import this package for the rest.
//
// It is linked into applications, so it must import no server package.
//
// A [Device] builds its parts in wiring.go, and runs what spans them: enrolment, linking and revocation. No part holds
// the Device. Each package imports only those on later lines, and calls upwards through an interface that it declares.
//
//	refresher               the refresh of stale leaves, as package refresh schedules it
//	grouptable              all groups: subscriptions, downloads, the transfer to a sibling
//	outergroup              one group: messages, commits, resyncs, repairs
//	follow                  fetching a group's log, and joining
//	eviction                deposits for evicted users
//	handshake, groupclient  building commits; a group's requests and public state
//	replica, account        a group's state and transactions; the account's log and the inner group
//	session, inbox          the connection and background tasks; the application's events
//
// The other packages are utilities and state machines. Each package's documentation orders its locks. Between
// packages, the order is:
//
//  1. the session's lifecycle mutex, for Connect and Disconnect
//  2. the locks that may be held across network calls: those of grouptable, outergroup, follow and then account
//  3. a replica's secrets, for one transaction
//  4. the account's mutex, the refresher's, the group table's, and then a replica's view
//  5. the mutexes of the inbox, the connection and the writer
package engine
