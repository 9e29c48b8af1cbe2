# Building a population

## Problem
`headline.toml` needs 920,000 memberships through the public API, with real MLS on 6,300 online devices. The goal
was about a minute. The cost is not the joins but `tree_fill`: every online member processes every filler's commit,
an estimated 10 million HPKE decryptions that devices may not share.

## Options
One run each, on a machine shared with other work (load average 50-120), so the times are rough.

| Version | Result |
|---|---|
| One bulk add, then the fillers commit | Groups created after 170 s; 173 of 20,826 filled after 360 s; stopped. Blank-tree commits exceed the push limit, so every member fetched its own copy: 55 GB unmarshalled |
| Each filler adds the members up to the next filler | The same tree shape, small commits, and each member processes half of them. The 383 largest groups took 175 s; stopped. Each batch downloaded its own tree: 20 GB resident |
| Also: the tree after an Add enters the shared cache, and siblings are linked after the groups exist | 240 s in all on 20 cores: 13 s enrolment, 175 s groups, 38 s siblings, 10 s sync. These changes were not measured apart |

Adding each user with one last-resort KeyPackage replaces 920,000 uploads and claims with 6,000 claims (0.3 s).
It exposed an SDK fault: that package was not renewed after a link, so a linked device had to commit before its
first message in each group.

## What remains
The minute was not reached. Set-up costs about 2.2 core-ms a membership in the worker and 1.8 in three nodes.
Linking background devices after the groups exist would save about a third, but each would then have to commit
before it sends, which changes the measured traffic.
