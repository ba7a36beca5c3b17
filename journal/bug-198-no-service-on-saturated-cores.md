# Bug 198: on saturated cores, a cluster with many small regions is slow to serve again after a fault

State: open

Found by: the fault suite.

## How it showed

In the closing check of c40d27d, the scenario `zone-long-outage` ran its six machines and their clients on three cores. The suite usually allows four for a cluster.
The second loss of a zone stopped strong queries for 3.0 s, against a limit of 1.5 s. Over a minute after the zone had returned, strong reads with a deadline of a second were still timing out. No answer was wrong.

We then ran the same seed, 10720801711297281000, five more times side by side, to find out which builds it affects.

| Build | Cores | Result |
|---|--:|---|
| c40d27d | 3 | **Failed**, after the restart of every node |
| c40d27d | 3 | Passed, in 167 s |
| c40d27d | 6 | Passed, in 102 s |
| aa893e9 | 3 | **Failed**, after the restart of every node |
| 624ed7e | 3 | Passed, in 148 s |

## Cause

It is not proved. The cores were saturated: replicas reported delays of 300 ms, etcd's requests timed out, and leads changed hands 24 times.
The scenario's small regions had grown to 855, and up to 144 were being compacted at once. The clients write until the scenario ends, so a slow recovery adds to the work that delays it.

One pass at 624ed7e does not show that it was free of this, but the fixes [cost processor time](../docs/performance.md#what-the-correctness-fixes-cost), and may have made it likelier.

## Fix

None was tried, since it was found in the last check.

## Tests

The scenario is unchanged, and shows the bug in some runs on three cores. It takes five minutes and is not part of CI, which has no test of this bug.

    cd test/faults && taskset -c 0-2 go test -timeout 20m -suite full -run TestFaults/zone-long-outage -seed 10720801711297281000

## Cost

None.
