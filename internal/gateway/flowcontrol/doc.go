// Package flowcontrol decides which requests of devices start, wait or are refused.
//
// # Model
//
// A revocation shares three first-in, first-out queues with ordinary work: the network link of a node,
// its processors, and the log of a shard. None of them can have priorities. So the backlog is kept in
// front of them, where it can be passed.
//
//   - A request has a traffic.Kind, and the table in traffic/policy.go says all that follows from it.
//   - Each Kind is charged to a memory pool, so no kind can take the memory of a more urgent one. One
//     session, group or shard gets only a fraction of a pool.
//   - An ordinary request then waits for the window of its shard and kind. The window follows the latency
//     of the requests, so it covers the leader's processors, disk and followers.
//   - Ordinary bytes wait for the node's traffic.Link, to peers and to devices alike. Its window follows
//     the delay of probes.
//   - New messages and commits start no faster than most nodes' links deliver them (recordRate).
//   - Processors are efficient only with long queues. So a window with a backlog shrinks only while a
//     revocation waits for saturated processors (traffic.ProcessorMeter).
//
// Every window is a traffic.Window. There is no other control loop in the request path.
//
// Overload creates no work. A request waits instead of being refused while its pool has space, because
// its device would only upload it again. It is dropped before it starts once its deadline has passed or
// its session has ended, and the deadline travels with it to the leader. Retries have a budget in the
// router and in the SDK. See journal/overload.md and journal/triple-load.md.
package flowcontrol
