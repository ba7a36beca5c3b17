# Bug 860: An import that is restarted at another gateway in an outage of the store revives deleted rows

State: open

Found by: a test of the fix of bug 498.

## How it showed

An import began and failed while the store took no writes. A row was deleted, the import's gateway was killed, and a run with no `--skip` brought the row back.

## Cause

Only that gateway knew of the first run. The same follows if the store has the run but cannot be listed, though the command then warns.

## Fix

A gateway remembers its own runs, and stores them when it can. That covers an outage alone, and the loss of a gateway alone.
Waiting for the store was tried for bug 498, and stopped every import in an outage (bug 630). Recording the run in the collection's log was not tried.

## Tests

The case `gateway_lost` of `test_import_is_restarted_while_the_store_takes_no_writes` is expected to fail.
