// Package handshake builds the commits, Update proposals and external commits of outer groups. It turns a [Plan] into a
// [Submission] within a transaction of the group's replica. It sends nothing and has no lock.
package handshake
