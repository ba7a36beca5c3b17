# Bug 425: A dynamic field with a hidden field's name makes a backup impossible to restore

State: open

Found by: an independent test of the operator's tools (O3).

## How it showed, and its likely cause

- Kind: lost data. Promises: P249, P96.
- What happens: the insert is accepted, `backup` succeeds, and `restore` fails for the whole backup: "row 11: a dynamic field has the name of field "$partition"". No option gets past it. Any write token can cause it, and O4 makes such rows by accident.
- Trigger: `dynamicfield.enabled` is turned on *after* the collection got a partition or a TTL; then one such row.
- Cause: internal/data/record/builder.go `addExtras` excuses a member only if its namesake field follows `$meta`, and counts hidden fields; the API ignores hidden fields.
- Fix: skip hidden attributes in that check. Have `backup` parse what it wrote, and not only checksum it.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O3_backup_with_any_dynamic_field_can_be_restored`, expected to fail.
