# Membership changes during an eviction went unreported

Found by independent model testers of recorded histories and of membership calls.

**Symptom.** A returning user got neither an event nor a gap for an Add or Remove before the first message of the eviction.

**Cause.** The reader downloaded the public state only for a message, and skipped commits until then.

**Fix.** It also downloads and authenticates that state for a commit. After a restart it asks for the proposals that precede its cursor. A commit that it still cannot follow is a gap.

**Cost.** A return now costs a tree and a replay of the commits even if no message was sent.

**Test.** `TestAdditionBeforeTheFirstMessageOfAnEvictionIsReported`.
