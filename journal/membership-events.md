# Membership events

## Problem

A device adopted any valid external commit without telling the application. It also stored the log's proposals unverified: one that was
malformed, wrongly signed, named a blank leaf or needed an unknown PSK failed every later commit, and so `Send`. When the last member
left, the service removed it without a commit, and its devices stayed active.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Refuse a stranger's external commit? | Report it | A device that joined after an eviction cannot tell the returning user from a stranger. Members would disagree and the group would split |
| One event for each user? | One for each commit, with a list | Applications deduplicate on group, sequence and kind, and a repair of 5,000 leaves would write 5,000 inbox entries on each device |
| Source of the names | The verified commit | `Record.user` is only the service's statement |
| A commit that the device cannot decrypt (its own removal, a malformed one, one during its eviction) | Process its public part for the event | Otherwise a wrong confirmation tag would hide a change |
| Source of the time | The group's leader, stored with commits only | The time of receipt is wrong by days after an absence |
| Which proposals to keep | Verified Removes by the service | Verification alone is not enough: a correctly signed PSK proposal still fails every commit, and an Add would be committed in a member's name |
| How the last member learns of its removal | The account's index, and a flag in the fetch reply | The index lags and forgets a removal after 180 days. The log cannot tell it: an eviction of a sole member appends the same proposal and removes nobody |

Reading the last member's case showed another fault. If its own commit removed everybody else, the service forgot its proposal,
so its leaf stayed for good once an evicted user rejoined.

## Unknown group IDs

Each SDK call with an unknown ID left an entry in the device's table. Entries now last only for the call. The node has no such leak:
over five rounds of 150,000 requests of 15 kinds, each with a new ID and an empty body, its live heap was 5.76, 5.84, 5.92, 5.92 and 5.93 MB.
