# The engine's packages

## Problem

`internal/engine` was one package of 16,000 lines. Every part held the `*Device`, so any function could take any of its
locks or change any group's secrets. Most of the SDK's bugs were there.

## Decision

The package is split by the state that each part owns. `go doc ./internal/engine` has the layers and the lock order.

| Package | Lines | Owns | Cannot |
|---|---|---|---|
| `engine` | 1,800 | The wiring, enrolment, linking and revocation | Take a part's lock |
| `refresher` | 260 | The refresh scheduler | |
| `grouptable` | 930 | The list of groups | Build a commit |
| `outergroup` | 3,600 | A group's sends, commits and repairs | List the other groups, or assign its own secrets |
| `follow` | 1,100 | A group's fetches and joins | Commit |
| `eviction`, `groupclient`, `handshake` | 740, 350, 620 | Deposits, a group's requests, the building of commits | Fetch into the queue, or join |
| `replica` | 3,200 | A group's view, queue, secrets and rows | Send a request, or take the account's locks |
| `account` | 3,800 | The stored account and the inner group | Read a group's secrets |
| `session`, `inbox` | 1,100, 420 | The connection, and the events | See the account or a group |

Seven interfaces carry the calls upwards: `session.Handler`, `account.Groups`, `account.Refresher`, `replica.Owner`,
`follow.Owner`, `outergroup.Table` and `outergroup.Refresher`. Only the adapter behind the first refers to the `Device`.

A program on `go/types` moved the declarations, exported exactly those that another package used, and listed each upward
reference. Each such reference became an interface method, or its code moved. Where outside code had assigned a transaction's fields,
it now calls a method, such as `EncryptMessage` or `SkipMissingRecords`.

## Options

| Option | Result |
|---|---|
| One package for outer groups, beside `link`, `eviction` and `innergroup`, as first proposed | It would have over 8,000 lines. The usable seam is between applying a record, reading the log and writing to it |
| A package for links | Not built. A link is a sequence of calls to the account and the table, so it stays with the `Device` that it returns |
| A package for `Send` | Not built. A sender repairs, rebuilds and commits, and shares its window with those, so most of `Group` would be exported |
| One struct of all dependencies for every package | Not built. That is the `Device` under another name. Each package lists its own, at the price of 80 lines of wiring |

## Cost

`korvel-sim run internal/engine/testdata/refresh.toml --derive-population` ran alternately, three times each, on 32 cores with a
load average of 30 to 100. No run had a violation. The differences are within the noise. `headline.toml` was not compared.

| | 79f25f9c | d128601a |
|---|---|---|
| CPU seconds of the simulator, which holds the devices | 40, 46, 42 | 43, 46, 44 |
| 3,000 groups refreshed, ms | 1,351, 904, 1,212 | 1,197, 1,034, 955 |
| Bytes of a group's struct | 720 | 848 |

The layers' pointers to each other account for those 128 bytes.

## What remains

- `replica` has the widest interface, because five packages use its transactions.
- `account` and `outergroup` are near 4,000 lines, so new features belong in new packages.
- `account/test_hooks.go` exports three methods for the tests of package `engine`, which need a cluster and stayed there.

## A wrong guess

`TestSharedCommitsReplaceFetchesOnlyWhileEnabled` failed in 4 of 40 runs with the race detector, which looked like an effect of the
split. It failed in 2 of 40 before. Putting both devices on one gateway did not help (4 of 120). The test read its counter before
the transport had reported the request, and passes 160 of 160 runs since it waits for that.
