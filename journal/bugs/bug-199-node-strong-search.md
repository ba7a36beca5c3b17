# Bug 199: a Node search that named Strong by its enum was served at the collection's level

State: fixed

Found by: an independent tester of the clients.

## How it showed

With no fault, 3 of 300 exact searches with `consistency_level: ConsistencyLevelEnum.Strong` missed a row that had just been acknowledged. With the string `'Strong'` none did.
That breaks promise 2, and in a collection whose level is Eventually it would break promise 6 too.

## Cause

The enum's value is zero. The SDK takes that for no level, and sends the one that `DescribeCollection` gave it. So the request is the same as that of a search that names no level.

## Fix

`DescribeCollection` tells the Node SDK that the level is Strong. A search with the enum, or with no level, is then Strong, as that SDK's queries with no level already were. A search that names any other level gets it.

The other way was to serve every Node search at the collection's level as Strong. That would have left no way to ask for Bounded, which carries on through a failover.

## Tests

`test_node_search_that_names_strong_by_its_enum`.

## Cost

A Node search with no level now costs what a Strong one does, and waits for a failover. In one large run the medians were 20 ms for Strong and 8 ms for Session (see [the full load](../performance/full-load.md)); this change was not measured.
A Node program cannot read back the level that a collection was created with. One that described the collection before the upgrade keeps the old level until the SDK's cache drops it.
