# A recall of hundreds of devices

## Problem

`recall.toml` revokes 400 users of one organization at once, which makes 40,000 leaves stale in about 12,800 groups (calculated). It took 13.1 s
on separate machines, with a goal of 5.

The first guess was a wait, because the nodes seemed to use 3 of 8 cores. That was a mean over 15 s of the processes alone. In the first 6 s, two of
the three machines had 6.3 to 7 cores busy, a third of that in their network tunnels. Of 97,000 handshakes, 34,000 were commits that lost their epoch.
Every user finished within the same two seconds, so the group of 3,000 members came last.
