# Bug 130: reads stay refused after force-recover when etcd's majority is gone too

State: open

## How it showed

Two machines of three, each with every role, were lost. force-recover brought the log back on the third, and writes worked.
Reads of a region whose two copies had been on the lost machines were refused.

## Cause

Only a coordinator gives regions to query nodes, and none is elected without a majority of the meta nodes.

## Fix

None was attempted, for lack of time. The reads are refused, and never wrong. The runbook says to
[replace the meta nodes](../docs/deployment.md#replacing-a-machine). A fix must let regions be placed without etcd's election and its list of live nodes.

## Tests

`test_reads_after_two_of_three_machines_are_lost`, which is expected to fail.

## Cost

None.
