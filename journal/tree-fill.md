# Filling blank trees

## Problem

A group that one commit has filled with members has a blank tree, so a refresh encrypts to nearly every member: 411 KB for 5,000. Members' own
first updates fill the tree, but in random order and over days.

## Design

For each leaf, the leader computes how many ciphertexts its commit would save if every member then committed once. That is one walk of the
tree. It invites one connected member among those with at least half of the best gain, and repeats after that commit. It stops below a gain of 32.

A threshold relative to the group's size was the first idea. By calculation it stops at blank subtrees of about the square root of the size, 70 leaves in a group of
5,000, which leaves refreshes of 6 KB.

Nothing scans the groups. A group is queued when a commit adds many members or has a long path, which the leader sees for free. A group whose invitation is
ignored is dropped until its next such commit, so a member who declines costs one push.

A node charges each filling commit its abridged size times the group's members, against 8 MiB a second. It invites only while its validation workers are idle, and not within 5 s of a seal.
These three numbers were reasoned, not tuned.

## Measurement

`go test ./internal/group/groupservice -run Refill -v -fill-members N`, in virtual time, with all members connected. The recall refreshes every fifth leaf in one commit,
which blanks a filled tree almost entirely.

| Members | Tree | Mean commit before, bytes | After | Commits | Seconds |
|---|---|---|---|---|---|
| 128 | New | 7,870 | 1,500 | 15 | 1.5 |
| 128 | After a recall | 7,115 | 1,483 | 15 | 6.4 |
| 1,024 | New | 56,969 | 1,854 | 127 | 25 |
| 1,024 | After a recall | 49,873 | 1,841 | 127 | 30 |

A node invites ten members a second, so three nodes need about 9 minutes for all trees of `recall.toml` (calculated).

A device with self-updates disabled declines these invitations. The simulator's devices are such, so its trees stay as blank as the workload says.
