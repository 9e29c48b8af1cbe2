# The SDK's checker did not model busy groups and evictions

**Found by** a model developer, who ran `TestHeldRandomWorkload` with removals and evictions. That run had no eviction, which also needs the feature `link` and a short `sibling_timeout`.

| Symptom | Cause | Fix |
|---|---|---|
| "wrong effect of remove" | The checker kept one event for each commit, and a commit has one for each request that it carries | One of them must have the caller and the change |
| "missing members_changed" | It expected a new member to get the later events of the commit that added it | A member gets all events of the commit that removes it, and none of the one that adds it |
| "gap" | A user who is removed while evicted gets no deposit, as documented | That gap must reach exactly from the eviction to the removal, and is required if it has a message |
| "unrequested change replaced" | The repair after a revocation has no call | Each earlier revocation by a present or former member explains one replacement of a leaf in a group |

All four were errors of the checker. One removal of an evicted user had also explained any number of events, and now explains one.

**Cost.** None: only tests changed.

**Test.** `TestHeldRandomWorkload`, with the settings in its comment.
