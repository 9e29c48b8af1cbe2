// Package session connects a device to the service. It sends calls, runs background tasks, keeps the service's clock and
// the receipts of its history, and stops the device at a lockout. It knows nothing of the account or the groups, and
// reports to a [Handler].
//
// Session.lifecycleMutex is held while Disconnect waits for all background work, so it precedes every other lock of the
// engine. Connection.mutex, which Spawn and ScheduleTask take, and the other mutexes may be acquired under any lock.
package session
