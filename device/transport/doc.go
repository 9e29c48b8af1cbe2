// Package transport connects devices to the delivery service. A Client keeps one connection to some
// node, fails over when that node stops serving, returns to it once it has recovered, and batches the
// requests of all its sessions.
//
// # Choice of node
//
// Each Client prefers one of Addresses, at random unless PreferredAddress is set. If that node is over 20 ms
// away, the client probes its user's home gateways once, after 15 to 30 s, and moves to one that is 20 ms nearer.
//
// Each item names an event, and what the client then does.
//
//   - The connection closes, or the node says that it is cut off: dials another node at once, the preferred one first.
//   - The node says that it is slow: tries two others, and moves once one authenticates a session.
//   - A node is busy with other handshakes: dials again at the time that the node names. ListDevices, Revoke and a
//     pending revocation pass the others.
//   - All nodes have failed: dials the preferred node and one other, then waits for up to an eighth of the outage so
//     far, at most 4 s. During those two calls or a refresh it waits at most 0.25 s.
//   - It was on its preferred node, could then dial none, and another is the first to listen again: dials only the
//     preferred node for as long again as the outage, at most 4 s. Those two calls and a revocation do not wait.
//   - A node accepts a connection and sends nothing for 0.4 s and two round trips: dials the next, up to twice.
//   - The node is silent: pings after 0.3 s if a response is due. Otherwise it pings when a heartbeat is late: after
//     1.25 to 9 s, or 20 s if it had no push for a minute or is in the background.
//   - A ping is unanswered for 0.7 s: connects to another node, and moves if the first is still silent. After 2 s it
//     closes the connection. Both times grow if this recurs, and for 30 s after a slow handshake with a busy node.
//   - Two pings within 30 s are unanswered for 0.7 s, as on a full link: for a minute, those times are 5 and 15 s unless
//     it has a revocation, and an attempt to return to its preferred node first waits for 30 to 60 s.
//   - It is not on its preferred node: tries that node at random intervals, whose bound grows from 3 s to
//     RebalancePeriod (120 s) and doubles after a refusal, and moves once it authenticates a session. Calls in flight
//     are repeated if they do not finish within 2 s.
//   - It has one session, and its preferred node is not one of the user's home gateways: prefers a home, and moves
//     there when idle. Save GetPreferredAddress and pass it as PreferredAddress at the next start.
//
// The client honours HTTPS_PROXY (http, https or socks5) and NO_PROXY, unless DialContext is set. It resumes TLS
// sessions with nodes that it has used.
package transport
