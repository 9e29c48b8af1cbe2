# Distant generations delay a send

**Open.** It is the remaining cost of the fix of [a bug](distant-generations-exhausted-siblings.md) that four independent model testers found.

**Symptom.** A stolen device makes valid commits in one group, each in generation 65,535 of a new derivation epoch. A sibling needs 0.15 s of CPU time for each, so 400 delay its next `Send` there
by a minute. Nothing is lost, and a refresh resyncs instead of reading such a backlog.

**Cause.** A device has one state and one cursor for a group, so `Send` first applies the log. The draft's operation ratchet is a hash chain, which has no shortcut.

| Option, on paper | Verdict |
|---|---|
| Give up on a commit beyond a budget of steps | Turns a delay into lost messages, also for an honest backlog of many derivation epochs |
| The service limits the generation | It is encrypted. Siblings would need each epoch's reserved counts, and reservations a quota |
| Send from the resync's state while another reads the backlog | Sound, but the sender's ratchet, repairs and deposits would all need a second state. Not built |

**Cost.** None: there is no fix.

**Test.** `TestFaultDistantGenerationsDelayASend`.
