# Heartbeats, and devices in the background

## Problem

A device must notice a silent node, so an idle one pinged after 1.25 to 20 s. A ping costs a gateway two reads, a write and several
thread wake-ups, each for one connection. By calculation that was 6 to 15 cores at 3 million connections, which the capacity page omitted.

## Options

| Option | Assessment |
|---|---|
| Longer ping delays | Not built. They are the time for which a lost zone's devices wait |
| TCP keepalives | Not built. A paused process still answers them, and a browser cannot see them |
| The gateway writes a heartbeat shortly before the client would ping | Chosen. It is one write, in a batch with prefetching, and the client's timeout is unchanged |

The gateway now keeps the delay and states it in each frame. Every write moves the next heartbeat, so the times are in flat pages that are
scanned every 100 ms, not in a heap. In a simulated day (`TestHeartbeatsAreRareAtAnyRateOfPushes`):

| Pushes a second | 0.001 | 0.34 | 1 | 2.8 |
|---|---|---|---|---|
| Heartbeats a second | 0.054 | 0.043 | 0.093 | 0.128 |
| Mean wait until a silent node is pinged | 9.8 s | 5.0 s | 2.7 s | 1.2 s |

## Gain

`go run ./delivery -rate 170 -cores 8` with 9,749 devices, before and at b2a0cdd, side by side on a loaded machine: the servers took 1.28, 1.44 and 1.48 cores
with pings, and 1.22, 1.37 and 1.44 with heartbeats. That is 4 to 7 cores for a million devices there.
Whole releases on the idle machine did [not differ](delivery-comparison.md#result) at this rate, so other changes have used the gain up, or it is within their noise.

## The background

`SetBackground` lets a client's messages wait for 10 s, and that write replaces its heartbeat. At 0.3 records a second, a device then needs about
0.08 writes a second instead of 0.34 (calculated). The share of such devices is an assumption, so no other figure includes this gain.

With 70% of the devices in the background at `-rate 170`, three nodes took 0.75, 0.73 and 0.75 cores against 0.77, 0.79 and 0.78 on an idle machine:
2 to 6 cores for a million devices, or 7 to 20 µs for each delivery. We had expected more, but writes are only about a tenth of such small nodes.

## What went wrong

- An unacknowledged heartbeat suspends TCP keepalives, so the kernel kept a vanished client's socket for 15 minutes. `TCP_USER_TIMEOUT` now closes it after two.
- The frame rounds the delay down to milliseconds, and the schedule did not. A test of the margin failed once in several hundred runs.
