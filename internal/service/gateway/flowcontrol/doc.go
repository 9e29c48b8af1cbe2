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
//     session, group, shard or organization gets only a fraction of a pool.
//   - An ordinary request then waits for the window of its shard and kind. The window follows the latency
//     of the requests, so it covers the leader's processors, disk and followers.
//   - Ordinary bytes wait for the node's traffic.Link, to peers and to devices alike. Its window follows
//     the delay of probes.
//   - New messages and commits start no faster than most nodes' links deliver them (recordRate).
//   - Processors are efficient only with long queues. So a revocation waits for about one target of those windows.
//   - Every queue takes the organizations in turn (traffic.FairQueue). That cannot shorten the standing queues behind
//     it, so an organization far above its share gets only spare capacity (excessLimiter).
//
// # Loops
//
// These loops adapt a limit or a delay to a measured load. journal/controllers.md says what was measured without each.
// traffic/policy.go has the targets and sizes of windows. Every other parameter is declared beside its loop.
// TestDocumentationListsEveryLoop compares the list with the files that use a window or a signal of load.
//
//	Node                              Follows                            Files, relative to internal/
//	The link's window                 the delay of probes                cluster/traffic/link.go, cluster/traffic/window.go
//	Its target                        their jitter                       cluster/traffic/window.go
//	Its base delay                    a delay that ignores the window    cluster/traffic/window.go
//	Request windows                   the latency of a shard             service/gateway/flowcontrol/window.go
//	The rate of new records           the lag of pushes, and sessions    service/gateway/flowcontrol/record_rate.go,
//	                                                                     service/gateway/flowcontrol/push_lag.go,
//	                                                                     service/gateway/flowcontrol/controller.go
//	An organization's excess          the waits for processors and links service/gateway/flowcontrol/excess_limiter.go,
//	                                                                     cluster/peer/probe.go
//	A connection's output window      the delay of acknowledgements      service/gateway/output_window.go
//	Its reads in flight               response sizes, and congestion     service/gateway/read_queue.go
//	Its catch-up reads                whether the link is full           service/gateway/fanout/backlog.go
//	The delay of pushes and streams   the node's push rate               service/gateway/fanout/batching.go
//	Whether that delay applies        the connection's push rate         service/gateway/fanout/batching.go
//	The limit on a device's writes    its push rate                      service/gateway/fanout/batching.go
//	The release of held commits       spare capacity                     service/gateway/fanout/lazy.go
//	The delay of heartbeats           the gaps between pushes            service/gateway/heartbeat.go
//	The admission of moves            processors, the index and catch-up service/gateway/handshake_limiter.go,
//	                                                                     service/gateway/fanout/hub.go
//	Background loads of the index     waits for the index and records    service/gateway/fanout/users.go
//	Home gateways                     each organization's sessions       service/gateway/affinity/coordinator.go
//	Moves off a slow node             its speed and that of its peers    cluster/slowness/detector.go, service/gateway/isolation.go
//	Invitations through a gateway     its overdue replies                service/push/member_push.go
//	The lane of a follower's appends  its lag                            cluster/rafthost/catch_up.go
//	The period of batches             the node's request rate            platform/pacing/pacer.go
//	The collector's target            the live heap, and seals           service/node/garbage_collection.go
//
//	Device
//	The upload window                 the delay of pings                 ../device/transport/send_queue.go
//	The retry budget                  answers                            ../device/transport/retry_budget.go
//	The delay of pings during a call  earlier pings                      ../device/transport/health.go
//	The read timeout                  earlier timeouts                   ../device/transport/connector.go
//	The background window             the bytes that arrive              engine/session/background_window.go
//	Hedged commits                    those that have lost               engine/refresh/hedge.go
//	The delay of the store's writes   their duration                     engine/persist/writer.go
//
// The list omits other exponential backoff, fixed quotas, the pacing of refusals, which keeps no state, and the terms
// of invitations and leases with which packages group and groupservice schedule commits.
//
// # Overload
//
// Overload creates no work. A request waits instead of being refused while its pool has space, because
// its device would only upload it again. It is dropped before it starts once its deadline has passed or
// its session has ended, and the deadline travels with it to the leader. Retries have a budget in the
// router and in the SDK. See journal/overload.md and journal/triple-load.md.
//
// A started request is not repeated while its leader answers others. A gateway gives up after four transmissions with
// an unknown outcome. It repeats a refused one until the timeout, to the same leader with a backoff of up to 1 s. A
// node cannot prioritize incoming packets. Once they wait 100 ms, it delays its refusals of uploads over 4 KiB, one
// connection at a time, and stops reading a connection that has 16 such refusals pending.
//
// # Queues
//
// The queue of requests is FIFO by the age that clients report, so a request keeps its position after a change of node,
// as does a SendWithKey that is repeated within a minute of a failure. Every eighth dequeue is LIFO, so a lying client
// cannot starve others. A write that has lost its epoch does not wait a second time, and such a commit is no sample for
// its window. Responses of up to 512 B pass the link's queues, and reads of over 16 KiB have a queue of their own.
// Those are bulk if their device has not written for a minute. A connection between nodes that waits for the link still
// sends 32 bytes every 0.5 s, so that it does not time out.
//
// Delays that the node does not cause must not close a window. So a target is at least half the round trip, and the
// link's target at least three times its jitter (the mean difference between consecutive probes). If a delay of up to
// 100 ms remains after the bytes in flight have fallen to a quarter, and no probe is retransmitted, it counts as part
// of the route.
//
// Organizations take turns in each window and each queue of the link, weighted by share, and within one the connections
// get equal parts of the link. They take equal turns at a leader's workers. The last quarter of the memory for requests
// is for organizations below their share.
package flowcontrol
