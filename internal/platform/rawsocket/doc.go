// Package rawsocket reads and writes TCP sockets without notifying the Go scheduler.
//
// Package net treats each system call as possibly blocking. On a node that works in short bursts,
// that wakes the runtime's monitor thread, which then polls every 20 µs and hands the processor of
// a slow call to another thread. The sockets are non-blocking, so none of that is needed. Waiting,
// deadlines and Close still use the runtime's poller. See journal/server-cpu.md.
package rawsocket
