# Waking sleeping devices

**Problem.** The first hook lived in the account service. It posted only while no device of the user was connected, so an
open laptop kept a phone asleep. It ignored messages, posted once for each account change, dropped a failed post, and
stopped repeating a revocation's wake when eviction started.

**Options for messages.**

| Option | Cost | Verdict |
|---|---|---|
| The gateway wakes | It knows only connected devices | Impossible |
| The group's leader posts its members | It knows neither devices nor presence, and a user in 3,000 groups is posted by every shard | Rejected |
| A durable outbox entry for each message and member | A replicated write for each delivery, about 850,000 a second at the target | Rejected without building it: a wake is a hint |
| The group's leader reports members to account leaders, which coalesce and ask gateways for presence | One map update for each message, one member scan for each active group in 5 s | Chosen |

Package `wake` wraps the service factories, so with no webhook no code of it is on any path.

**Measured.** One node on 2 shared cores, 10,000 messages at 1,000 a second into 100 groups of 100 sleeping members, a 5 s
interval, alternating. Node CPU was 2.70, 2.72 and 2.66 s without the hook, and 2.59, 2.57 and 2.88 s with it. The million
undelivered copies became 32 to 48 posts. The hook was not measured at peak traffic.
