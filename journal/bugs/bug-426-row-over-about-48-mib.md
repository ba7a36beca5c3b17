# Bug 426: A row of over about 48 MiB makes a backup impossible to restore

State: open

Found by: an independent test of the operator's tools (O12).

## How it showed, and its likely cause

- Kind: lost data. Promises: P249, P76.
- What happens: a row with an array of 800 strings of 65,535 bytes is accepted and backed up. The restore fails every time with "http: request body too large", for all rows.
- Cause: internal/api/admin/write.go sends rows as base64 in JSON, and `maxRequest` (server.go) is 64 MiB, like the public limit. Fix: raise it above 4/3 of the largest request plus a batch, or limit a row's size.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O12_backup_with_a_large_row_can_be_restored`, expected to fail.
