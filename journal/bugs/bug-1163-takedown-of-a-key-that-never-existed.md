# Bug 1163: The audit shows a takedown of a key that never existed

State: fixed

Found by: a trial of e5c8c0f2 as a new user.

## How it showed

A delete of a key that had never been written was listed as `Taken down by delete`.

## Cause

A shard logs a delete without knowing whether the key has a row.

## Fix

The look-up asks the record of written keys, and lists such a call apart. That record is whole only for a collection's first 25 hours. After that the answer says that it is not known whether the key had a row. [What the audit log proves](../log/what-the-audit-log-proves.md).

## Tests

`test_a_key_that_never_had_a_row_has_no_takedown` and `test_a_row_from_a_bulk_import_has_its_takedown`.
