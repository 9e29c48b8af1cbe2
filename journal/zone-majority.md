# `cluster create` refuses a zone majority

## Problem
A shard survives the loss of a zone only if no zone holds a majority of its replicas. `drain` and `remove` already refused to create such a majority, but `cluster create` accepted zones that force one:
two zones, or five replicas on zones of 3, 1 and 1 nodes. That came to light when the manual's claim that no zone gets a majority unasked was compared with the code.
Such a cluster reports itself healthy, because the status flags only a majority that a better placement could avoid. Its operator would learn of it when the larger zone fails.

## Options
None was measured, because the check runs once and contacts no host.

| Option | Result |
|---|---|
| Say so in the manual | Done first, in 5d4d86fa. It is no fix: the default still gives a cluster that stops with one zone |
| Report every majority as unhealthy | A cluster with one zone, or one whose operator has accepted the loss of a zone, would never be healthy, and the steps of an upgrade wait for health |
| **Refuse at creation, unless `--allow-zone-majority` is given** | Chosen, in 2f7b3cc6. The error comes before any file is written, and the replication factor cannot change later |

A single zone is accepted, since it promises no redundancy across zones. `CheckInitialZones` uses the rule of the status, `canSpreadReplicas`, so the two cannot disagree.

## What remains
A cluster that was created with the flag, or by an earlier release, still reports no lack of zone redundancy.
