# Refused commits crashed every replica

**Found by** an independent model tester of limits and bad input.

**Symptom.** After 3 million refused commits in one epoch, the next commit exhausted the memory of all three nodes under the documented cap,
and again after each restart.

**Cause.** Each refusal stores a fence, no quota charged it, and the next commit deleted all fences one by one in one command.
The fences of refused creations expired in the same way.

**Fix.** A commit deletes the fences beyond 1,024 with one range deletion. That leaves the same rows, so it also lets a node replay such an entry of 0.2.0.
An `Expire` visits 1,024 fences and records where to continue. A finally refused commit or creation costs 1 KiB of the byte quota, which allows
about 260,000 a day. A limit for each group and epoch would not bound a user with thousands of groups, and a rate for each user would delay the races of a refresh.

**Cost.** That charge.

**Tests.** `TestCommitDeletesManyFencesWithBoundedWork` and `TestFencesOfRefusedCreationsExpireInBoundedCommands` in `internal/group`,
and `TestChargeOfACommitDependsOnItsResponse` in `internal/gateway`.
