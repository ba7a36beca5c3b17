# Bug 765: An import's advised `--skip` revives rows if the name's new holder has a TTL

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

An import into c, which has no TTL, stops. A row is deleted, and the name passes to a collection with a TTL. The import prints a `--skip`, and says that it leaves out the rows deleted since it began.
That run writes the deleted row, warns of nothing, and exits with 0.

## Cause

`importDeletes` answers with zero if the holder has a TTL (bug 620), before it reads the earlier holders, whose deletes include no purge. `Begin` does not report that answer.

## Fix

`importDeletes` sends the earlier holders' deletes before it looks at the present holder's TTL. The advice says that a delete in a collection with a TTL does not count, which is bug 620.

## Tests

`test_resumed_import_leaves_out_deleted_rows_as_its_advice_says`.

## Cost

None.
