# Bug 157: the first counts after a bulk delete can wait over a second

State: open

## How it showed

In the promise check's `bulk` 239698, at ff720cd and on two cores, a delete of 239,000 keys was acknowledged while one query node restarted on an empty disk. Four bounded counts that were
sent just afterwards took 1.1 to 1.5 s. That breaks P54 of [the promises](../docs/promises.md). The counts were right.

## Cause

This is probably what the fix of [bug 54](bug-054-count-behind-a-bulk-delete.md) left: the first count after a delete still has every unsealed key looked up, and counts that arrive meanwhile wait too.
The two cores were also busy with the node's restart. The run was not profiled, and no change was tried.

## Fix

None yet. The lookups could begin when the delete arrives, and not when the first count does.

## Tests

`test_first_count_after_a_bulk_delete`, which is expected to fail. After three million keys, the first count took 2.75 s on two cores, in one run.
