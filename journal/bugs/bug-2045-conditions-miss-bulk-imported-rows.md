# Bug 2045: Conditions and releases did not see bulk imported rows

State: fixed

Found by: an independent test of the operator's tools (O3).

## How it showed

A write with `if_unchanged_since` from before a bulk import replaced an imported row. So did `restore --release`, in a restored collection that had been empty.

## Cause

Both look for changes in the logs and their records, which never have the keys of a bulk import.

## Fix

A shard [skips every key](../../internal/role/stream/shard/condition.go) of a condition whose snapshot is no later than the import. Inserts with auto IDs are exempt, since the import reserved its own. A release [is sent the keys of the collection](../../internal/api/admin/import_changes.go) as changes, if an import has followed its last look. The two together cover an import that begins during a release.

The report suggested refusing a bulk import into a restored collection. That would have forbidden a fair use, and the rows that the import lacks can still be released this way.

## Tests

`test_a_condition_sees_bulk_imported_rows` and `test_a_release_spares_bulk_imported_rows`.

## Cost

A condition from before an import fails even for a key that the files lacked. A release in such a collection reads all its keys once.
