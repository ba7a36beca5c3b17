# Bug 2203: A repeated revocation took away the grant on another collection

State: fixed

Found by: an independent test of the cures for resent calls and false refusals. The build before them has it too.

## How it showed

A collection was granted on and renamed, and another was granted on under its first name. Revoking on that name twice removed both grants.

## Cause

[`revokedBy`](../../internal/storage/catalog/access.go) goes back to former names once the name's own grant is gone.

## Tests

`test_repeated_revocation_spares_another_collection`.

## Fix

The earlier grant forgets the name when that is granted on again, so the choice no longer depends on what a revocation finds.
