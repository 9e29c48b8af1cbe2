# A change of leader lost the announcement of a new device

**Found by** an independent model tester of membership calls.

**Symptom.** An evicted user recovered while the group's leader was down, and the account's leader restarted. A message sent 15 s later was a gap.

**Cause.** A group learns the recipients of its deposits from a seal. The duty to send one for a new device was only in the leader's memory.

**Fix.** `Apply` stores a row, which a new leader resumes from and deletes when every group shard has confirmed. Entries of earlier releases write none.

**Cost.** One more log entry for a link or recovery during an eviction or a pending revocation.

**Test.** `TestNewLeaderAnnouncesNewDeviceToEvictingGroup`.
