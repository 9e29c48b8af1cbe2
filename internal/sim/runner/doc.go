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
package runner
