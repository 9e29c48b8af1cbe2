# Enrolment while an account shard is unavailable

## Problem
A new account must not share its subject with another, or its ID with a spelling of another, and it takes its name from former holders. Those accounts can be on any shard,
so an enrolment [asked all](identity.md). With one of three shards down, none of 30 users could enrol.

## Options
| Option | Verdict |
|---|---|
| Skip the shard, and rely on the copies of deactivations | A renamed user gets a second account, and a new holder of an address leaves the former one unmarked. Not built |
| Move the directory entries to the shards of their keys | Each rename and deactivation becomes a write across shards, also within a revocation. Not built |
| Give every shard a filter of every other's keys | An enrolment would have to write to all shards first. Not built |
| **The shard of each key records which shards may have it** | Chosen. The records only grow, so they need no transaction and no ledger entry |

A lookup still asks every shard, so a healthy cluster answers as before. After 500 ms or a failure it skips a shard if the key's shard has no record for it.
An enrolment writes its records before it creates the account. That is up to two more Raft entries, concurrent with the subject's reservation.

The absence of a record proves something only after a complete copy, which each new leader sends. A mark with the sender's incarnation ends that copy, and the receiver's own rollback voids it.
The same copy covers the accounts of earlier releases. Until it has arrived, the shard is needed as before.

## Wrong first ideas
- Writing the records before every change of a binding. A revocation records a new name, and must wait for no other shard. So an existing account publishes just afterwards, until that succeeds.
  If its shard fails in between, an enrolment acts as if that sign-in had not happened yet, as it does for any rename that no sign-in has shown.
- Treating a new subject like a new name. After that failure and a rename, the subject got a second account. Now the subject's record precedes the binding. A revocation waits up to 2 s for it,
  and then applies without binding. Marking the shards that have unbound accounts instead would have made one dormant account block enrolments again.
- Publishing every new name afterwards. A link or recovery under a new name needs that name's shard anyway, so it now publishes first. A revocation at first did not, which could leave a former holder unmarked:
  if the new holder was then deactivated or renamed, the name meant the former one again. A name is now treated like a subject. A renamed user's revocation waits up to 2 s if the name's shard is down,
  and the name is then learnt at the next sign-in, like any other rename. Recording it after the outage was not built: by then the name may have passed on, which is the same bug.
- Treating a new cluster as complete from the start. An empty shard cannot tell whether the others were created by an earlier release.

## Marking a former holder
A revocation records a new name, and marks its former holders in the background. That had a timeout of a minute but one attempt, which an overloaded or unreachable shard ended earlier. It now retries for that minute while the replica leads.
After a longer outage both accounts hold the name (`TestFaultOutageLeavesTwoHoldersOfAName`). I tried marking within the revocation's 2 s, and otherwise recording no name. The name then has one holder, but the wrong one,
also after an outage of 30 s. A fix needs a replicated record of the pending mark, which a new leader resumes and a later holder of the name cancels.

## Result
By calculation, one unavailable shard of N blocks about 2/N of enrolments, or 3/N for names with capitals, instead of all. The others take 500 ms longer.
