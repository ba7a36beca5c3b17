# Bug 1329: A plain copy undoes a takedown once the canary has been dropped

State: fixed

Found by: reading the code, while curing [bug 1328](bug-1328-copy-races-a-takedown.md).

## How it showed

A canary's alias was switched and then dropped. A row was taken down, and its plain copy landed. A rename then gave the successor the name, with that row.

## Cause

[Late copies](../api/late-copies.md) were checked only while the successor had an alias. A rename after a switch takes a row that has outlived its original for the successor's own.

## Fix

They are also checked while the successor has no alias left and the old collection has one. A key can then be listed again through that alias, and copied.

## Tests

`test_plain_copy_after_a_dropped_canary_undoes_no_takedown`.

## Cost

That of the check, for longer.
