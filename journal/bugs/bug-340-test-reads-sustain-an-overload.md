# Bug 340: with many gateways, their tests of themselves turn a brief overload into a lasting one

State: fixed

Found by: a rehearsal with 300 processes.

The runs below were made on the work that is kept in e5c8c0f2. See [what was ported](../testing/ported-fixes.md).

## How it showed

85 gateways and 197 query nodes shared eight cores. Within 20 s of the start of 500 queries a second, none was answered, and yet the gateways made 36,000 calls a second to query nodes. No answer was wrong.

## Cause

A gateway whose reads have all failed for a second tests whether it is cut off, four times a second, by a read of every region. If the cause is overload, every gateway does so, and the tests alone keep the cluster overloaded.
The test of an outdated view, and the pings of a late node, also grew as gateways times query nodes.

## Fix

All gateways together now make as many [test reads](../../internal/cluster/serving/testread.go) as eight would, and send one node about 670 [pings](../../internal/cluster/fanout/gateways.go) a second at most, up to 300 gateways.

## Tests

`TestTestReadsDoNotGrowWithTheGateways`. The limits on pings and on tests of outdated views have no test of their own.

## Cost

Among 250 gateways, one that was really cut off can take 8 s longer to say that it is ready again. One whose outdated view is no longer served takes 15 s on average to find that out by a test. With eight or fewer the test reads are as before.
