# Bug 430: A short fault late in a restore fails it

State: fixed

Found by: an independent reading of the project's records (K23).

## How it showed

A stall of a shard, or a restart of the gateway, failed a restore that had loaded every row.

## Cause

Its steps for bans were tried once, at one gateway.

## Fix

They are repeated through a short fault, and at another gateway (bug 429). The call that creates the collection is still made only once.

## Tests

`test_K23_restore_outlasts_a_short_fault_after_its_load`.

## Cost

None.
