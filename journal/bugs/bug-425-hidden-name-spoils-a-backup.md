# Bug 425: a dynamic field with a hidden field's name makes a backup unrestorable

State: fixed

Found by: an independent test of the operator's tools

## How it showed

One row with a dynamic field `$partition` or `$written` failed the whole restore.

## Cause

The API ignores hidden fields when it checks dynamic ones. The reader of backups did not.

## Fix

It ignores them too in exported rows. The backup's files are unchanged.

## Tests

`test_O3_backup_with_any_dynamic_field_can_be_restored`.

## Cost

None.
