# Monitoring the revocation promise

## The problem
A revocation was pending for 158 s without an alert, and no metric told an absent sibling from a stalled one. An unreachable sign-in provider left no trace on a node.

## When is a revocation late?
| Option | Result |
|---|---|
| Its age, if a sibling is connected now | Pages whenever a phone returns after an hour, although it finishes in seconds |
| The same with `for: 60s` | Overlapping returns of different users add up, and one reconnect restarts the timer |
| **The sum of the intervals with a connected sibling** | Chosen. The leader samples presence at each change of the account and at each scrape |

The sum is not replicated, because a metric should not write to the log. At first a new leader started it at zero, but an overload causes both late revocations and
elections, and so would have hidden the page. A leader that finds a connected sibling now counts the whole age. It pages wrongly if a sibling returns just as the leader changes.
The histogram has `done` and `done_after_absence`, so that the first is the promise and can be an objective.

## The provider
A node with cached keys contacts no provider for ten minutes, so counting failed downloads would miss an outage. A timer in each node would send requests that nobody looks at.
A scrape starts the probe instead, and reports the previous result.

Runbooks are annotations of the rules. They arrive with the page, and cannot lose their alert as a separate document could.

## Looking at the dashboard
No Grafana was available, so each query was plotted from a Prometheus that scraped four nodes every 15 s. The run had four quick revocations, one with a stalled sibling,
one without a sibling, an outage of the provider, and the loss of one and then two data nodes. Every query had returned data in the test, and yet:

| Panel | Showed | Change |
|---|---|---|
| Share done within 60 s | 100% while a revocation was 160 s old, because only finished ones counted. NaN before the first | A late one counts as a miss. Without any it is 100% |
| Longest wait | A green 0 for the whole loss of the quorum | The age of a revocation without a leader counts |
| Time to each stage | One absent sibling flattened every other stage to 0 | A logarithmic axis, with points |
| Requests | Dozens of lines, mostly 0, and no failure | All, sends, failures and refusals |

Left as they are: the longest wait drops to 0 for one scrape when its leader's node dies, and `korvel_store_bytes` is constant until Pebble flushes.
