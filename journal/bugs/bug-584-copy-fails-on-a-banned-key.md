# Bug 584: A batch of copies fails if one key is banned only in the new collection

State: fixed

Found by: an independent test of the fixes of a change of model and of import.

## How it showed

A key is banned in the new collection by its own name. Each `copy()` of a batch with that key then fails, which ends the guide's backfill. 9c5d3a5 skipped the key.

Promises broken: P125.

## Cause

`copyCall.write` cannot tell a key that was skipped for a ban from one that changed, and fails after 16 tries.

## Fix

The key is reported as skipped. The switch names it.

## Tests

`test_copy_skips_a_banned_key`.
