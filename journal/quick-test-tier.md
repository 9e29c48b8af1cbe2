# The quick tier of tests

## Problem
The README's test command should pass in ten minutes on two cores with a cold build cache. All tests take about half an hour there, because hundreds of them start
real nodes or wait for real timeouts.

## Options
| Option | Result |
|---|---|
| Name a few packages in the README | Not tried. The command would compile less, but show nothing about most packages |
| A build tag on the slow files | Not tried. Quick and slow tests share files and helpers |
| **`go test -short ./...`, and `tier.SkipIfShort` in each test that takes over about 2 s** | Chosen. CI runs this command, and then every test with and without the race detector |

## Measurements
Each is one run of `taskset -c 28,30 go test -short -json ./...` with an empty `GOCACHE`, on a machine whose other load also used those cores.

| Marked tests | Wall time | CPU time | Sum of the packages' times |
|---|---|---|---|
| The first selection | 13.4 min | 1,031 s | 807 s, of which about 200 s were one stall of the disk |
| 60 more | 10.0 min | 905 s | 212 s |

## What went wrong
Most of those 60 tests have parallel subtests. Go reports about 0 s for such a parent, although the package's next test waits for its subtests.
So a test's time must be taken as the sum of its subtests.

## What remains
Compiling, vetting and linking about 100 test binaries now take most of the time: the first test started after 3 to 4 minutes. Marking more tests would gain little.
