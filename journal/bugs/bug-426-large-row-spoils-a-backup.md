# Bug 426: a backup with a row over 48 MiB cannot be restored

State: fixed

Found by: an independent test of the operator's tools

## How it showed

The restore failed with "request body too large".

## Cause

The admin API had the public limit of 64 MiB, but sends rows in base64.

## Fix

Its limit is 128 MiB.

## Tests

The `test_O12_*` regression cases.

## Cost

An admin request may take twice the memory.
