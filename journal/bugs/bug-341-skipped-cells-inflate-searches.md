# Bug 341: in an overload, nodes of one core lose recall, and every search then becomes exhaustive

State: fixed

Found by: a rehearsal with 100 processes.

The runs below were made on the work that is kept in e5c8c0f2. See [what was ported](../testing/ported-fixes.md).

## How it showed

27 gateways and 63 query nodes of one core each shared six cores. After a few busy seconds, a search probed 13,400 of about 18,000 cells, where 570 were enough. Of 100 queries a second, 25 were answered, and it did not recover.

## Cause

A search skips the weak cells of a small node that is late. That was built for one hot node. When most are late it loses real recall, the samples show the loss, and the calibrator's penalty grows exponentially.
More cells make more nodes late. Stateless gateways pool their samples, so they all go the same way.

## Fix

While more than four small nodes are [late](../../internal/cluster/fanout/load.go), no cell is skipped for lateness, and a hedge leaves nothing out.
The same run then answered its 100 queries a second. Overloaded with 500 it probed about 1,100 cells, and 9% of the queries timed out, where nearly all had. Each is one run.

## Tests

`TestWeakCellsAreSkippedOnlyWhileFewNodesAreLate`.

## Cost

While many small nodes are late, a hedge makes more calls.
