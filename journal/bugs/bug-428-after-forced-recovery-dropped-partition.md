# Bug 428: After a forced recovery, a dropped partition's rows return and cannot be dropped again

State: fixed

Found by: an independent test of the operator's tools (O18).

## How it showed

A forced recovery gave up the deletes of a dropped partition. Its rows showed again, and a second drop found no such partition.

## Cause

The catalog stopped hiding the partition's rows once their deletes were in the log.

## Fix

It stops only once those deletes are sealed and a scan finds no such row. The same goes for the rows of an earlier TTL. The background purge does this, so a drop does not wait for a seal.

## Tests

`test_O18_takedown_can_be_repeated_after_a_forced_recovery`.

## Cost

One more seal after a drop of a partition, and reads filter for it for a few seconds longer. While nothing can be sealed, it delays the gateway's other purges by a minute a turn.
