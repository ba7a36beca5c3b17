# Bug 860: An import that is restarted at another gateway in an outage of the store revives deleted rows

State: fixed

Found by: a test of the fix of bug 498.

## How it showed

An import began and failed while the store took no writes. A row was deleted, the import's gateway was killed, and a run with no `--skip` brought the row back.

## Cause

Only that gateway knew of the first run. The same follows if the store has the run but cannot be listed, though the command then warns.

## Fix

The command also tells the first three gateways by name of a run's start and end, and asks them for earlier runs. Each stores what it holds when it can. No message has changed.
Waiting for the store was tried for bug 498, and stopped every import in an outage (bug 630). Recording the run in the collection's log was not tried.

## Tests

The case `gateway_lost` of `test_import_is_restarted_while_the_store_takes_no_writes`, and `test_import_is_restarted_at_another_gateway_while_nothing_can_be_listed`.

## Cost

An import waits up to 5 s longer if one of those gateways is paused, and 9 s if one has lost the store.
A gateway that holds a start in an outage, and is out of reach when the run ends, keeps that run unfinished. The next import of those files then counts as a restart, and names the rows that it leaves out.

A run is still forgotten if every gateway that was told of it is lost or restarted, and the store lacks it or cannot be listed. That takes only one restart in a cluster with one gateway.

## After ca3a802a

This fix and its cost were replaced by one rule: [a file never overrules a takedown](../handoff/imports-and-takedowns.md).
