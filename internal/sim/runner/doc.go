// Package runner executes one worker's share of a workload against a cluster, through the SDK and
// the public API, and writes its history.
//
// # Verification
//
// Verification follows the measured phase, so that its cost is not measured. It has these steps, in order:
//
//   - Faults heal, and each revocation gets 65 s more to finish. Every online device and running sibling must then
//     reach each group's last message or commit by itself. The wait ends when no device of the worker has advanced for
//     30 s.
//   - Background devices finish postponed resyncs. Siblings do so only in groups where another user sent a malformed
//     commit.
//   - In every group of a revoked user, another member sends a probe. In a group that the stolen device created, which
//     has no other member, a sibling sends it. The wait of the first step is repeated for these groups.
//   - Those devices sync, disconnect and record their state, the siblings last. So does one offline device of each of
//     up to 24 users, half of them from the first organization.
//   - Every log is fetched and handed to the stolen states. Untouched groups of a derived population are sampled.
//   - With all devices stopped, an administrator revokes a sibling of one user in each worker. Its KeyPackage claims
//     and its pending list are checked, so every run tests a repeated revocation. It has no row in the report.
//
// During each revocation an administrator reads the pending list as soon as it exists, and then at intervals that
// double from 100 ms to 2 s. Those replies count for the checks, but not for the reported times.
//
// # Background devices
//
// Within a worker, background devices share connections, public tree nodes, parsed commits and the results of signature
// verification, but no secret and no decryption. They make no automatic self-updates, so the workload alone sets the
// commit rate and the tree fill. An offline device costs no CPU time in the measured phase. A background device pays a
// round trip of 50 ms, and 50 Mbit/s, for each commit that refreshes or evicts another user's leaf. Revoked users send
// no background traffic.
//
// In set-up, a worker's devices use one connection and share the commits that they download. Set-up adds users with
// their last-resort KeyPackages, and tries a failed call six times. Each background user has four single-use packages
// for the measured phase, and does not replenish them. Set-up through the API is bound by the CPU time of the workers
// with the most users, because every online member decrypts every later commit of tree_fill.
//
// # Priorities on one machine
//
// These limits keep the simulator from disturbing the measured processes. They drop no request or record.
//
//   - A worker runs 10 nice levels below the nodes, siblings and probe that it starts, on Linux. With a local cluster,
//     it processes records on at most three quarters of the cores. Unless GOMEMLIMIT is set, it aims to stay within 70%
//     of the machine's memory.
//   - A sibling has one core, except from 3 s before its report until done. Meanwhile it reads its inbox once a second,
//     buffers its store's writes in memory, and its deliveries are not timed. On Linux it then also runs 15 nice levels
//     lower, if the simulator may undo that (root, CAP_SYS_NICE or ulimit -e 20).
//   - Every sibling has a timer slack of 1 ms on Linux, by which each direction of its link can be slower.
//
// # Several workers
//
// Each worker derives the groups and operations of its own organizations from the seed, and takes no remote commands.
// Workers keep in step through an ordinary group on the cluster. If one fails, the others print its index and wait
// until they are interrupted. The first organization has all hot groups and refreshes. By default the workers follow
// the expected load, as far as about 11,000 connections for each allow. A worker holds the trees of most large groups
// of its organizations, however few users it has, and refuses to start with more connections than it may open files.
package runner
