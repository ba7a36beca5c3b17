# Bug 2195: A switch deletes the bulk imported rows of a restored collection

State: fixed

Found by: an independent test of the fixes to imports. The fix of bug 2045 does not cover it.

## How it showed

An empty restored copy was filled by a bulk import, with a key that had been deleted under an alias before the data was read. The switch of that alias succeeded, and deleted the row, which the backup had never had. After `tidewater import`, the switch is refused.

## Cause

[The search for changes since the restore](../../internal/role/gateway/takeover_hold.go) reads only the logs and their records, so the rows count as the backup's and are held.

## Fix

The search for what has changed since a restore opened also visits the keys of a bulk import. The switch is then refused, as it is after any other import.

It costs a scan of the keys, only in a restored collection that has had a bulk import.

## Tests

`test_a_switch_does_not_take_bulk_imported_rows_for_a_backups`.
