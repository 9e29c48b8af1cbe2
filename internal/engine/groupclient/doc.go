// Package groupclient sends the requests of one outer group, and validates the public state that they return: trees, past
// epochs, vouchers and the commits between two epochs. It changes no state of the device.
//
// A mutex of [TreeMutexes] is held for one download, and precedes no lock of a group.
package groupclient
